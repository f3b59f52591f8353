#pragma once

#include <optional>
#include <vector>

#include "pool/frame_holder.h"
#include "resize/move_plan.h"

namespace pagepool {

// What the threads of one drain share: frames [first_index, end_index) are retired, and the frames
// below them are the targets of moves.
struct RetirementCursors {
  [[nodiscard]] bool has_unclaimed_frames() const { return next_index.load() < end_index; }

  FrameIndex first_index = 0;
  FrameIndex end_index = 0;
  MovePlan plan;
  alignas(64) Atomic<FrameIndex> next_index;
  // Each pass over the retained frames raises the plan's boundary rank by one.
  alignas(64) Atomic<std::uint64_t> target_position;
  alignas(64) Atomic<std::uint64_t> used_quota;  // A plan has only one kind of quota.
};

// One thread's part of a drain.
class FrameRetirer {
 public:
  FrameRetirer(const SharedState& shared, FrameHolder holder, RetirementCursors& cursors)
      : shared_(shared), holder_(holder), cursors_(cursors) {}

  // Claims and retires blocks of frames until `deadline`, or until none is left.
  void retire_blocks(TimePoint deadline);

  // Moves the frame's page if the plan says so, and otherwise evicts it.
  void retire_frame(FrameIndex index);

  // Returns, once, the frames that were not retired because another process held them.
  [[nodiscard]] std::vector<FrameIndex> take_skipped_frames();

 private:
  // Consecutive values of a shared counter.
  struct CounterBatch {
    std::uint64_t next = 0;
    std::uint64_t end = 0;
  };

  [[nodiscard]] std::uint64_t take_value(Atomic<std::uint64_t>& counter, CounterBatch& batch) const;
  [[nodiscard]] bool take_quota(std::uint64_t quota);
  [[nodiscard]] std::optional<FrameReference> claim_target(FrameRank source_rank);

  const SharedState& shared_;
  FrameHolder holder_;
  RetirementCursors& cursors_;
  CounterBatch target_batch_;
  CounterBatch quota_batch_;
  FrameRank pass_index_ = 0;
  std::vector<FrameIndex> skipped_frames_;
};

}  // namespace pagepool
