#include "resize/populate_activity.h"

#include <algorithm>

#include "base/failpoint.h"
#include "pool/free_frames.h"
#include "registry/pool_chunks.h"
#include "resize/admission.h"
#include "sizing/memory_budget.h"

namespace pagepool {
namespace {

constexpr Duration kMemoryCheckInterval = std::chrono::milliseconds(20);

}  // namespace

PopulateActivity::PopulateActivity(const SharedState& shared, MappingPacer& pacer,
                                   const ResizeOperation& operation, bool is_continued)
    : shared_(shared),
      config_(shared.get_config()),
      pacer_(pacer),
      operation_(operation),
      initial_usable_count_(shared.header->mapping.usable_extent_count.load()),
      increment_{count_allocatable_extents(shared), count_allocatable_extents(shared)} {
  if (is_continued) repeated_extent_index_ = operation.populated_extent_count;
  request_chunks(shared_,
                 std::max<std::uint32_t>(operation.target_extent_count, initial_usable_count_));
}

bool PopulateActivity::stop_threads() {
  if (!population_) return true;
  population_->cancel();
  return population_->poll_result().has_value();
}

Result<bool> PopulateActivity::poll_population() {
  if (!population_) {
    const std::optional<Status> answer = poll_chunk_request(shared_);
    if (!answer) return false;
    PAGEPOOL_TRY(*answer);
    population_.emplace(shared_, operation_.get_unpopulated_extents(),
                        get_population_thread_count(config_.pool_backing), /*is_paced=*/true);
  }
  const std::optional<Status> result = population_->poll_result();
  PAGEPOOL_TRY(result.value_or(Status()));
  if (get_time() >= next_check_time_) PAGEPOOL_TRY(check_remaining_memory());
  return result.has_value();
}

Status PopulateActivity::check_remaining_memory() {
  next_check_time_ = get_time() + kMemoryCheckInterval;
  PAGEPOOL_ASSIGN(MemoryLimits limits, read_memory_limits());
  const std::uint32_t process_count = count_active_slots(shared_);
  // Ranges that got no huge page will need 8 bytes per 4 KiB in every process.
  const std::uint64_t page_table_bytes = population_->get_small_page_bytes() / 512 * process_count;
  limits.host_available_bytes -= std::min(limits.host_available_bytes, page_table_bytes);
  if (auto& available_bytes = limits.cgroup_available_bytes) {
    *available_bytes -= std::min(*available_bytes, page_table_bytes);
  }
  // The extents below both the usable and the committed size have kept their memory.
  const std::uint32_t end_extent = operation_.get_changed_extents().end;
  const std::uint32_t committed_count = shared_.header->barrier.committed.load().extent_count;
  const std::uint32_t kept_count = std::min({initial_usable_count_, committed_count, end_extent});
  // The population of a start may go below --memory-reserve, because a shrink follows then.
  AdmissionTerms terms;
  if (operation_.is_grow()) terms = get_grow_terms(shared_, limits, end_extent);
  terms.auxiliary_bytes = 0;  // The checkpointer may have allocated a part of it by now.
  return check_pool_memory(
      config_, limits, std::min(population_->count_remaining_extents(), end_extent - kept_count),
      process_count, terms);
}

// Each increment costs every busy process one mapping change. So it ends at the end of its chunk,
// or at least doubles what the grow has added.
void PopulateActivity::start_increment() {
  const ExtentRange extents = operation_.get_changed_extents();
  const std::uint32_t added_count = increment_.first - extents.first;
  const std::uint32_t max_end = std::min(
      config_.get_chunk_extents(config_.get_chunk_index(increment_.first)).end, extents.end);
  const std::uint32_t end = std::min(operation_.get_unpopulated_extents().first, max_end);
  if (end == increment_.first || end < std::min(increment_.first + added_count, max_end)) return;
  increment_.end = end;
  // Populated memory is of no use until it is mapped, so the mapping must not be the slower part.
  const bool is_urgent =
      added_count == 0 || operation_.get_unpopulated_extents().first >=
                              std::min(end + increment_.get_count(), extents.end);
  pacer_.publish_bounds(std::max(end, initial_usable_count_),
                        std::max(extents.end, initial_usable_count_),
                        /*urgency=*/is_urgent ? 1 : 0);
  initialization_.emplace(config_.get_frame_count(increment_.first), config_.get_frame_count(end),
                          /*block_frame_count=*/FrameIndex{16384},
                          [this](FrameIndex first_index, FrameIndex end_index) {
                            prepare_frames(first_index, end_index);
                          });
}

// A stalled process may still use the descriptors that a rollback has left below the usable size.
void PopulateActivity::prepare_frames(FrameIndex first_index, FrameIndex end_index) const {
  const FrameIndex usable_end_index =
      std::clamp(config_.get_frame_count(initial_usable_count_), first_index, end_index);
  for (FrameIndex index = first_index; index < usable_end_index; ++index) {
    free_frame(shared_, {index, shared_.descriptors[index].status.load().version},
               FrameState::kRetired);
  }
  initialize_frames(shared_, usable_end_index, end_index,
                    /*seed=*/shared_.header->barrier.current.load().epoch);
}

// Once frames are allocated in the increment, every process that lacks it maps it on demand.
void PopulateActivity::advance_increment() {
  if (!initialization_->run_step().is_complete || !pacer_.is_quiescent()) return;
  shared_.header->mapping.usable_extent_count.store_maximum(increment_.end);
  PAGEPOOL_FAILPOINT("coordinator.after_raise_usable_size");
  set_allocation_limit(shared_, config_.get_frame_count(increment_.end));
  increment_.first = increment_.end;
}

ActivityState PopulateActivity::run_step() {
  PAGEPOOL_FAILPOINT("coordinator.during_populate");
  const Result<bool> is_populated = poll_population();
  if (!is_populated) {
    return {.failure = {{ReasonCode::kInsufficientMemory, is_populated.error().message}}};
  }
  if (!population_) return {};
  if (increment_.get_count() != 0) advance_increment();
  if (increment_.get_count() == 0) start_increment();
  const ExtentRange extents = operation_.get_changed_extents();
  const double completed_share = 1.0 * operation_.populated_extent_count / extents.get_count();
  // The pool gains nothing from the grow before its first extent.
  const bool is_urgent = operation_.populated_extent_count == 0 && !config_.resize_cpu_percent;
  const double urgency = is_urgent ? 0.5 : 0;
  // With pacing, coordinators that are killed in quick succession would never complete that extent.
  const bool is_repeating = repeated_extent_index_ == operation_.populated_extent_count;
  population_->get_budget().set_urgency(is_repeating ? 1 : urgency);
  // The clients of a grow back miss pages that they had cached, and nobody can shorten its timeout.
  const Duration paced_duration = operation_.timeout / (operation_.is_automatic() ? 3 : 1);
  population_->get_budget().report_progress(completed_share,
                                            operation_.start_time + paced_duration);
  // Each wake-up costs CPU time too, so a long population is polled less often.
  const Duration poll_interval = std::clamp((get_time() - operation_.phase_start_time) / 64,
                                            kPollInterval, kMemoryCheckInterval / 2);
  return {.is_complete = *is_populated && increment_.first == extents.end,
          .sleep_duration = increment_.get_count() != 0 ? kPollInterval : poll_interval,
          .completed_share = completed_share,
          .populated_extent_count = population_->take_populated_extents()};
}

}  // namespace pagepool
