#include "sizing/sizing_monitor.h"

#include <algorithm>
#include <utility>

#include "platform/commit_limit.h"
#include "sizing/memory_budget.h"

namespace pagepool {
namespace {

constexpr Duration kSampleInterval = std::chrono::milliseconds(40);
constexpr Duration kPublishInterval = std::chrono::seconds(1);
constexpr std::uint64_t kMaxSamplesPerStep = 512;
constexpr std::uint64_t kMaxBacklogCount = 16 * kMaxSamplesPerStep;

}  // namespace

void publish_sizing_signals(const SharedState& shared, std::span<const MissRatioPoint> curve) {
  SizingSignals signals = shared.header->resize.sizing_signals.load();
  if (const Result<MemoryLimits> limits = read_memory_limits()) {
    signals.available_memory_bytes = get_available_pool_memory(shared.get_config(), *limits);
    signals.memory_reserve_bytes = get_memory_reserve(shared.get_config(), *limits);
    signals.memory_pressure_percent = limits->pressure_percent;
  }
  if (const std::optional<CommitLimit> limit = read_commit_limit();
      limit && shared.get_config().pool_backing != PageBacking::kHugetlb) {
    signals.available_memory_bytes =
        std::clamp<std::int64_t>(limit->headroom_bytes, 0, signals.available_memory_bytes);
  }
  signals.point_count = std::min(curve.size(), signals.miss_ratio_curve.size());
  std::copy_n(curve.begin(), signals.point_count, signals.miss_ratio_curve.begin());
  shared.header->resize.sizing_signals.store(signals);
}

SizingMonitor::SizingMonitor(const SharedState& shared)
    : shared_(shared),
      sampling_(shared.header->sampling),
      curve_(shared.get_config()),
      next_sample_position_(sampling_.sample_count.load()),
      last_read_count_(count_reads()),
      next_publish_time_(get_time() + kPublishInterval) {
  curve_.select_sizes(shared_.header->barrier.committed.load().extent_count);
  sampling_.hash_threshold.store(curve_.get_hash_threshold());
}

std::uint64_t SizingMonitor::count_reads() const {
  std::uint64_t read_count = 0;
  for (const ProcessSlot& slot : shared_.get_used_slots()) {
    read_count += slot.hit_count.load() + slot.miss_count.load();
  }
  return read_count;
}

void SizingMonitor::consume_samples() {
  const std::uint64_t threshold = sampling_.hash_threshold.load();
  const std::uint64_t previous_read_count = std::exchange(last_read_count_, count_reads());
  if (threshold != 0) backlog_read_count_ += last_read_count_ - previous_read_count;
  const std::uint64_t end_position = sampling_.sample_count.load();
  const std::uint64_t produced_count = end_position - next_sample_position_;
  if (produced_count == 0) curve_.add_reads(std::exchange(backlog_read_count_, 0));
  const double reads_per_sample = backlog_read_count_ / std::max<std::uint64_t>(produced_count, 1);

  // Samples that the ring has overwritten are dropped together with their share of the reads.
  const std::span<Atomic<std::uint64_t>> ring = shared_.access_samples;
  const std::uint64_t available_count = std::min(produced_count, ring.size());
  const std::uint64_t consumed_count = std::min(available_count, kMaxSamplesPerStep);
  next_sample_position_ = end_position - available_count;
  for (std::uint64_t index = 0; index < consumed_count; ++index) {
    const std::uint64_t sample = ring[next_sample_position_++ % ring.size()].load();
    curve_.add_sample(sample & ~std::uint64_t{1}, /*is_write=*/(sample & 1) != 0);
  }
  curve_.add_reads(consumed_count * reads_per_sample);
  const std::uint64_t backlog_count = available_count - consumed_count;
  backlog_read_count_ = backlog_count * reads_per_sample;

  // Long periods with and without sampling distort reuse distances less than short ones.
  const bool is_suspended = backlog_count > (threshold == 0 ? 0 : kMaxBacklogCount);
  const std::uint64_t new_threshold = is_suspended ? 0 : curve_.get_hash_threshold();
  if (new_threshold != threshold) sampling_.hash_threshold.store(new_threshold);
}

void SizingMonitor::run_step() {
  const TimePoint now = get_time();
  if (now >= next_sample_time_) {
    next_sample_time_ = now + kSampleInterval;
    consume_samples();
  }
  if (now >= next_publish_time_) {
    next_publish_time_ = now + kPublishInterval;
    publish_sizing_signals(shared_, curve_.get_points());
    curve_.decay_counts();
    curve_.select_sizes(shared_.header->barrier.committed.load().extent_count);
  }
}

}  // namespace pagepool
