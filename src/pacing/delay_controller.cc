#include "pacing/delay_controller.h"

#include <algorithm>
#include <utility>

#include "access/disk_queue.h"
#include "latency/latency_totals.h"

namespace pagepool {
namespace {

constexpr Duration kControlInterval = std::chrono::milliseconds(25);
constexpr Duration kStandbyInterval = std::chrono::milliseconds(200);
// A job that runs asks for its concurrency more often than this.
constexpr Duration kDemandTimeout = std::chrono::milliseconds(100);
constexpr double kMemoryPressurePercent = 1;
// The host is also short of memory once less than this share of the pool's size is available.
constexpr double kMinAvailableMemoryShare = 1.0 / 32;

}  // namespace

DelayController::DelayController(const SharedState& shared)
    : shared_(shared),
      state_(shared.header->pacing),
      sample_time_(get_time()),
      idle_meter_(sample_time_),
      totals_(read_totals()) {
  publish_limits({.cpu = 1, .disk = 0});
}

void DelayController::publish_limits(ConcurrencyLimits limits) {
  if (const auto percent = shared_.get_config().resize_cpu_percent) {
    limits.cpu = static_cast<double>(*percent) / 100;
  }
  state_.get_budget(PacedResource::kCpu).concurrency_limit.store(limits.cpu);
  state_.get_budget(PacedResource::kDisk).concurrency_limit.store(limits.disk);
}

bool DelayController::has_demand(PacedResource resource, TimePoint now) const {
  return now - state_.get_budget(resource).last_demand_time.load() < kDemandTimeout;
}

LoadSample DelayController::read_totals() const {
  using enum LatencyKind;
  LoadSample totals{.cpu_stall_seconds = to_seconds(read_cpu_stall_time())};
  for (const LatencyKind kind : {kRespRead, kRespWrite, kLibraryRead, kLibraryWrite}) {
    const LatencyTotals requests = LatencyTotals::load(shared_.header->latency, kind);
    for (std::size_t index = 0; index < kLatencyBucketCount; ++index) {
      totals.request_counts[index] += static_cast<double>(requests.bucket_counts[index]);
    }
  }
  for (const LatencyKind kind : {kDiskRead, kLogWrite}) {
    const LatencyTotals operations = LatencyTotals::load(shared_.header->latency, kind);
    totals.disk_seconds += operations.total_seconds;
    for (const std::uint64_t count : operations.bucket_counts) {
      totals.disk_operation_count += static_cast<double>(count);
    }
  }
  for (std::size_t index = 0; index < kWorkKindCount; ++index) {
    const bool uses_cpu = get_paced_resource(static_cast<WorkKind>(index)) == PacedResource::kCpu;
    (uses_cpu ? totals.cpu_use : totals.disk_use).busy_seconds +=
        to_seconds(Duration(state_.busy_nanoseconds[index].load()));
  }
  return totals;
}

LoadSample DelayController::take_sample(TimePoint now) {
  const LoadSample previous = std::exchange(totals_, read_totals());
  // A total decreases if it wraps around, or if /proc cannot be read.
  const auto subtract = [](double total, double base) { return std::max(total - base, 0.0); };
  LoadSample sample{
      .seconds = to_seconds(now - std::exchange(sample_time_, now)),
      .cpu_count = idle_meter_.get_cpu_count(),
      .idle_cpu_seconds = to_seconds(idle_meter_.take_idle_time(now)),
      .disk_operation_count = totals_.disk_operation_count - previous.disk_operation_count,
      .disk_seconds = subtract(totals_.disk_seconds, previous.disk_seconds),
      .is_disk_congested = DiskQueue(shared_).is_congested(),
      .cpu_use = {has_demand(PacedResource::kCpu, now),
                  subtract(totals_.cpu_use.busy_seconds, previous.cpu_use.busy_seconds)},
      .disk_use = {has_demand(PacedResource::kDisk, now),
                   subtract(totals_.disk_use.busy_seconds, previous.disk_use.busy_seconds)}};
  sample.cpu_stall_seconds =
      std::min(subtract(totals_.cpu_stall_seconds, previous.cpu_stall_seconds), sample.seconds);
  for (std::size_t index = 0; index < kLatencyBucketCount; ++index) {
    sample.request_counts[index] = totals_.request_counts[index] - previous.request_counts[index];
  }
  return sample;
}

bool DelayController::has_memory_pressure() const {
  const InstanceConfig& config = shared_.get_config();
  const SizingSignals signals = shared_.header->resize.sizing_signals.load();
  const std::uint64_t pool_bytes =
      shared_.header->barrier.committed.load().extent_count * config.extent_size_bytes;
  // Released hugetlb pages relieve no other process.
  return config.pool_backing != PageBacking::kHugetlb &&
         (signals.memory_pressure_percent >= kMemoryPressurePercent ||
          signals.available_memory_bytes < kMinAvailableMemoryShare * pool_bytes);
}

Duration DelayController::run_step() {
  const TimePoint now = get_time();
  const Duration interval =
      has_demand(PacedResource::kCpu, now) || has_demand(PacedResource::kDisk, now)
          ? kControlInterval
          : kStandbyInterval;
  if (now < sample_time_ + interval) return sample_time_ + interval - now;

  publish_limits(policy_.update_limits(take_sample(now)));
  // A restart waits for the release of a shrink.
  const ResizeOperation operation = shared_.header->resize.operation.load();
  state_.has_memory_pressure.store(has_memory_pressure() || operation.is_hurried ||
                                   shared_.header->restart.has_reached(RestartStage::kRequested));
  return interval;
}

}  // namespace pagepool
