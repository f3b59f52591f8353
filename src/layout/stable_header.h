#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/page_key.h"
#include "layout/frame.h"
#include "layout/instance_config.h"
#include "platform/atomic.h"

// All that a later start, which may have another layout, knows of an instance's memory. These
// declarations, the types of the elements below, and the values of FrameState change only together
// with kStableHeaderVersion. See docs/formats.md.

namespace pagepool {

inline constexpr std::uint64_t kStableHeaderVersion = 0x3130'656c'6261'7473;  // "stable01"
inline constexpr std::size_t kStableHeaderOffsetBytes = 16;  // In the control segment.

// Locates the elements of an array in the control segment. They come in groups of
// 2^group_bit_count.
template <typename T>
struct StableArray {
  [[nodiscard]] std::uint64_t get_offset_bytes(std::uint32_t index) const {
    return offset_bytes + std::uint64_t{index >> group_bit_count} * group_stride_bytes +
           std::uint64_t{index & ((1U << group_bit_count) - 1)} * stride_bytes;
  }

  std::uint64_t offset_bytes;
  std::uint32_t group_stride_bytes = sizeof(T);
  std::uint16_t stride_bytes = 0;
  std::uint16_t group_bit_count = 0;
};

// A start can use the chunks of an earlier one only if it agrees on all of this.
struct ChunkProperties {
  [[nodiscard]] static ChunkProperties from_config(const InstanceConfig& config) {
    return {config.page_size_bytes,
            config.get_frame_count(/*extent_count=*/1),
            static_cast<std::uint32_t>(config.huge_page_size_bytes / config.page_size_bytes),
            config.access_group_id.value_or(UINT32_MAX),
            static_cast<std::uint32_t>(config.pool_backing),
            config.requires_huge_pages ? 1U : 0U};
  }
  bool operator==(const ChunkProperties&) const = default;

  std::uint32_t page_size_bytes;
  std::uint32_t frames_per_extent;
  std::uint32_t frames_per_huge_page;
  std::uint32_t access_group_id;
  std::uint32_t backing;
  std::uint32_t requires_huge_pages;
};

enum class PoolState : std::uint32_t {
  kStarting,   // Only its supervisor has attached the control segment.
  kCurrent,    // The descriptors describe the frames.
  kStale,      // A later start uses the frames, or they were released.
  kQuiescent,  // Also, no step is left, so the descriptors can be released.
  kReleased,   // They have been.
};

// Written by the supervisor before any other process attaches. Later starts write the atomics.
struct StableHeader {
  std::uint64_t version;
  std::array<std::uint8_t, 16> instance_id;
  Atomic<PoolState> pool_state;
  Atomic<std::int32_t> owner_segment_id;  // The control segment of the last start with the chunks.
  // Where the next start found the end of the log, and the checksum of the last batch header, which
  // is 0 if the log was empty. From these an attached process learns the outcome of its writes.
  Atomic<Lsn> recovered_lsn;  // Stored last; 0 until then.
  Atomic<std::uint32_t> recovered_checksum;

  std::int32_t supervisor_pid;
  ChunkProperties chunk_properties;
  std::uint32_t chunk_count;
  std::uint32_t pins_per_group;

  // Each of these has one element. A liveness word is that of a robust futex.
  StableArray<Atomic<std::uint32_t>> supervisor_liveness;
  StableArray<Atomic<std::uint32_t>> used_slot_count;
  StableArray<Atomic<std::uint32_t>> used_pin_group_count;
  StableArray<Atomic<std::uint32_t>> usable_extent_count;

  StableArray<Atomic<SegmentIdentity>> chunk_segments;
  StableArray<std::uint32_t> chunk_end_extents;
  StableArray<Atomic<std::uint8_t>> missing_huge_page_counts;  // By extent.

  StableArray<Atomic<std::uint32_t>> slot_liveness;
  StableArray<Atomic<std::int32_t>> slot_pids;
  StableArray<Atomic<std::uint64_t>> slot_step_counts;
  StableArray<Atomic<std::uint32_t>> pins;  // Of slot 0.
  std::uint64_t slot_pin_stride_bytes;

  // From the start of a huge page to the end of the segment.
  StableArray<Atomic<FrameStatus>> frame_statuses;
  StableArray<Atomic<PageKey>> frame_keys;
  StableArray<Atomic<Lsn>> frame_lsns;
  StableArray<Atomic<std::uint8_t>> frame_usage_counts;
};

static_assert(sizeof(StableHeader) == 328, "change kStableHeaderVersion");
static_assert(offsetof(FrameStatus, owner_slot_index) == 2 && sizeof(FrameStatus) == 8 &&
                  FrameState::kFree == FrameState{0} && FrameState::kHeld == FrameState{1} &&
                  FrameState::kResident == FrameState{2} && FrameState::kRetired == FrameState{3},
              "change kStableHeaderVersion");

// One start of the server. It is also part of a disk record.
struct StartRecord {
  bool operator==(const StartRecord&) const = default;

  std::uint64_t start_epoch;  // 0 in an unused record.
  SegmentIdentity control_segment;
  // Where recovery found the end of its log, and the checksum of the last batch header or 0.
  Lsn recovered_lsn;
  std::uint64_t recovered_checksum;
  // Its versions from `discarded_lsn` up to `published_lsn` are durable. Both are 0 if unknown.
  Lsn published_lsn;
  Lsn discarded_lsn;
};

inline constexpr std::uint64_t kStableLogHeaderVersion = 0x3130'676f'6c62'7473;  // "stblog01"

// Directly follows the StableHeader. From it a later start completes the StartRecord of this one.
struct StableLogHeader {
  std::uint64_t version;
  std::uint32_t start_record_count;
  std::uint32_t batch_count;  // 0 in a group, where the log of the next primary decides.
  StableArray<StartRecord> start_records;
  StableArray<Atomic<Lsn>> published_lsn;  // These two have one element.
  StableArray<Atomic<Lsn>> discarded_lsn;
  StableArray<Lsn> batch_next_lsns;  // Of the newest batches, in any order.
  StableArray<std::uint32_t> batch_header_checksums;
};

static_assert(sizeof(StableLogHeader) == 96 && sizeof(StartRecord) == 48,
              "change kStableLogHeaderVersion");

struct SharedState;

void write_stable_header(const SharedState& shared);

}  // namespace pagepool
