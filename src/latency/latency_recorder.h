#pragma once

#include <array>
#include <cstdint>
#include <utility>

#include "layout/shared_state.h"

namespace pagepool {

// Divides the duration of a request among the things that it waits for.
class RequestTimer {
 public:
  explicit RequestTimer(TimePoint start_time = get_time())
      : start_time_(start_time), end_time_(start_time) {}

  // Attributes the time since the previous call, or since the start, to `cause`.
  void add_wait(WaitCause cause, TimePoint now = get_time()) {
    wait_times_[static_cast<std::size_t>(cause)] += now - std::exchange(end_time_, now);
  }

  [[nodiscard]] Duration get_duration() const { return end_time_ - start_time_; }
  [[nodiscard]] std::pair<WaitCause, Duration> find_longest_wait() const;

 private:
  TimePoint start_time_;
  TimePoint end_time_;
  std::array<Duration, kWaitCauseCount> wait_times_{};
};

struct RequestSummary {
  RequestKind kind;
  PageKey first_key;
  std::uint32_t page_count = 1;
};

// The library times one hit in this many, because timing costs more than a pin
// (journal/decisions/slow-log.md). It is a prime, so that no access pattern has the same period.
inline constexpr std::uint32_t kHitSampleInterval = 251;

class HitSampler {
 public:
  [[nodiscard]] bool should_sample() {
    if (--remaining_count_ != 0) [[likely]] {
      return false;
    }
    remaining_count_ = kHitSampleInterval;
    return true;
  }

 private:
  // The first sample is at a random call, so short-lived processes are represented correctly.
  std::uint32_t remaining_count_ = get_time().time_since_epoch().count() % kHitSampleInterval + 1;
};

// Adds the requests of one slot's owner to the histograms and the slow log. It needs no step, makes
// no system call and allocates nothing.
class LatencyRecorder {
 public:
  LatencyRecorder(const SharedState& shared, SlotIndex slot_index)
      : shared_(shared), slot_index_(slot_index) {}

  void record_sample(LatencyKind kind, Duration latency, std::uint64_t weight) const {
    shared_.header->latency.record_sample(kind, slot_index_, latency, weight);
  }

  [[nodiscard]] bool is_slow(const RequestTimer& timer) const {
    return timer.get_duration() >= threshold_;
  }
  void log_slow_request(const RequestSummary& request, const RequestTimer& timer) const;

  // Records a finished request of the library, which stands for `weight` requests.
  void record_library_request(const RequestSummary& request, const RequestTimer& timer,
                              std::uint64_t weight = 1) const;

 private:
  const SharedState& shared_;
  SlotIndex slot_index_;
  Duration threshold_ = shared_.get_config().slowlog_threshold;
};

}  // namespace pagepool
