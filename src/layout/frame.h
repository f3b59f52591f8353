#pragma once

#include <cstdint>

#include "base/page_key.h"
#include "platform/atomic.h"

namespace pagepool {

using FrameIndex = std::uint32_t;

// One use of a frame. The version increases each time a process claims the frame.
struct alignas(8) FrameReference {
  bool operator==(const FrameReference&) const = default;

  FrameIndex index;
  std::uint32_t version;
};

enum class FrameState : std::uint16_t {
  kFree,      // No entry references it. It may still be pinned.
  kHeld,      // One process is evicting or filling it, or it is part of a submitted write.
  kResident,  // Immutable. Its page's entry references it, unless a newer version replaced it.
  kRetired,   // Drained by a shrink. It keeps its contents until release or rollback.
};

struct alignas(8) FrameStatus {
  bool operator==(const FrameStatus&) const = default;

  FrameState state;
  std::uint16_t owner_slot_index;  // 0 unless the state is kHeld.
  std::uint32_t version;
};

inline constexpr std::uint32_t kNoProbationIndex = UINT32_MAX;
inline constexpr std::uint8_t kMaxUsageCount = 15;
// The usage count of a prefetched page before its first read, which counts as the miss.
inline constexpr std::uint8_t kPrefetchedUsageCount = 255;

// What a page on probation has had beside its hits. A read is the miss that admitted the page, or
// one before its recent eviction.
enum class ProbationHistory : std::uint8_t { kRead, kWrite, kReadAndWrite };

// The holder writes `key` and `lsn` only while no entry references the frame, so they are valid
// for a reader that sees the same entry before and after loading them.
struct alignas(32) FrameDescriptor {
  // Returns the number of recent hits, from 0 to kMaxUsageCount.
  [[nodiscard]] std::uint8_t get_usage_count() const {
    const std::uint8_t count = usage_count.load();
    return count == kPrefetchedUsageCount ? 0 : count;
  }

  Atomic<FrameStatus> status;
  Atomic<PageKey> key;
  Atomic<Lsn> lsn;  // kUnwrittenLsn in a retired frame that holds no page.
  // Hint: the frame is on probation if this element of the probation ring names it.
  Atomic<std::uint32_t> probation_index;
  Atomic<std::uint8_t> usage_count;  // Hint; any process writes it.
  // A pinning process stores its pin, sets this and loads the entry again. A claiming process
  // unlinks the entry, loads this and then scans the pins. At least one observes the other.
  Atomic<bool> may_be_pinned;
  // The page comes from an earlier start, and must match its checksum before its first use. Only
  // the start sets this, so a late store of false is harmless.
  Atomic<bool> is_unverified;
  Atomic<ProbationHistory> probation_history;  // Hint; valid while the frame is on probation.
};

static_assert(sizeof(FrameDescriptor) == 32, "a descriptor must not cross a cache line");

// Cursors of frame allocation. All but `allocation_limit` are hints that any process advances.
struct AllocatorState {
  // Frames at or above this index are not allocated. Written by the coordinator.
  alignas(64) Atomic<FrameIndex> allocation_limit;
  Atomic<FrameIndex> probation_ring_size;  // Written with the limit, and normally at most that.
  // Frames from this position of get_interleaved_index() on may be free without being in the free
  // ring: after a start or a grow, or because the ring was full.
  Atomic<FrameIndex> free_scan_index;
  alignas(64) Atomic<std::uint64_t> clock_hand;
  alignas(64) Atomic<std::uint64_t> probation_cursor;
  Atomic<std::uint64_t> probation_tail;
  // Counts the pages on probation that have been read, so that writes alone age no eviction stamp.
  Atomic<std::uint64_t> stamp_clock;
  alignas(64) Atomic<std::uint64_t> free_push_count;
  Atomic<std::uint64_t> free_pop_count;
};

}  // namespace pagepool
