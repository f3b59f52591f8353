#include "resize/rollback_completion.h"

#include "registry/barrier.h"

namespace pagepool {
namespace {

constexpr Duration kCompletionPollInterval = std::chrono::milliseconds(20);

}  // namespace

Duration RollbackCompletion::run_step() {
  MappingState& mapping = shared_.header->mapping;
  const std::uint32_t extent_count = shared_.header->barrier.committed.load().extent_count;
  const FrameIndex frame_count = shared_.get_config().get_frame_count(extent_count);
  if (mapping.bounds.load().max_extent_count <= extent_count ||
      shared_.header->allocator.allocation_limit.load() != frame_count) {
    return Duration::max();
  }
  if (!barrier_wait_) return retire_frames(extent_count);
  if (!barrier_wait_->run_step().is_complete) return kCompletionPollInterval;
  mapping.usable_extent_count.store(extent_count);
  pacer_.publish_bounds(extent_count, extent_count);
  discard_progress();
  return Duration::zero();
}

Duration RollbackCompletion::retire_frames(std::uint32_t extent_count) {
  const InstanceConfig& config = shared_.get_config();
  const auto try_retire = [this](FrameIndex index) {
    return holder_.retire_frame(index, /*target=*/std::nullopt);
  };
  if (!sweep_) {
    held_frames_.clear();
    sweep_.emplace(config.get_frame_count(extent_count),
                   config.get_frame_count(shared_.header->mapping.usable_extent_count.load()),
                   [this, try_retire](FrameIndex index) {
                     if (!try_retire(index)) held_frames_.push_back(index);
                   });
  }
  if (const ActivityState state = sweep_->run_step(); !state.is_complete)
    return state.sleep_duration;
  std::erase_if(held_frames_, try_retire);
  if (!held_frames_.empty()) return kCompletionPollInterval;
  publish_barrier(shared_, BarrierKind::kNone, extent_count);
  barrier_wait_.emplace(shared_, waker_, /*waits_for_attached=*/true);
  return Duration::zero();
}

}  // namespace pagepool
