#include "resize/drain.h"

#include <algorithm>
#include <utility>

#include "base/failpoint.h"
#include "pool/free_frames.h"
#include "pool/pins.h"

namespace pagepool {
namespace {

// Far enough ahead to hide the cache miss on a page's entry.
constexpr FrameIndex kPrefetchDistance = 8;
// Bounds the time for one page. Without a target among this many frames, the page is evicted.
constexpr std::uint32_t kMaxTargetCandidateCount = 65536;

}  // namespace

Drain::Drain(Participant& participant, FrameIndex first_index, FrameIndex end_index,
             PinPolicy pin_policy)
    : shared_(participant.get_shared_state()),
      holder_(participant),
      first_index_(first_index),
      end_index_(end_index),
      pin_policy_(pin_policy),
      count_sweep_(0, end_index,
                   [this](FrameIndex index) {
                     auto& histogram =
                         index < first_index_ ? retained_histogram_ : removed_histogram_;
                     ++histogram[get_frame_rank(shared_.descriptors[index])];
                   }),
      retire_sweep_(first_index, end_index, [this](FrameIndex index) { retire_frame(index); }),
      lowering_sweep_(0, first_index, [this](FrameIndex index) { lower_usage_count(index); }),
      pin_wait_(shared_, first_index, end_index) {}

ActivityState Drain::run_step() {
  ActivityState state = run_stage();
  if (stage_ != Stage::kRetire) state.completed_share = stage_ < Stage::kRetire ? 0 : 1;
  if (!state.is_complete) return state;
  stage_ = static_cast<Stage>(static_cast<int>(stage_) + 1);
  if (stage_ == Stage::kFirstPins) {
    plan_ = plan_moves(removed_histogram_, retained_histogram_);
    set_allocation_limit(shared_, first_index_);
    PAGEPOOL_FAILPOINT("coordinator.after_lower_limit");
    retire_pinned_frames();
  }
  return {.is_complete = stage_ == Stage::kComplete,
          .sleep_duration = Duration::zero(),
          .completed_share = stage_ > Stage::kRetire ? 1.0 : 0.0};
}

ActivityState Drain::run_stage() {
  if (stage_ == Stage::kCount) return count_sweep_.run_step();
  if (stage_ == Stage::kHeldFrames) return retry_held_frames();
  if (stage_ == Stage::kLowerCounts) {
    return plan_.boundary_rank > 1 ? lowering_sweep_.run_step()
                                   : ActivityState{.is_complete = true};
  }
  if (stage_ != Stage::kRetire) {
    return pin_policy_ == PinPolicy::kLimit ? pin_wait_.run_step()
                                            : ActivityState{.is_complete = true};
  }
  ActivityState state = retire_sweep_.run_step();
  PAGEPOOL_FAILPOINT("coordinator.during_drain");
  return state;
}

// Retiring these frames first finds too many long pins while every other page is still cached.
void Drain::retire_pinned_frames() {
  for (const Pin& pin : list_pins(shared_, first_index_, end_index_)) retire_frame(pin.frame_index);
}

ActivityState Drain::retry_held_frames() {
  for (const FrameIndex index : std::exchange(held_frames_, {})) retire_frame(index);
  ActivityState state{.is_complete = held_frames_.empty()};
  for (const FrameIndex index : held_frames_) {
    const FrameStatus status = shared_.descriptors[index].status.load();
    if (status.state == FrameState::kHeld) state.waiting_slots.push_back(status.owner_slot_index);
  }
  std::ranges::sort(state.waiting_slots);
  state.waiting_slots.erase(std::unique(state.waiting_slots.begin(), state.waiting_slots.end()),
                            state.waiting_slots.end());
  return state;
}

void Drain::retire_frame(FrameIndex index) {
  if (index + kPrefetchDistance < end_index_) {
    const PageKey key = shared_.descriptors[index + kPrefetchDistance].key.load();
    __builtin_prefetch(PageTable(shared_).find_record(key).entry, /*rw=*/1);
  }
  const FrameDescriptor& descriptor = shared_.descriptors[index];
  std::optional<FrameReference> target;
  if (descriptor.status.load().state == FrameState::kResident) {
    target = claim_target(get_frame_rank(descriptor));
  }
  if (!holder_.retire_frame(index, target)) held_frames_.push_back(index);
}

// Gives the coldest retained pages the count 0. Otherwise the first misses turn the clock hand
// until all counts are 0, and then evict hot and cold pages alike.
void Drain::lower_usage_count(FrameIndex index) const {
  FrameDescriptor& descriptor = shared_.descriptors[index];
  if (const FrameRank rank = get_frame_rank(descriptor); rank > 1) {
    descriptor.usage_count.store_release(rank - std::min(rank, plan_.boundary_rank));
  }
}

std::optional<FrameReference> Drain::claim_target(FrameRank source_rank) {
  if (source_rank == plan_.boundary_rank) {
    if (plan_.source_quota == 0) return std::nullopt;
    --plan_.source_quota;
  }
  for (std::uint32_t attempt = 0;
       attempt < kMaxTargetCandidateCount && source_rank >= plan_.boundary_rank; ++attempt) {
    if (next_target_index_ == first_index_) {
      // Hits since the count have used up the planned targets. Hotter pages still deserve a frame.
      plan_ = {.boundary_rank = plan_.boundary_rank + 1, .source_quota = UINT64_MAX};
      next_target_index_ = 0;
      continue;
    }
    const FrameIndex index = next_target_index_++;
    const FrameRank rank = get_frame_rank(shared_.descriptors[index]);
    if (rank > plan_.boundary_rank || rank >= source_rank) continue;
    if (rank == plan_.boundary_rank) {
      if (plan_.target_quota == 0) continue;
      --plan_.target_quota;
    }
    if (const auto target = holder_.claim_frame(index)) return target;
  }
  return std::nullopt;
}

}  // namespace pagepool
