#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "base/fixed_string.h"
#include "base/page_key.h"
#include "base/store_geometry.h"
#include "base/test_features.h"
#include "base/units.h"
#include "platform/aligned_buffer.h"
#include "platform/io_engine.h"
#include "platform/shared_flush.h"
#include "platform/shared_memory.h"

namespace pagepool {

// A deferred write is answered early only if it ends within this many blocks of the committed log.
// So no client has seen a version beyond that, whatever a crash discards.
inline constexpr Lsn kMaxDeferredBlockCount = 4096;

// Each start skips that many blocks, which must leave a small log its history.
[[nodiscard]] constexpr Lsn count_deferred_blocks(std::uint64_t log_block_count) {
  return std::clamp<Lsn>(log_block_count / 32, 64, kMaxDeferredBlockCount);
}

// The pool grows and shrinks by whole extents.
inline constexpr std::uint64_t kExtentSizeBytes = 64 * kMiB;
// Each chunk of the pool is one segment, with its own locks in the kernel.
inline constexpr std::uint64_t kMinChunkSizeBytes = kGiB;
inline constexpr std::uint64_t kMaxChunkSizeBytes = 16 * kGiB;
inline constexpr std::uint64_t kMaxPoolSizeBytes = 4 * kTiB;
// The unit in which the spare file is written and reused.
inline constexpr std::uint64_t kSpareSegmentBytes = kMiB;
inline constexpr std::uint64_t kMinSpareSegmentCount = 4;
inline constexpr std::uint64_t kMaxSpareBytes = kTiB;
// A page size is a power of two from 4 KiB to this.
inline constexpr std::uint32_t kMaxPageSizeBytes = 32 * kKiB;
// The most pages in one atomic write.
inline constexpr std::uint32_t kMaxWritePageCount = 1024;

// kBlocking keeps all requests out of the switch, which helps to rule the switch out as the cause
// of a fault. It is off because one stalled process then pauses all others. See
// journal/decisions/baseline.md.
enum class BarrierMode : std::uint8_t { kConcurrent, kBlocking };
// kCheckpoint leaves the volume files up to date after a shrink. It is off because the shrink then
// takes as long as writing every dirty page; use it if the log's disk is slow to read. See
// journal/decisions/baseline.md.
enum class DrainMode : std::uint8_t { kLog, kCheckpoint };
// Where checkpoints write scattered pages. kInPlace needs no spare space and writes the fewest
// bytes, but its small writes saturate a busy disk. kSequential always avoids them, for a disk that
// charges by the operation. kAuto is the first on a quiet disk, and otherwise the cheaper one. See
// journal/decisions/checkpoint-costs.md.
enum class CheckpointMode : std::uint8_t { kAuto, kInPlace, kSequential };
// Of the pages in a packed log. kNone saves the writers' CPU time, and costs disk traffic and
// space. See journal/decisions/packed-batches.md.
enum class Compression : std::uint8_t { kLz4, kNone };
enum class PinTimeoutAction : std::uint8_t { kKill, kRefuse };

// Extents [first, end).
struct ExtentRange {
  [[nodiscard]] std::uint32_t get_count() const { return end - first; }

  std::uint32_t first;
  std::uint32_t end;
};

// Written by the supervisor before any other process attaches, and constant afterwards.
struct InstanceConfig {
  [[nodiscard]] bool has_feature(TestFeature feature) const {
    return features.has_feature(feature);
  }
  [[nodiscard]] std::uint32_t get_frame_count(std::uint32_t extent_count) const {
    return static_cast<std::uint32_t>(extent_count * extent_size_bytes / page_size_bytes);
  }
  // Returns the chunk that starts at extent `first`. It is about an eighth of what precedes it:
  // each chunk costs every process a mapping change, but one thread releases it
  // (journal/decisions/chunks.md).
  [[nodiscard]] ExtentRange get_chunk_from(std::uint32_t first) const {
    const std::uint64_t unit_bytes =
        std::min(min_chunk_size_bytes, max_extent_count * extent_size_bytes);
    const std::uint64_t size_bytes =
        std::max(round_down(first * extent_size_bytes / 8, unit_bytes), unit_bytes);
    const std::uint32_t count = std::min(size_bytes, max_chunk_size_bytes) / extent_size_bytes;
    return {first, first + count};
  }
  [[nodiscard]] std::uint32_t get_chunk_index(std::uint32_t extent) const {
    std::uint32_t index = 0;
    for (ExtentRange chunk = get_chunk_from(0); chunk.end <= extent; ++index)
      chunk = get_chunk_from(chunk.end);
    return index;
  }
  [[nodiscard]] ExtentRange get_chunk_extents(std::uint32_t index) const {
    ExtentRange chunk = get_chunk_from(0);
    for (; index != 0; --index) chunk = get_chunk_from(chunk.end);
    return chunk;
  }
  // Both describe the chunks that contain the first `extent_count` extents, at least one.
  [[nodiscard]] std::uint32_t get_chunk_count(std::uint32_t extent_count) const {
    return get_chunk_index(extent_count - 1) + 1;
  }
  [[nodiscard]] std::uint64_t get_pool_range_bytes(std::uint32_t extent_count) const {
    return get_chunk_extents(get_chunk_index(extent_count - 1)).end * extent_size_bytes;
  }
  [[nodiscard]] std::uint32_t get_blocks_per_page() const {
    return page_size_bytes / kBlockSizeBytes;
  }
  [[nodiscard]] std::uint32_t get_segment_page_count() const {
    return spare_segment_bytes / page_size_bytes;
  }
  // `stored_count` is the capacity with which the runs on disk were written. The default size is
  // less than half of the file system.
  void set_spare_segment_capacity(std::uint64_t stored_count, std::uint64_t file_system_bytes) {
    const std::uint64_t default_bytes =
        std::clamp(file_system_bytes / 2, 32 * kGiB, kMaxSpareBytes);
    spare_segment_capacity =
        std::max(stored_count, spare_bytes.value_or(default_bytes) / spare_segment_bytes);
  }
  // For the retained slots, the unsealed ones and those that are assigned ahead.
  [[nodiscard]] std::uint64_t get_log_slot_capacity() const {
    return 2 * (log_block_count / geometry.slot_block_count) + 32;
  }
  // No batch crosses a multiple of this: the end of the ring, or of a slot.
  [[nodiscard]] std::uint64_t get_wrap_block_count() const {
    return has_feature(TestFeature::kSegments) ? geometry.slot_block_count : log_block_count;
  }
  [[nodiscard]] std::uint64_t get_writable_block_count() const {
    // Each term that begins behind a full uncommitted tail takes one block of the rest.
    return log_block_count -
           std::max<std::uint64_t>(log_block_count / 256, has_majority_commits() ? 4 : 0);
  }
  [[nodiscard]] Lsn get_deferred_block_count() const {
    return std::min(max_deferred_block_count, count_deferred_blocks(log_block_count));
  }
  // A term starts with this many unused LSNs, because a client of the previous primary may have
  // seen that many uncommitted versions.
  [[nodiscard]] Lsn get_term_gap_block_count() const { return get_deferred_block_count() + 1; }
  [[nodiscard]] bool has_majority_commits() const {
    return is_group_member && has_feature(TestFeature::kMajority);
  }
  // A longer checkpoint round merges more writes, but frees its log space only at its end. The
  // maximum keeps its sort under 50 ms.
  [[nodiscard]] std::uint64_t get_round_block_count() const {
    return std::min<std::uint64_t>(log_block_count / 8, 1 << 20);
  }
  [[nodiscard]] std::uint64_t get_log_offset_bytes(Lsn lsn) const {
    return lsn % log_block_count * kBlockSizeBytes;
  }

  std::array<std::uint8_t, 16> instance_id{};
  std::uint64_t start_epoch = 0;  // Increases at each start of the instance.
  std::uint32_t start_token = 0;  // See recovery/start_token.h.
  std::uint32_t page_size_bytes = 8 * kKiB;
  std::uint64_t log_block_count = 0;
  FixedString<4095> data_directory;
  StoreGeometry geometry;  // Only with segments.

  std::uint32_t min_extent_count = 1;
  std::uint32_t max_extent_count = 0;
  // 0 turns automatic resizes off. By default it follows the memory of the host or the cgroup.
  std::optional<std::uint64_t> memory_reserve_bytes;
  std::uint32_t initial_requested_extent_count = 0;  // See ResizeState::requested_extent_count.
  std::uint64_t max_chunk_size_bytes = kMaxChunkSizeBytes;  // A whole number of extents.
  SegmentIdentity control_segment{};
  std::optional<std::uint32_t> access_group_id;  // Its members may attach the segments.
  bool has_strict_overcommit = false;            // vm.overcommit_memory was 2 at the start.
  PageBacking pool_backing = PageBacking::kTransparentHugePages;
  // Backing of the page table and the frame descriptors; never kHugetlb.
  PageBacking metadata_backing = PageBacking::kTransparentHugePages;
  bool requires_huge_pages = false;  // For frames: getting small pages instead is an error.
  std::int32_t supervisor_pid = 0;
  std::uint32_t inherited_pin_count = 0;
  std::uint32_t start_record_count = 1;
  bool is_group_member = false;
  bool has_log_directory = false;  // --wal-dir

  // Replaces the DelayController's CPU limit. It makes a resize's duration predictable, but ignores
  // the requests, so it is off by default. journal/decisions/delay-budget.md has the latency at
  // each value.
  std::optional<std::uint64_t> resize_cpu_percent;
  Duration slowlog_threshold = std::chrono::milliseconds(10);
  IoBackend io_backend = IoBackend::kAuto;
  Compression compression = Compression::kLz4;
  SharedFlushPolicy shared_flush = SharedFlushPolicy::kAuto;
  Duration busy_poll_time = std::chrono::microseconds(500);
  BarrierMode barrier_mode = BarrierMode::kConcurrent;
  DrainMode drain_mode = DrainMode::kLog;
  PinTimeoutAction pin_timeout_action = PinTimeoutAction::kRefuse;
  Duration stall_timeout = std::chrono::seconds(1);
  // The checkpointer is idle while less than this share of the log is in use.
  std::uint32_t checkpoint_start_percent = 30;
  CheckpointMode checkpoint_mode = CheckpointMode::kAuto;
  std::optional<std::uint64_t>
      spare_bytes;  // By default it follows the volumes and the free space.
  std::uint64_t spare_segment_capacity = 0;

  // Only tests change the rest. A capacity costs addresses, and memory only once it is used.
  TestFeatures features;
  std::uint64_t extent_size_bytes = kExtentSizeBytes;
  // A start with a larger pool populates an eighth of this, and leaves the rest to the coordinator.
  std::uint32_t max_eager_extent_count = 8 * kGiB / kExtentSizeBytes;
  std::uint64_t min_chunk_size_bytes = kMinChunkSizeBytes;
  std::uint64_t huge_page_size_bytes = kHugePageSizeBytes;  // What one pin keeps allocated.
  std::uint64_t spare_segment_bytes = kSpareSegmentBytes;
  // A round starts when the oldest write has this age, and ends when its newest one has.
  Duration checkpoint_start_age = std::chrono::seconds(20);
  std::uint32_t run_capacity = 2048;
  std::uint32_t min_read_limit = 32;  // Of the DiskQueue.
  std::uint32_t max_read_limit = 65536;
  Lsn max_deferred_block_count = kMaxDeferredBlockCount;
  std::uint32_t slot_capacity = 16384;
  std::uint32_t channel_capacity = 65536;
  std::uint32_t volume_capacity = 1U << kVolumeIndexBitCount;
  std::uint32_t page_table_node_capacity = 1U << 24;
  std::uint32_t volume_record_capacity = 4096;  // Of unsealed ones; at most that of a slot.
  std::uint32_t hint_capacity = 65536;  // Entries in the free frame and access sample rings.
};

}  // namespace pagepool
