#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/units.h"

namespace pagepool {

// Decides whether a latency is long because of queued reads, and not because of the disk itself.
class QueueDelayDetector {
 public:
  explicit QueueDelayDetector(Duration allowed_delay) : allowed_delay_(allowed_delay) {}

  // `is_queue_short` says that no lower limit could improve `latency`.
  void record_latency(std::optional<Duration> latency, bool is_queue_short) {
    is_delayed_ = false;
    if (!latency) return;
    average_latency_ += (*latency - average_latency_) / 4;
    // A disk's speed varies, so the estimate decays until the limit falls and it is measured again.
    base_latency_ = is_queue_short ? average_latency_ : base_latency_ * 255 / 256;
    base_latency_ = std::min({base_latency_, average_latency_, kMaxBaseLatency});
    is_delayed_ = std::min(average_latency_, *latency) > 2 * base_latency_ + allowed_delay_;
  }

  [[nodiscard]] bool is_delayed() const { return is_delayed_; }

 private:
  // A longer latency is a stall, after which the queue must not be deep.
  static constexpr Duration kMaxBaseLatency = std::chrono::milliseconds(50);

  Duration allowed_delay_;
  Duration average_latency_{};
  Duration base_latency_{};
  bool is_delayed_ = false;
};

// Decides whether a latency is far above its mean of the last minute, whatever the cause.
class SlowPeriodDetector {
 public:
  explicit SlowPeriodDetector(Duration allowed_delay) : allowed_delay_(allowed_delay) {}

  void record_latency(std::optional<Duration> latency) {
    is_slow_ = false;
    if (!latency) return;
    if (sample_count_ == 0) usual_latency_ = *latency;
    const Duration max_latency = 2 * usual_latency_ + allowed_delay_;
    is_slow_ = *latency > max_latency;
    sample_count_ = std::min(sample_count_ + 1, kMaxSampleCount);
    usual_latency_ += (std::min(*latency, max_latency) - usual_latency_) / sample_count_;
  }

  [[nodiscard]] bool is_slow() const { return is_slow_; }

 private:
  static constexpr std::int64_t kMaxSampleCount = 6000;  // One per 10 ms.

  Duration allowed_delay_;
  Duration usual_latency_{};
  std::int64_t sample_count_ = 0;
  bool is_slow_ = false;
};

// Chooses how many reads may be in the kernel: as many as delay neither the log nor each other. See
// journal/decisions/disk-queue.md.
class ReadLimit {
 public:
  ReadLimit(std::uint32_t min_limit, std::uint32_t max_limit)
      : min_limit_(min_limit), max_limit_(max_limit), limit_(std::min(kIdleLimit, max_limit)) {}

  // Call it at regular intervals. `read_count` includes the reads that wait, and a latency is empty
  // if there was no such request.
  void update_limit(std::uint32_t read_count, std::optional<Duration> log_latency,
                    std::optional<Duration> read_latency) {
    const std::uint32_t depth = std::min(read_count, limit_);
    log_delay_.record_latency(log_latency, depth <= min_limit_);
    log_slowdown_.record_latency(log_latency);
    read_delay_.record_latency(read_latency, depth <= min_limit_);
    if (!log_delay_.is_delayed() && !read_delay_.is_delayed()) {
      limit_ = std::min(limit_ + limit_ / 16 + 1, std::max(kIdleLimit, 2 * read_count));
    } else if (depth > min_limit_) {
      limit_ = depth * 3 / 4;
    }
    limit_ = std::clamp(limit_, min_limit_, max_limit_);
  }

  [[nodiscard]] std::uint32_t get_limit() const { return limit_; }
  // Background work can also delay the log, while so few reads are queued that the limit stays.
  [[nodiscard]] bool is_log_slow() const {
    return log_delay_.is_delayed() || log_slowdown_.is_slow();
  }

 private:
  // A burst of up to this many reads on a quiet disk does not wait.
  static constexpr std::uint32_t kIdleLimit = 256;
  static constexpr Duration kAllowedLogDelay = std::chrono::milliseconds(4);  // Write and flush.

  std::uint32_t min_limit_;
  std::uint32_t max_limit_;
  std::uint32_t limit_;
  QueueDelayDetector log_delay_{kAllowedLogDelay};
  SlowPeriodDetector log_slowdown_{kAllowedLogDelay};
  QueueDelayDetector read_delay_{std::chrono::milliseconds(2)};
};

}  // namespace pagepool
