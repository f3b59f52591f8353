#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "layout/shared_state.h"

namespace pagepool {

// The control segment of a start whose supervisor has ended, in any layout. Its attached processes
// may still hold pins, or be paused inside a step. They begin no other step that uses a frame.
class StoppedPool {
 public:
  // Fails unless this user created the segment, and it has a valid StableHeader.
  static Result<StoppedPool> attach(const SegmentInfo& segment);
  static Result<StoppedPool> attach(int segment_id);

  [[nodiscard]] StableHeader& get_header() const { return *header_; }
  [[nodiscard]] const SegmentInfo& get_segment() const { return info_; }
  [[nodiscard]] bool is_supervisor_running() const;
  // Returns SharedState::start_records, or none if the start had no StableLogHeader.
  [[nodiscard]] std::span<const StartRecord> get_start_records() const;
  // Sets the final LSNs in the record of this start, which has its recovered ones. Requires
  // get_start_records().
  void complete_start_record(StartRecord& start) const;

  // Its identity is all zeros if the chunk never existed.
  [[nodiscard]] SegmentInfo get_chunk_segment(std::uint32_t chunk_index) const;
  [[nodiscard]] ExtentRange get_chunk_extents(std::uint32_t chunk_index) const;
  // Whether frame `index` is the same memory in both pools.
  [[nodiscard]] bool shares_frame(const StoppedPool& other, FrameIndex index) const;
  [[nodiscard]] std::uint32_t get_usable_extent_count() const { return usable_extent_count_; }
  [[nodiscard]] FrameIndex get_usable_frame_count() const {
    return usable_extent_count_ * header_->chunk_properties.frames_per_extent;
  }

  // Appends the frames that live processes have pinned.
  void append_pinned_frames(std::vector<FrameIndex>& indexes) const;
  struct ProcessPin {
    int pid;
    FrameIndex frame_index;
  };
  // Returns the same pins, but none if the start had another PID namespace.
  [[nodiscard]] std::vector<ProcessPin> list_pins_with_pids() const;
  [[nodiscard]] bool has_unfinished_step() const;

  // Retires the frame, so that no process of this start writes it again. Its descriptor then names
  // its page, or has kUnwrittenLsn. Returns false while an unfinished step holds the frame.
  [[nodiscard]] bool try_fence_frame(FrameIndex index) const;

  // Requires PoolState::kStale and no unfinished step.
  Status release_descriptors() const;

  template <typename T>
  [[nodiscard]] T& get_element(const StableArray<T>& array, std::uint32_t index = 0) const {
    return *reinterpret_cast<T*>(&segment_.get_range()[array.get_offset_bytes(index)]);
  }

 private:
  StoppedPool(const SegmentInfo& info, SharedSegment segment);

  [[nodiscard]] bool load_counts();
  void append_slot_pins(std::uint32_t slot_index, std::vector<FrameIndex>& indexes) const;
  [[nodiscard]] const StableLogHeader& get_log_header() const;
  template <typename T>
  [[nodiscard]] bool contains_array(const StableArray<T>& array, std::uint32_t count = 1) const;
  [[nodiscard]] StableArray<Atomic<std::uint32_t>> get_slot_pins(std::uint32_t slot_index) const;
  [[nodiscard]] SegmentIdentity find_frame_segment(FrameIndex index) const;
  [[nodiscard]] bool is_slot_live(std::uint32_t slot_index) const;
  [[nodiscard]] bool is_slot_in_step(std::uint32_t slot_index) const;

  SegmentInfo info_;
  SharedSegment segment_;
  StableHeader* header_;
  std::uint32_t usable_extent_count_ = 0;
  std::uint32_t slot_count_ = 0;
  std::uint32_t pin_count_ = 0;  // Per slot.
};

// Skips the segments that no longer exist.
Result<std::vector<StoppedPool>> attach_stopped_pools(std::span<const SegmentInfo> segments);

}  // namespace pagepool
