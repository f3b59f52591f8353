#include "wal/disk_queue_controller.h"

#include <numeric>

#include "latency/latency_totals.h"
#include "platform/background_task.h"
#include "registry/service.h"

namespace pagepool {
namespace {

constexpr Duration kUpdateInterval = std::chrono::milliseconds(10);
// An admitted ticket expires after one to two of these.
constexpr Duration kExpiryInterval = std::chrono::milliseconds(30);
// The period of the rate limits of a cgroup.
constexpr Duration kSampleInterval = std::chrono::milliseconds(100);

}  // namespace

std::optional<Duration> LatencyMeter::take_mean() {
  const LatencyTotals totals = LatencyTotals::load(state_, kind_);
  const std::uint64_t sample_count =
      std::reduce(totals.bucket_counts.begin(), totals.bucket_counts.end());
  if (sample_count == sample_count_) return std::nullopt;
  return from_seconds(
      (totals.total_seconds - std::exchange(total_seconds_, totals.total_seconds)) /
      static_cast<double>(sample_count - std::exchange(sample_count_, sample_count)));
}

DiskQueueController::DiskQueueController(const SharedState& shared, Waker& waker, TimePoint now)
    : state_(shared.header->disk_queue),
      latency_(shared.header->latency),
      queue_(shared),
      waker_(waker),
      limit_(shared.get_config().min_read_limit, shared.get_config().max_read_limit),
      admitted_end_(state_.window.load().first_recent),
      woken_end_(state_.window.load().first_valid),
      log_latency_(shared.header->latency, LatencyKind::kLogWrite),
      read_latency_(shared.header->latency, LatencyKind::kDiskRead),
      released_count_(state_.release_counts.load() >> 32),
      read_sample_count_(read_latency_.get_sample_count()),
      read_shares_(state_.read_shares,
                   DiskCapacity(/*window_size=*/4, std::chrono::milliseconds(2)), now),
      // One write can be most of a sample.
      write_shares_(state_.write_shares,
                    DiskCapacity(/*window_size=*/8, std::chrono::milliseconds(8)), now),
      sample_time_(now),
      sampled_log_latency_(latency_, LatencyKind::kLogWrite),
      sampled_read_latency_(latency_, LatencyKind::kDiskRead) {}

Duration DiskQueueController::run_step(TimePoint now) {
  if (now >= update_time_) {
    update_time_ = now + kUpdateInterval;
    if (now >= expiry_time_) {
      expiry_time_ = now + kExpiryInterval;
      expire_tickets(now);
    }
    advance_admitted_end();
    skip_timed_out_tickets();
    update_limit(now);
  }
  if (now - sample_time_ >= kSampleInterval) update_shares(now);
  wake_admitted_slots();
  const bool is_idle = state_.log_wait_start_time.load() == TimePoint() &&
                       state_.window.load().first_valid == state_.next_ticket.load();
  return std::min(is_idle ? kMaxServiceSleep : update_time_ - now,
                  sample_time_ + kSampleInterval - now);
}

void DiskQueueController::update_limit(TimePoint now) {
  std::optional<Duration> log_latency = log_latency_.take_mean();
  const TimePoint start_time = state_.log_wait_start_time.load();
  const Duration wait_time = start_time == TimePoint() ? Duration::zero() : now - start_time;
  if (wait_time > log_latency.value_or(kUpdateInterval)) log_latency = wait_time;
  limit_.update_limit(queue_.count_reads(), log_latency, read_latency_.take_mean());
  state_.limit.store(limit_.get_limit());
  state_.is_log_slow.store_release(limit_.is_log_slow());
  state_.may_be_stalled.store_release(has_stuck_reads_ || wait_time >= kExpiryInterval);
}

void DiskQueueController::update_shares(TimePoint now) {
  const TimePoint start_time = std::exchange(sample_time_, now);
  read_shares_.measure_flows(now);
  write_shares_.measure_flows(now);
  std::uint32_t flow_count = 0;
  for (FlowIndex flow = 0; flow < kFlowCount; ++flow)
    flow_count += read_shares_.is_flow_active(flow) || write_shares_.is_flow_active(flow) ? 1 : 0;

  const std::uint64_t old_count = sampled_read_latency_.get_sample_count();
  std::optional<Duration> read_delay = sampled_read_latency_.take_mean();
  if (read_delay) {
    const std::uint32_t waiting_count = queue_.count_reads() - queue_.count_admitted_reads();
    *read_delay += (now - start_time) * waiting_count /
                   static_cast<std::int64_t>(sampled_read_latency_.get_sample_count() - old_count);
  } else if (has_stuck_reads_) {
    read_delay = now - start_time;
  }
  read_shares_.update_shares(read_delay, flow_count > 1);

  std::optional<Duration> write_delay = sampled_log_latency_.take_mean();
  const TimePoint wait_start_time = state_.log_wait_start_time.load();
  if (wait_start_time != TimePoint() && wait_start_time < start_time)
    write_delay = std::max(write_delay.value_or(Duration()), now - wait_start_time);
  if (latency_.log_space_wait_time.load() > start_time)
    write_delay = std::max(write_delay.value_or(Duration()), now - start_time);
  write_shares_.update_shares(write_delay, flow_count > 1);
}

// A killed worker leaves up to 32 waiting tickets. If each expired in its turn, they would delay
// all later reads. A release admits another ticket, hence the outer loop.
void DiskQueueController::wake_admitted_slots() {
  for (bool has_released = true; std::exchange(has_released, false);) {
    const ReadTicket end = queue_.get_admitted_end();
    const std::int32_t new_count = get_ticket_distance(std::exchange(woken_end_, end), end);
    for (auto count = std::min<std::int32_t>(new_count, kWaitingSlotCount); count > 0; --count) {
      Atomic<WaitingSlot>& entry = queue_.get_waiting_slot(end - count);
      const WaitingSlot slot = entry.load();
      if (slot.number == 0) continue;
      if (queue_.is_current(slot)) {
        waker_.wake_slot(slot.number - 1);
      } else if (entry.compare_and_swap(slot, {})) {
        queue_.release_number(end - count);
        has_released = true;
      }
    }
  }
}

void DiskQueueController::advance_admitted_end() {
  admitted_end_ += std::max(get_ticket_distance(admitted_end_, queue_.get_admitted_end()), 0);
}

// The new total does not depend on the old one, so a lost or repeated release has no lasting
// effect.
void DiskQueueController::expire_tickets(TimePoint now) {
  const ReadTicket first_valid = state_.window.load().first_recent;
  std::uint64_t counts = 0;
  std::uint32_t released_count = 0;
  do {
    counts = state_.release_counts.load();
    released_count = first_valid + static_cast<std::uint32_t>(counts);
    advance_admitted_end();
  } while (!state_.release_counts.compare_and_swap(counts, std::uint64_t{released_count} << 32));
  state_.window.store({.first_valid = first_valid, .first_recent = admitted_end_});
  // Only the end of a later read shows that the expired ones do not block the device.
  const std::int32_t expired_count = std::max(get_ticket_distance(counts >> 32, released_count), 0);
  has_stuck_reads_ = expired_count != 0 || (has_stuck_reads_ && released_count == first_valid);
  // The samples include reads without a valid ticket, but not those of asynchronous requests.
  const std::uint64_t sample_count = read_latency_.get_sample_count();
  const std::int64_t completed_count = std::max<std::int64_t>(
      get_ticket_distance(std::exchange(released_count_, released_count), counts >> 32),
      static_cast<std::int64_t>(sample_count - std::exchange(read_sample_count_, sample_count)));
  if (completed_count > expired_count) state_.progress_time.store_release(now);
}

// If each took its turn and then expired, the queue would advance so slowly that all others time
// out.
void DiskQueueController::skip_timed_out_tickets() {
  const ReadTicket end = state_.timed_out_end.exchange(0);
  if (end == 0 || end - admitted_end_ > state_.next_ticket.load() - admitted_end_) return;
  state_.window.store({.first_valid = end, .first_recent = end});
  state_.release_counts.store(std::uint64_t{end} << 32);
  released_count_ = end;
  advance_admitted_end();
  has_stuck_reads_ = true;
}

Status start_disk_queue_controller(const SharedState& shared, Waker& waker) {
  DiskQueueState& state = shared.header->disk_queue;
  Status status = start_thread([&shared, &waker, &state] {
    for (DiskQueueController controller(shared, waker, get_time());;) {
      WaitTicket ticket(state.controller);
      ticket.wait_for_wake(controller.run_step(get_time()));
    }
  });
  if (!status) {
    state.limit.store(0);
    state.is_log_slow.store(false);
    for (DiskShareState* shares : {&state.read_shares, &state.write_shares})
      shares->unit_time.store({});
  }
  return status;
}

}  // namespace pagepool
