#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "layout/shared_state.h"

namespace pagepool {

// A chunk that is attached, and accessible as a whole, directly after the previous one.
struct AttachedChunk {
  SegmentIdentity segment;
  std::uint64_t size_bytes;
};

// One process's view of the frames: a range of addresses in which it attaches the chunks. A prefix
// of each attached chunk is accessible, and so are the huge pages that the process has pinned. The
// threads of a process share it.
//
// The mapping follows MappingState::bounds by one chunk per step. A chunk that a request needs
// sooner is mapped on demand, so no resize depends on a process having changed its mapping.
//
// The limits or credentials of an attached process can keep it from mapping a chunk. It still
// arrives at barriers, and its requests use the first extent. Any other process aborts, and is
// replaced.
class PoolMapping {
 public:
  // `range` is an AddressRange for the largest pool; in an attached process it may be shorter. An
  // attached process can access only the pool's descriptors, so that mlockall() allocates no
  // others.
  PoolMapping(const SharedState& shared, std::span<std::byte> range,
              Role role = Role::kCoordinator);

  // These pass the first chunks to the mapping of a later start in the same range. Call the second
  // before any other method. It unmaps the chunks that this start does not have.
  [[nodiscard]] std::vector<AttachedChunk> list_attached_chunks();
  Status adopt_chunks(std::span<const AttachedChunk> attached_chunks);

  // If the mapping is outside the bounds and no other process has the lease, attaches or detaches
  // one chunk, and adjusts the accessible prefix of the chunk before it.
  void follow_bounds() {
    if (state_.bounds.load().sequence != get_applied_sequence()) [[unlikely]] {
      change_one_chunk();
    }
  }
  // Returns the sequence number of the last bounds that needed no further change.
  [[nodiscard]] std::uint32_t get_applied_sequence() const {
    return applied_sequence_.load(std::memory_order_relaxed);
  }

  // Returns why this process cannot access the whole pool and page table, if so. The first call
  // maps every chunk, and so does one after a failure.
  Status check_access();

  // Makes the frames that the slot's current owner pins stay accessible after a shrink.
  void add_slot(SlotIndex slot_index);

  // Call it after an unpin. The last one in a removed part of a chunk revokes that part.
  void revoke_unpinned_memory() {
    if (has_pinned_chunks_.load(std::memory_order_relaxed)) [[unlikely]] {
      revoke_unless_pinned();
    }
  }

  // Makes a frame and its descriptor accessible, if they are not. Code that attached processes run
  // calls this before it uses either.
  [[nodiscard]] bool try_access_frame(FrameIndex index) {
    return index < accessible_frame_count_.load(std::memory_order_acquire) ||
           map_frame(index, /*may_fail=*/role_ == Role::kAttached);
  }
  // Makes the descriptors up to `last_index` accessible. Also fails while a chunk cannot be mapped.
  [[nodiscard]] bool try_access_descriptors(FrameIndex last_index) {
    return last_index < accessible_descriptor_count_.load(std::memory_order_acquire) ||
           map_descriptors(last_index);
  }

  // Makes only the descriptor of a frame accessible, so that a frame in a missing chunk can be
  // evicted.
  [[nodiscard]] [[gnu::cold]] bool try_access_lone_descriptor(FrameIndex index);

  [[nodiscard]] std::byte* get_frame_data(FrameIndex index) {
    if (index >= accessible_frame_count_.load(std::memory_order_acquire)) [[unlikely]] {
      map_frame(index, /*may_fail=*/false);
    }
    return get_accessible_frame_data(index);
  }
  // Requires that try_access_frame() has succeeded in this step.
  [[nodiscard]] std::byte* get_accessible_frame_data(FrameIndex index) const {
    return range_.data() + std::uint64_t{index} * page_size_bytes_;
  }

 private:
  struct Chunk {
    ExtentRange extents;
    std::uint32_t accessible_end;  // An extent, from extents.first to extents.end.
    bool is_attached = false;
    bool is_pinned = false;  // Memory from `accessible_end` on stays accessible for a pin.
  };

  [[gnu::cold]] void change_one_chunk();
  [[gnu::cold]] bool map_frame(FrameIndex index, bool may_fail);
  [[gnu::cold]] bool map_descriptors(FrameIndex last_index);
  [[gnu::cold]] void revoke_unless_pinned();
  [[nodiscard]] std::span<std::byte> get_extents(ExtentRange extents) const;
  [[nodiscard]] std::uint32_t count_required_extents(FrameIndex index) const;

  // These require `mutex_`.
  [[nodiscard]] Chunk* find_lowest_missing_chunk(std::uint32_t extent_count);
  [[nodiscard]] Chunk* find_highest_excess_chunk(std::uint32_t extent_count);
  bool finish_extension(const Status& status, bool may_fail);
  Status extend_by_one_chunk(std::uint32_t extent_count);
  Status reduce_by_one_chunk(std::uint32_t extent_count);
  Status extend_chunk(Chunk& chunk, std::uint32_t extent_count);
  Status reduce_chunk(Chunk& chunk, std::uint32_t extent_count);
  Status extend_descriptors(std::uint32_t extent_count);
  Status set_descriptor_access(ExtentRange extents, bool is_accessible);
  template <typename Visitor>
  void visit_inaccessible_pins(const Chunk& chunk, Visitor visit_frame) const;
  // Lets threads use what is accessible below `max_extent_count` without taking the mutex.
  void publish_access(std::uint32_t max_extent_count = UINT32_MAX);

  SharedState shared_;
  const InstanceConfig& config_;
  MappingState& state_;
  Role role_;
  std::span<std::byte> range_;
  std::uint32_t page_size_bytes_;
  // A thread that needs a later frame takes the mutex. Both are lowered before access is revoked.
  std::atomic<FrameIndex> accessible_frame_count_ = 0;
  std::atomic<FrameIndex> accessible_descriptor_count_ = 0;
  std::atomic<std::uint32_t> applied_sequence_ = 0;
  std::atomic<bool> has_pinned_chunks_ = false;

  std::mutex mutex_;  // Serializes changes of the mapping, and protects the following members.
  std::vector<Chunk> chunks_;
  std::uint32_t descriptor_extent_count_ = 0;
  bool is_access_checked_ = false;  // check_access() has succeeded, and no extension failed since.
  std::vector<SlotOwner> slots_;
};

}  // namespace pagepool
