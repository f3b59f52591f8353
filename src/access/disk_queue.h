#pragma once

#include <algorithm>
#include <cstdint>

#include "layout/shared_state.h"

namespace pagepool {

// Returns how far `ticket` is after `origin`.
[[nodiscard]] constexpr std::int32_t get_ticket_distance(ReadTicket origin, ReadTicket ticket) {
  return static_cast<std::int32_t>(ticket - origin);
}

// The right to start one disk read. Its holder only passes it back to the DiskQueue.
struct DiskTicket {
  ReadTicket number;
};

// The one queue of all processes in front of the disk. A read takes a ticket, starts once fewer
// than `limit` earlier tickets are unreleased, and releases it at its end, which wakes the next
// waiter. A ticket that its holder does not release expires; see DiskQueueController.
class DiskQueue {
 public:
  explicit DiskQueue(const SharedState& shared)
      : shared_(shared), state_(shared.header->disk_queue) {}

  [[nodiscard]] DiskTicket take_ticket() const { return {state_.next_ticket.fetch_add(1)}; }
  // Returns whether `ticket` is admitted. If not, its admission will wake `slot_index`.
  [[nodiscard]] bool poll_ticket(const DiskTicket& ticket, SlotIndex slot_index) const;
  // Returns when a ticket from `take_time` has waited too long. A queue that is only long keeps its
  // order: if its reads all started, the log would wait behind them.
  [[nodiscard]] TimePoint get_admission_deadline(TimePoint take_time) const {
    return std::max(take_time, state_.progress_time.load()) + kAdmissionTimeout;
  }
  // Gives up a ticket that has waited too long. It expires together with all earlier ones.
  void abandon_ticket(const DiskTicket& ticket) const {
    state_.timed_out_end.store(ticket.number + 1);
  }
  // Only for a ticket that was admitted.
  void release_ticket(const DiskTicket& ticket) const { release_number(ticket.number); }
  // The same for the controller, which has only the number of a dead holder's ticket.
  void release_number(ReadTicket number) const;
  // Whether the process that waits has not ended.
  [[nodiscard]] bool is_current(WaitingSlot slot) const {
    return static_cast<std::uint16_t>(shared_.slots[slot.number - 1].incarnation.load()) ==
           slot.incarnation;
  }

  // Returns the reads that are at the disk or wait for it, without those whose ticket has expired.
  [[nodiscard]] std::uint32_t count_reads() const {
    const ReadTicket next_ticket = state_.next_ticket.load();
    return std::max(get_ticket_distance(count_released_tickets(), next_ticket), 0);
  }
  [[nodiscard]] std::uint32_t count_admitted_reads() const {
    return std::min(count_reads(), get_limit());
  }
  // Whether clients wait for admission or for their share, or the log is slower than usual.
  [[nodiscard]] bool is_congested() const {
    return count_reads() > get_limit() || state_.is_log_slow.load() ||
           state_.read_shares.has_client_backlog.load();
  }
  [[nodiscard]] bool may_be_stalled() const { return state_.may_be_stalled.load(); }

  [[nodiscard]] std::uint32_t get_limit() const {
    const std::uint32_t limit = state_.limit.load();
    return limit != 0 ? limit : shared_.get_config().max_read_limit;
  }
  // Returns the first ticket that is not admitted or not taken.
  [[nodiscard]] ReadTicket get_admitted_end() const {
    const ReadTicket end = count_released_tickets() + get_limit();
    return end + std::min(get_ticket_distance(end, state_.next_ticket.load()), 0);
  }
  [[nodiscard]] Atomic<WaitingSlot>& get_waiting_slot(ReadTicket ticket) const {
    return state_.waiting_slots[ticket % kWaitingSlotCount];
  }

 private:
  static constexpr Duration kAdmissionTimeout = std::chrono::milliseconds(500);

  [[nodiscard]] std::uint32_t count_released_tickets() const {
    return state_.release_counts.load() >> 32;
  }
  [[nodiscard]] bool is_admitted(ReadTicket ticket) const {
    return get_ticket_distance(count_released_tickets() + get_limit(), ticket) < 0;
  }

  const SharedState& shared_;
  DiskQueueState& state_;
};

}  // namespace pagepool
