#include "access/disk_queue.h"

#include "platform/wait.h"

namespace pagepool {
namespace {

// Returns false if the sleeper needs a signal on its wake descriptor.
bool try_wake(Waiter& waiter) {
  waiter.wake_count.fetch_add(1);
  const WaitMode mode = waiter.mode.load();
  if (mode == WaitMode::kFutex) wake_futex(waiter.wake_count);
  return mode != WaitMode::kDescriptor;
}

}  // namespace

// This stores the slot and then loads the counts; an admission changes those and then loads the
// slot.
bool DiskQueue::poll_ticket(const DiskTicket& ticket, SlotIndex slot_index) const {
  Atomic<WaitingSlot>& waiting_slot = get_waiting_slot(ticket.number);
  if (!is_admitted(ticket.number)) {
    if (ticket.number - count_released_tickets() >= kWaitingSlotCount)
      return is_admitted(ticket.number);
    waiting_slot.store({static_cast<std::uint16_t>(slot_index + 1),
                        static_cast<std::uint16_t>(shared_.slots[slot_index].incarnation.load())});
    if (!is_admitted(ticket.number)) return false;
  }
  if (waiting_slot.load().number != 0) waiting_slot.store_release({});
  return true;
}

void DiskQueue::release_number(ReadTicket number) const {
  const TicketWindow window = state_.window.load();
  if (get_ticket_distance(window.first_valid, number) < 0) return;
  const bool is_recent = get_ticket_distance(window.first_recent, number) >= 0;
  const std::uint64_t counts =
      state_.release_counts.fetch_add((std::uint64_t{1} << 32) + (is_recent ? 1 : 0));

  // If this process stops here, the controller wakes the waiter.
  const std::uint16_t slot_number = get_waiting_slot((counts >> 32) + get_limit()).load().number;
  if (slot_number == 0) return;
  ProcessSlot& slot = shared_.slots[slot_number - 1];
  const Role role = slot.role.load();
  if ((role == Role::kWorker || role == Role::kAttached) && try_wake(slot.waiter)) return;
  try_wake(state_.controller);
}

}  // namespace pagepool
