#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "layout/shared_state.h"

namespace pagepool {

// One process's view of the frames: a range of addresses in which it attaches the chunks, and of
// which a prefix is accessible, and the huge pages that it has pinned beyond that. The threads of a
// process share it.
//
// The limits or credentials of an attached process can keep it from extending that prefix. It still
// arrives at barriers, and only its requests fail. Any other process aborts, and is replaced.
class PoolMapping {
 public:
  // `range` is an AddressRange for the largest pool; in an attached process it may be shorter.
  // An attached process can access
  // only the descriptors of accessible frames, so that mlockall() allocates no others.
  PoolMapping(const SharedState& shared, std::span<std::byte> range,
              Role role = Role::kCoordinator);

  // Makes the accessible prefix as large as the current barrier says. With `waits_for_commit`,
  // which processes with several participants need, a shrink takes effect only once committed.
  void apply_barrier(bool waits_for_commit);

  // Makes at least `extent_count` extents accessible, until the next apply_barrier().
  Status extend_access(std::uint32_t extent_count);

  // Tries to make the whole pool and page table accessible, and returns the reason if they are not.
  Status check_access();

  // Makes the frames that the slot's current owner pins stay accessible after a shrink.
  void add_slot(SlotIndex slot_index);

  // Call it after an unpin. The last one beyond the accessible prefix revokes that memory.
  void revoke_unpinned_memory() {
    if (pinned_extent_count_.load(std::memory_order_relaxed) != 0) [[unlikely]] {
      revoke_unless_pinned();
    }
  }

  // Makes a frame and its descriptor accessible, if they are not. A process can meet such a frame
  // before it is admitted to a barrier, or after a rollback, which restores frames without waiting.
  // Code that attached processes run calls this before it uses either.
  [[nodiscard]] bool try_access_frame(FrameIndex index) {
    return index < accessible_frame_count_.load(std::memory_order_acquire) ||
           extend_to_frame(index, /*may_fail=*/role_ == Role::kAttached);
  }

  [[nodiscard]] std::byte* get_frame_data(FrameIndex index) {
    if (index >= accessible_frame_count_.load(std::memory_order_acquire)) [[unlikely]] {
      extend_to_frame(index, /*may_fail=*/false);
    }
    return get_accessible_frame_data(index);
  }
  // Requires that try_access_frame() has succeeded in this step.
  [[nodiscard]] std::byte* get_accessible_frame_data(FrameIndex index) const {
    return range_.data() + std::uint64_t{index} * page_size_bytes_;
  }

  // Returns the addresses of extents [first_extent, end_extent), accessible or not.
  [[nodiscard]] std::span<std::byte> get_extents(std::uint32_t first_extent,
                                                 std::uint32_t end_extent) const {
    return range_.subspan(first_extent * extent_size_bytes_,
                          (end_extent - first_extent) * extent_size_bytes_);
  }

 private:
  [[nodiscard]] std::span<std::byte> get_chunks(std::uint32_t first_index,
                                                std::uint32_t end_index) const;
  [[gnu::cold]] bool extend_to_frame(FrameIndex index, bool may_fail);
  [[gnu::cold]] void revoke_unless_pinned();

  // These require `mutex_`.
  template <typename Visitor>
  void visit_pins_beyond_prefix(Visitor visit_frame) const;
  Status revoke_beyond_prefix(std::uint32_t end_extent);
  Status set_accessible_extent_count(std::uint32_t extent_count);
  Status set_descriptor_access(std::uint32_t first_extent, std::uint32_t end_extent,
                               bool is_accessible);
  Status attach_missing_chunks(std::uint32_t extent_count);
  void detach_chunks_beyond(std::uint32_t extent_count);

  SharedState shared_;
  const InstanceConfig& config_;
  Role role_;
  std::span<std::byte> range_;
  std::uint64_t extent_size_bytes_;
  std::uint32_t page_size_bytes_;
  // A thread that needs a later frame takes the mutex. It is lowered before access is revoked.
  std::atomic<FrameIndex> accessible_frame_count_ = 0;
  std::uint32_t accessible_extent_count_ = 0;
  std::uint32_t attached_chunk_count_ = 0;
  // The end of the pinned huge pages beyond the accessible prefix, or 0 if there are none.
  std::atomic<std::uint32_t> pinned_extent_count_ = 0;
  std::vector<SlotOwner> slots_;
  std::mutex mutex_;  // Serializes changes of the mapping and of the counts.
};

}  // namespace pagepool
