#include "warm_up/hot_page_loader.h"

#include <algorithm>

#include "base/log.h"

namespace pagepool {

HotPageLoader::HotPageLoader(Participant& participant, const PageFiles& files, std::string path)
    : participant_(participant),
      shared_(participant.get_shared_state()),
      state_(shared_.header->warm_up),
      reader_(participant, files),
      frame_count_(shared_.get_config().get_frame_count(get_committed_extent_count())) {
  state_.page_count.store(0);
  if (state_.filled_extent_count.load() == 0)
    state_.filled_extent_count.store(get_committed_extent_count());
  start_planning(std::move(path));
}

std::uint32_t HotPageLoader::get_committed_extent_count() const {
  return shared_.header->barrier.committed.load().extent_count;
}

Duration HotPageLoader::run_step() {
  reader_.process_completions();  // A repeated read can end after the refill.
  check_pool_size();
  max_allocation_limit_ =
      std::max(max_allocation_limit_, shared_.header->allocator.allocation_limit.load());
  const Duration delay = is_finished() ? Duration::max() : advance_refill();
  reader_.submit_reads();
  return std::min(delay, reader_.get_sleep_limit());
}

// The limit is also below the committed size while the start adds frames, but it only rises then.
bool HotPageLoader::is_pool_draining() const {
  const FrameIndex limit = shared_.header->allocator.allocation_limit.load();
  return limit < max_allocation_limit_ &&
         limit < shared_.get_config().get_frame_count(get_committed_extent_count());
}

void HotPageLoader::check_pool_size() {
  const std::uint32_t extent_count = get_committed_extent_count();
  const std::uint32_t filled_count = std::min(state_.filled_extent_count.load(), extent_count);
  if (filled_count < state_.filled_extent_count.load())
    state_.filled_extent_count.store(filled_count);
  target_extent_count_ = std::min(target_extent_count_, extent_count);
  if (!is_finished() || extent_count == filled_count) return;
  planning_ = std::make_shared<Planning>();
  frame_count_ = shared_.get_config().get_frame_count(extent_count - filled_count);
  scan_.emplace(shared_, frame_count_);
  target_extent_count_ = extent_count;
  start_time_ = get_time();
}

void HotPageLoader::start_planning(std::optional<std::string> path) {
  task_.start(
      [planning = planning_, path = std::move(path), id = shared_.get_config().instance_id,
       frame_count = frame_count_]() -> Status {
        if (path) {
          PAGEPOOL_ASSIGN(planning->list, load_hot_page_file(*path, id));
        }
        planning->listed_count = count_hot_pages(planning->list);
        planning->plan = RefillPlan(std::move(planning->list), frame_count);
        return {};
      },
      [] {});
}

Duration HotPageLoader::advance_refill() {
  if (scan_) {
    if (!scan_->scan_leaves(planning_->list)) return kSlicePause;
    scan_.reset();
    if (count_hot_pages(planning_->list) == 0) {
      finish_refill();
      return Duration::zero();
    }
    start_planning(std::nullopt);
  }
  if (const std::optional<Status> result = task_.take_result(); result && !*result) {
    if (result->error().code != ErrorCode::kNotFound)
      log_warning("ignoring the hot page list: {}", result->error().message);
    finish_refill();
    return Duration::zero();
  }
  // A member's copy replaces pages, also with others of the same LSN. It cannot follow a
  // synchronized state before this process has moved the log's tail in a later step.
  const bool may_be_copying =
      shared_.get_config().is_group_member && shared_.header->stream.synchronized_term.load() == 0;
  // A shrink needs the remaining free frames for its moves, and may be rolled back.
  if (task_.is_pending() || may_be_copying || is_pool_draining()) return Duration::max();

  if (!loader_) {
    state_.passed_page_count.store(0);
    state_.page_count.store(std::min(planning_->plan.get_page_count(), frame_count_));
    loader_.emplace(participant_, reader_, std::move(planning_->plan),
                    target_extent_count_ == 0 ? RangeLoader::Admission::kProtected
                                              : RangeLoader::Admission::kProbation);
  }
  const Duration delay = loader_->advance_reads();
  state_.passed_page_count.store(loader_->get_passed_count());
  if (!loader_->is_finished()) return delay;
  state_.page_count.store(0);
  log_info("warm-up loaded {} of {} listed pages in {}", loader_->get_loaded_count(),
           planning_->listed_count, format_duration(get_time() - start_time_));
  finish_refill();
  return Duration::zero();
}

void HotPageLoader::finish_refill() {
  loader_.reset();
  planning_.reset();
  if (target_extent_count_ != 0)
    state_.filled_extent_count.store(std::exchange(target_extent_count_, 0));
}

}  // namespace pagepool
