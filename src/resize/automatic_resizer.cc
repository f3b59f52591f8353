#include "resize/automatic_resizer.h"

#include <algorithm>

#include "resize/admission.h"
#include "resize/population.h"
#include "resize/resumed_resize.h"
#include "sizing/memory_budget.h"

namespace pagepool {
namespace {

// After an automatic resize that has failed, or has not passed its admission.
constexpr Duration kAutomaticRetryDelay = std::chrono::seconds(1);

}  // namespace

Duration AutomaticResizer::run_step() {
  const InstanceConfig& config = shared_.get_config();
  if (config.memory_reserve_bytes == 0) return Duration::max();
  const TimePoint now = get_time();
  if (now < sample_time_) return sample_time_ - now;
  const Result<MemoryLimits> limits = read_memory_limits();
  if (!limits || limits->scopes.empty()) {
    sample_time_ = now + kAutomaticRetryDelay;
    return kAutomaticRetryDelay;
  }
  PressureSample sample{
      now, limits->scopes, get_memory_reserve(config, *limits),
      shared_.header->barrier.committed.load().extent_count * config.extent_size_bytes};
  // Released hugetlb pages relieve no memory cgroup.
  if (config.pool_backing == PageBacking::kHugetlb) sample.scopes.resize(1);
  policy_.record_sample(std::move(sample));
  sample_time_ = now + policy_.get_sample_interval();
  if (const std::optional<MemoryShortage> shortage = policy_.find_shortage()) {
    relieve_shortage(*shortage, *limits);
  } else if (can_start_resize() && !machine_.is_populating_after_start()) {
    grow_back(*limits);
  }
  return sample_time_ - now;
}

bool AutomaticResizer::can_start_resize() const {
  return machine_.get_operation().phase == ResizePhase::kIdle && history_.is_loaded() &&
         !find_resumed_resize(shared_) && get_time() >= retry_time_;
}

std::uint64_t AutomaticResizer::get_extent_cost_bytes() const {
  return estimate_pool_memory(shared_.get_config(), 1, count_active_slots(shared_));
}

void AutomaticResizer::relieve_shortage(const MemoryShortage& shortage,
                                        const MemoryLimits& limits) {
  const InstanceConfig& config = shared_.get_config();
  const std::uint32_t committed_count = shared_.header->barrier.committed.load().extent_count;
  // What the start has not populated yet holds no memory.
  const std::uint32_t populated_count =
      std::min(committed_count, count_allocatable_extents(shared_));
  std::uint64_t removed_count = divide_rounding_up(shortage.size_bytes, get_extent_cost_bytes());
  if (config.pool_backing == PageBacking::kHugetlb) {
    removed_count =
        std::min(removed_count, limits.hugetlb_surplus_bytes / config.extent_size_bytes);
    if (removed_count == 0) return;
  }
  machine_.preempt_operation(shortage.description);
  const std::uint32_t extent_count = std::max<std::uint64_t>(
      subtract_saturating(populated_count, removed_count), config.min_extent_count);
  if (extent_count < committed_count && can_start_resize())
    start_resize(ResizeCause::kMemoryPressure, extent_count, shortage.description);
}

void AutomaticResizer::grow_back(const MemoryLimits& limits) {
  const std::uint32_t committed_count = shared_.header->barrier.committed.load().extent_count;
  const std::uint32_t requested_count = shared_.header->resize.requested_extent_count.load();
  if (requested_count <= committed_count) return;
  const std::uint64_t cost_bytes = get_extent_cost_bytes();
  const std::uint64_t added_count =
      policy_.choose_growth_bytes((requested_count - committed_count) * cost_bytes) / cost_bytes;
  if (added_count == 0) return;
  const std::uint32_t extent_count = std::min<std::uint64_t>(
      committed_count + added_count, find_largest_extent_count(shared_, limits));
  if (extent_count > committed_count) start_resize(ResizeCause::kMemoryRecovered, extent_count);
}

void AutomaticResizer::start_resize(ResizeCause cause, std::uint32_t extent_count,
                                    std::string_view shortage) {
  ResizeOperation operation = make_operation(
      shared_, {.size_bytes = extent_count * shared_.get_config().extent_size_bytes}, cause);
  operation.shortage = decltype(operation.shortage)(shortage);
  if (admit_resize(shared_, paths_, operation)) {
    retry_time_ = get_time() + kAutomaticRetryDelay;
    return;
  }
  machine_.start_operation(operation);
}

void AutomaticResizer::record_outcome(const ResizeOperation& operation) {
  const TimePoint now = get_time();
  // A shortage is then seen before the next request starts.
  sample_time_ = now;
  if (!operation.is_automatic()) return;
  const bool is_committed = operation.reason_code == ReasonCode::kNone;
  if (!operation.is_grow()) {
    if (is_committed) return policy_.record_shrink(now, now - operation.start_time);
    retry_time_ = now + kAutomaticRetryDelay;
  } else if (is_committed) {
    policy_.record_grow(now);
  } else if (operation.reason_code == ReasonCode::kCancelled) {
    policy_.restart_grow_delay(now);
  } else {
    policy_.record_failed_grow(now);
  }
}

}  // namespace pagepool
