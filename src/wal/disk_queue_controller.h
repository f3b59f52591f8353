#pragma once

#include "access/disk_queue.h"
#include "platform/clock.h"
#include "registry/waker.h"
#include "wal/disk_share_controller.h"
#include "wal/read_limit.h"

namespace pagepool {

class LatencyMeter {
 public:
  LatencyMeter(const LatencyState& state, LatencyKind kind) : state_(state), kind_(kind) {
    take_mean();
  }

  // Returns the mean of the samples since the last call, if there are any.
  std::optional<Duration> take_mean();
  // Returns the number of all samples up to the last take_mean().
  [[nodiscard]] std::uint64_t get_sample_count() const { return sample_count_; }

 private:
  const LatencyState& state_;
  LatencyKind kind_;
  double total_seconds_ = 0;
  std::uint64_t sample_count_ = 0;
};

// Adapts the limit of the DiskQueue to the disk's latency, expires the tickets of stuck reads and
// of processes that are dead, stopped or do not poll, and wakes the waiters that nobody else has
// woken. It also sets the DiskShares. A successor needs none of its private state.
class DiskQueueController {
 public:
  DiskQueueController(const SharedState& shared, Waker& waker, TimePoint now);

  // Returns how long it can sleep unless DiskQueueState::controller is woken.
  Duration run_step(TimePoint now);

 private:
  void advance_admitted_end();
  void expire_tickets(TimePoint now);
  void skip_timed_out_tickets();
  void update_limit(TimePoint now);
  void update_shares(TimePoint now);
  void wake_admitted_slots();

  DiskQueueState& state_;
  const LatencyState& latency_;
  DiskQueue queue_;
  Waker& waker_;
  ReadLimit limit_;
  ReadTicket admitted_end_;  // The highest DiskQueue::get_admitted_end() so far.
  ReadTicket woken_end_;
  LatencyMeter log_latency_;
  LatencyMeter read_latency_;
  // These two are as of the last expiry.
  std::uint32_t released_count_;
  std::uint64_t read_sample_count_;
  TimePoint update_time_;
  TimePoint expiry_time_;
  bool has_stuck_reads_ = false;
  DiskShareController read_shares_;
  DiskShareController write_shares_;
  TimePoint sample_time_;  // Of those two. The rest is since then.
  LatencyMeter sampled_log_latency_;
  LatencyMeter sampled_read_latency_;
};

// Runs a controller on a new thread, because a log write blocks the wal_writer's own while the
// device's queue is full. The arguments must stay valid until the process exits.
Status start_disk_queue_controller(const SharedState& shared, Waker& waker);

}  // namespace pagepool
