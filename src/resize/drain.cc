#include "resize/drain.h"

#include <algorithm>
#include <utility>

#include "base/failpoint.h"
#include "pool/free_frames.h"
#include "pool/pins.h"

namespace pagepool {
namespace {

// The shares of a drain's time that the sweeps before and after the retirement take, at most.
constexpr double kCountShare = 0.1;
constexpr double kLoweringShare = 0.02;

std::uint32_t get_max_drain_concurrency(const InstanceConfig& config, FrameIndex frame_count) {
  return std::clamp(frame_count / config.get_frame_count(1), 1U,
                    std::min(count_usable_cpus(), kMaxDrainThreadCount + 1));
}

}  // namespace

Drain::Drain(Participant& participant, const PredecessorLock& lock, FrameIndex first_index,
             FrameIndex end_index, PinPolicy pin_policy)
    : shared_(participant.get_shared_state()),
      lock_(lock),
      pin_policy_(pin_policy),
      budget_(shared_.header->pacing, WorkKind::kDrain,
              get_max_drain_concurrency(shared_.get_config(), end_index - first_index)),
      cursors_{.first_index = first_index, .end_index = end_index},
      retirer_(shared_, FrameHolder(participant), cursors_),
      threads_(participant, cursors_, budget_),
      count_sweep_(0, end_index,
                   [this, first_index](FrameIndex index) {
                     auto& histogram =
                         index < first_index ? retained_histogram_ : removed_histogram_;
                     ++histogram[get_frame_rank(shared_.descriptors[index])];
                   }),
      lowering_sweep_(0, first_index, [this](FrameIndex index) { lower_usage_count(index); }),
      pin_wait_(shared_, first_index, end_index) {
  cursors_.next_index.store(first_index);
  // The other half is for the barriers and the release.
  const ResizeOperation operation = shared_.header->resize.operation.load();
  deadline_ = get_time() + (operation.get_deadline() - get_time()) / 2;
}

Drain::~Drain() {
  while (!stop_threads()) sleep_for(kPollInterval);
}

double Drain::get_completed_share() const {
  const double retired_share = 1.0 * (cursors_.next_index.load() - cursors_.first_index) /
                               std::max(cursors_.end_index - cursors_.first_index, 1U);
  return kCountShare * count_sweep_.get_completed_share() +
         (1 - kCountShare - kLoweringShare) * std::min(retired_share, 1.0) +
         kLoweringShare * lowering_sweep_.get_completed_share();
}

ActivityState Drain::run_step() {
  budget_.report_progress(get_completed_share(), deadline_);
  ActivityState state{.sleep_duration = Duration::zero()};
  if (stage_ != Stage::kCount && stage_ != Stage::kRetire && stage_ != Stage::kLowerCounts) {
    state = run_stage();
  } else if ((state.sleep_duration = budget_.acquire_slice()) == Duration::zero()) {
    const TimePoint start_time = get_time();
    state = run_stage();
    budget_.charge_time(get_time() - start_time);
  }
  if (state.is_complete) {
    stage_ = static_cast<Stage>(static_cast<int>(stage_) + 1);
    if (stage_ == Stage::kFirstPins) start_retirement();
    state = {.is_complete = stage_ == Stage::kComplete, .sleep_duration = Duration::zero()};
  }
  state.completed_share = get_completed_share();
  return state;
}

bool Drain::stop_threads() {
  cursors_.next_index.store(cursors_.end_index);
  return threads_.collect_threads(held_frames_);
}

ActivityState Drain::run_stage() {
  if (stage_ == Stage::kCount) return count_sweep_.run_step();
  if (stage_ == Stage::kRetire) return retire_frames();
  if (stage_ == Stage::kHeldFrames) return retry_held_frames();
  if (stage_ == Stage::kLowerCounts) {
    if (cursors_.plan.boundary_rank > 1) return lowering_sweep_.run_step();
  } else if (pin_policy_ == PinPolicy::kLimit) {
    return pin_wait_.run_step();
  }
  return {.is_complete = true};
}

void Drain::start_retirement() {
  cursors_.plan = plan_moves(removed_histogram_, retained_histogram_);
  set_allocation_limit(shared_, cursors_.first_index);
  PAGEPOOL_FAILPOINT("coordinator.after_lower_limit");
  // Retiring these frames first finds too many long pins while every other page is still cached.
  for (const Pin& pin : list_pins(shared_, cursors_.first_index, cursors_.end_index))
    retirer_.retire_frame(pin.frame_index);
}

ActivityState Drain::retire_frames() {
  if (!cursors_.has_unclaimed_frames())
    return {.is_complete = threads_.collect_threads(held_frames_)};
  if (lock_.is_held()) threads_.start_threads();
  retirer_.retire_blocks(get_time() + kWorkSlice);
  PAGEPOOL_FAILPOINT("coordinator.during_drain");
  return {.sleep_duration = kSlicePause};
}

ActivityState Drain::retry_held_frames() {
  for (const FrameIndex index : held_frames_) retirer_.retire_frame(index);
  held_frames_ = retirer_.take_skipped_frames();
  ActivityState state{.is_complete = held_frames_.empty(), .held_frames = held_frames_};
  for (const FrameIndex index : held_frames_) {
    const FrameStatus status = shared_.descriptors[index].status.load();
    if (status.state == FrameState::kHeld) state.waiting_slots.push_back(status.owner_slot_index);
  }
  std::ranges::sort(state.waiting_slots);
  state.waiting_slots.erase(std::unique(state.waiting_slots.begin(), state.waiting_slots.end()),
                            state.waiting_slots.end());
  return state;
}

// Gives the coldest retained pages the count 0. Otherwise the first misses turn the clock hand
// until all counts are 0, and then evict hot and cold pages alike.
void Drain::lower_usage_count(FrameIndex index) const {
  FrameDescriptor& descriptor = shared_.descriptors[index];
  if (const FrameRank rank = get_frame_rank(descriptor); rank > 1) {
    descriptor.usage_count.store_release(rank - std::min(rank, cursors_.plan.boundary_rank));
  }
}

}  // namespace pagepool
