#include "resize/predecessor_monitor.h"

#include <algorithm>

#include "base/log.h"
#include "pool/pins.h"
#include "resize/retained_memory.h"

namespace pagepool {
namespace {

constexpr Duration kPredecessorPollInterval = std::chrono::milliseconds(100);
constexpr Duration kPredecessorRetryInterval = std::chrono::seconds(10);

}  // namespace

void PredecessorMonitor::run_step(bool is_resizing) {
  if (is_finished_ || get_time() < next_step_time_) return;
  Status status = release_task_.take_result().value_or(Status());
  if (!pools_) status = attach_predecessors();
  next_step_time_ = get_time() + (status ? kPredecessorPollInterval : kPredecessorRetryInterval);
  if (!status) {
    return log_warning("cannot free the memory of an earlier start: {}", status.error().message);
  }
  if (release_task_.is_pending()) return;
  const bool has_released_pins = release_pins();
  is_finished_ = !is_resizing && release_descriptors() && has_released_pins;
  if (is_finished_) pools_.reset();
}

Status PredecessorMonitor::attach_predecessors() {
  PAGEPOOL_ASSIGN(std::vector<StoppedPool> pools,
                  attach_stopped_pools(shared_.header->takeover.get_predecessors()));
  pools_ = std::make_shared<std::vector<StoppedPool>>(std::move(pools));
  return {};
}

bool PredecessorMonitor::release_pins() const {
  std::vector<FrameIndex> pinned_indexes;
  for (const StoppedPool& pool : *pools_) pool.append_pinned_frames(pinned_indexes);
  std::ranges::sort(pinned_indexes);
  bool has_released_all = true;
  for (const FrameIndex index : list_inherited_pins(shared_, 0, shared_.descriptors.size())) {
    const auto try_fence = [index](const StoppedPool& pool) { return pool.try_fence_frame(index); };
    if (std::ranges::binary_search(pinned_indexes, index) ||
        !std::ranges::all_of(*pools_, try_fence)) {
      has_released_all = false;
    } else {
      release_inherited_pin(shared_, index);
    }
  }
  return has_released_all;
}

bool PredecessorMonitor::release_descriptors() {
  bool has_released_all = true;
  for (const StoppedPool& pool : *pools_) {
    if (pool.get_header().pool_state.load() == PoolState::kReleased) continue;
    has_released_all = false;
    if (pool.has_unfinished_step()) continue;
    // A step that was paused in a copy has allocated its huge page again if that was released.
    const std::uint32_t extent_count = shared_.header->barrier.committed.load().extent_count;
    record_retained_extents(
        shared_, {extent_count,
                  std::min(pool.get_usable_extent_count(), shared_.get_config().max_extent_count)});
    release_task_.start([pools = pools_, &pool] { return pool.release_descriptors(); }, [] {});
    break;
  }
  return has_released_all;
}

}  // namespace pagepool
