#include "resize/drain_threads.h"

namespace pagepool {
namespace {

// Above every slot index.
std::uint16_t get_owner_index(std::uint32_t thread_index) { return UINT16_MAX - thread_index; }

}  // namespace

void DrainThreads::start_threads() {
  const SharedState& shared = participant_.get_shared_state();
  ResizeState& state = shared.header->resize;
  for (std::uint32_t index = threads_.size(); index + 1 < budget_.get_depth(); ++index) {
    state.drain_thread_count.store(index + 1);
    const FrameHolder holder(participant_, state.drain_held_frames.at(index),
                             get_owner_index(index));
    Thread& thread = threads_.emplace_back();
    thread.retirer = std::make_shared<FrameRetirer>(shared, holder, cursors_);
    thread.task.start(
        [retirer = thread.retirer, &cursors = cursors_, &budget = budget_, index]() -> Status {
          const auto should_stop = [&] { return !cursors.has_unclaimed_frames(); };
          while (!should_stop()) {
            const TimePoint start_time = get_time();
            retirer->retire_blocks(start_time + kWorkSlice);
            budget.wait_for_slice(index + 1, get_time() - start_time, should_stop);
          }
          return {};
        },
        [] {});
  }
}

bool DrainThreads::collect_threads(std::vector<FrameIndex>& skipped_frames) {
  for (; !threads_.empty(); threads_.pop_back()) {
    if (!threads_.back().task.take_result()) return false;
    for (const FrameIndex index : threads_.back().retirer->take_skipped_frames())
      skipped_frames.push_back(index);
    participant_.get_shared_state().header->resize.drain_thread_count.store(threads_.size() - 1);
  }
  return true;
}

void reclaim_drain_frames(const SharedState& shared) {
  ResizeState& state = shared.header->resize;
  for (std::uint32_t index = 0; index < state.drain_thread_count.load(); ++index)
    reclaim_held_frames(shared, state.drain_held_frames[index], get_owner_index(index));
  state.drain_thread_count.store(0);
}

}  // namespace pagepool
