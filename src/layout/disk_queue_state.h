#pragma once

#include <array>
#include <cstdint>

#include "layout/disk_share_state.h"
#include "layout/process_slot.h"
#include "platform/clock.h"

namespace pagepool {

// The position of a disk read in the order of arrival of all processes. It wraps around.
using ReadTicket = std::uint32_t;

// For 2,048 processes with 32 waiting reads each. A later ticket is registered by a later poll.
inline constexpr std::uint32_t kWaitingSlotCount = 65536;

struct alignas(8) TicketWindow {
  ReadTicket first_valid;   // Earlier tickets have expired, and count as released.
  ReadTicket first_recent;  // Earlier tickets were admitted before the last expiry.
};

struct alignas(4) WaitingSlot {
  std::uint16_t number;       // 1 plus the slot's index, or 0 for nobody.
  std::uint16_t incarnation;  // The low bits of ProcessSlot::incarnation.
};

// A semaphore for disk reads; see DiskQueue. Everything here is a hint, which the controller
// corrects within two expiries.
struct DiskQueueState {
  alignas(64) Atomic<ReadTicket> next_ticket;
  // The high half counts all released tickets, and the low half those from `first_recent` on.
  Atomic<std::uint64_t> release_counts;

  // The DiskQueueController writes this group.
  alignas(64) Atomic<TicketWindow> window;
  Atomic<std::uint32_t> limit;  // Of the admitted tickets that are not released. 0 means none.
  Atomic<bool> is_log_slow;
  Atomic<bool> may_be_stalled;  // Requests have not ended in time, and may fill the device's queue.
  // The end of the last interval in which the disk completed more reads than tickets expired.
  Atomic<TimePoint> progress_time;

  // Written by the wal_writer: the start of the oldest batch that is not durable, or zero.
  alignas(64) Atomic<TimePoint> log_wait_start_time;

  alignas(64) Waiter controller;
  // 1 plus the last ticket whose read started without admission, or 0. The controller clears it.
  Atomic<ReadTicket> timed_out_end;
  // By ticket: the slot to wake at its admission.
  alignas(64) std::array<Atomic<WaitingSlot>, kWaitingSlotCount> waiting_slots;

  DiskShareState read_shares;
  DiskShareState write_shares;
};

}  // namespace pagepool
