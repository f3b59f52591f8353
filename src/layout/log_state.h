#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/batch_origin.h"
#include "base/page_key.h"
#include "base/units.h"
#include "layout/channel.h"
#include "layout/commit_state.h"
#include "layout/control_record.h"
#include "layout/file_status.h"
#include "platform/atomic.h"

namespace pagepool {

inline constexpr std::uint32_t kMaxUnpublishedBatchCount = 16;
inline constexpr std::uint32_t kMaxBatchWriteCount = 256;

// The log index has one element per log block: the key of the page whose image starts there,
// kBatchStartKey, or zeros. The batch of a truncation instead starts with 1 plus the volume's
// index, which is no volume id, and the new page count.
inline constexpr PageKey kBatchStartKey = {.volume_id = 0, .page_number = 1};
// The keys in the log index are also counted per segment of this many blocks.
inline constexpr std::uint32_t kLogSegmentBlockCount = 1024;

// In a packed log, where the record of the version with this element's LSN is.
struct alignas(8) IndexedRecord {
  std::int32_t distance_bytes;  // From the position of that LSN.
  std::uint32_t size_bytes;
};

struct BatchedWrite {
  ChannelIndex channel_index;
  std::uint64_t position;
  WriteResult result;
};

// Everything that a replacement wal_writer needs to write the identical bytes again.
struct BatchRecord {
  [[nodiscard]] bool has_control_record() const {
    return volume_record_number != 0 || control.kind != ControlKind::kNone;
  }

  Lsn lsn;
  Lsn next_lsn;       // Equal to `lsn` if all writes were rejected, so there is nothing to log.
  Lsn durable_lsn;    // LogPositions::durable_lsn when the batch was formed.
  Lsn committed_lsn;  // Known to be committed at that time.
  BatchOrigin origin;
  std::uint32_t previous_checksum;
  std::uint32_t header_checksum;
  std::uint32_t write_count;
  // If not 0, the batch has no writes and logs VolumeOperationState::record.
  std::uint64_t volume_record_number;
  std::array<BatchedWrite, kMaxBatchWriteCount> writes;
  ControlRecord control;  // A group record, or another member's volume record.
};

// The ordered writes of the batch that is still being filled.
struct alignas(8) OpenBatch {
  std::uint16_t number;  // The low bits.
  std::uint16_t write_count;
  std::uint32_t block_count;
};

struct ExcludedRange {
  Lsn first_lsn;
  Lsn end_lsn;
};

// See wal/excluded_ranges.h. The unused elements are zeros, and come last.
using ExcludedRangeArray = std::array<ExcludedRange, 8>;

// How far batches have advanced, from the first stage to the last. Only the wal_writer writes
// these, and none decreases.
struct alignas(64) LogPositions {
  Atomic<Lsn, Owner::kWalWriter>
      ordered_lsn;  // Versions are assigned, also to batches that were abandoned.
  Atomic<Lsn, Owner::kWalWriter> durable_lsn;  // In the local log.
  Atomic<Lsn, Owner::kWalWriter> visible_lsn;  // In the page table.
  Atomic<Lsn, Owner::kWalWriter>
      published_lsn;  // Committed: clients and checkpoints may rely on it.
};

// Recovery initializes this. Invariant: tail_lsn <= published_lsn, both at batch boundaries.
struct LogState : LogPositions {
  // A kill can leave `open_batch` set for a batch that is already recorded.
  [[nodiscard]] bool has_open_batch() const {
    const OpenBatch batch = open_batch.load();
    return batch.write_count != 0 &&
           batch.number == static_cast<std::uint16_t>(recorded_batch_count.load());
  }

  [[nodiscard]] bool has_uncommitted_tail() const {
    return detached_lsn.load() > published_lsn.load();
  }
  // Returns the LSN at which the batches that have a BatchRecord begin.
  [[nodiscard]] Lsn get_window_lsn() const {
    return std::max(detached_lsn.load(), published_lsn.load());
  }

  // Written by the checkpointer. Every page version below it is in its volume file or in a
  // sorted run, and the manifest says so.
  alignas(64) Atomic<Lsn, Owner::kCheckpointer> tail_lsn;
  // The wal_writer raises this when it needs log space.
  Atomic<Lsn, Owner::kWalWriter> requested_tail_lsn;
  // Any process raises the first. The checkpointer raises the second once each page that was
  // written below it has that version, or a later one, in its volume file.
  Atomic<Lsn> requested_checkpoint_lsn;
  Atomic<Lsn, Owner::kCheckpointer> checkpointed_lsn;
  // The errno value of the last checkpoint round; 0 if it succeeded.
  Atomic<std::int32_t, Owner::kCheckpointer> checkpoint_errno;
  // Not 0 while the wal_writer rejects all writes because it cannot write the log.
  Atomic<std::int32_t, Owner::kWalWriter> write_errno;
  FileStatus files;

  alignas(64) Atomic<std::uint64_t, Owner::kCheckpointer> checkpointed_page_count;
  Atomic<std::uint64_t, Owner::kCheckpointer> failed_checkpoint_count;
  // Pages per second in the last forced checkpoint round; 0 before the first.
  Atomic<std::uint64_t, Owner::kCheckpointer> forced_checkpoint_rate;
  // Hint: moves from `tail_lsn` by up to a round's length, with the work that the round needs.
  Atomic<Lsn, Owner::kCheckpointer> checkpoint_progress_lsn;

  // Hints: pages submitted and not completed, and those of WriteClass::kBulk among them. The
  // wal_writer corrects them when it is idle, and while writes wait.
  alignas(64) Atomic<std::int64_t> unpublished_page_count;
  Atomic<std::int64_t> unpublished_bulk_page_count;
  // By WriteClass. Set by the wal_writer while the remaining budget belongs to earlier writes.
  std::array<Atomic<bool, Owner::kWalWriter>, kWriteClassCount> requires_grant;
  // Set while an admitted write repeatedly finds too few frames.
  Atomic<bool, Owner::kWalWriter> has_starved_write;

  // The wal_writer writes the rest.
  // No write to the log below this LSN is in flight, except in `excluded_ranges`.
  alignas(64) Atomic<Lsn, Owner::kWalWriter> oldest_in_flight_lsn;
  PublishedValue<ExcludedRangeArray, Owner::kWalWriter> excluded_ranges;
  Atomic<std::uint64_t, Owner::kWalWriter> written_page_count;
  Atomic<std::uint64_t, Owner::kWalWriter> written_bytes;  // Batches and their commit records.
  Atomic<std::uint64_t, Owner::kWalWriter> reissued_batch_count;
  // Log blocks written per second, averaged over about one second.
  Atomic<std::uint64_t, Owner::kWalWriter> block_rate;
  // Of the last batch that published_batch_count includes and that was not abandoned.
  OwnedValue<std::uint32_t, Owner::kWalWriter> published_header_checksum;
  OwnedValue<BatchOrigin, Owner::kWalWriter> published_origin;  // Of the same batch.
  Atomic<CommitCycle, Owner::kWalWriter> commit_cycle;
  WitnessState witness;
  Lsn recovered_lsn;  // Of this start's first batch.
  // No write gets a lower version, because a client may have seen that one before a crash.
  Atomic<Lsn> min_version_lsn;
  // If above `published_lsn`, the end of the uncommitted tail; see MemberState.
  Atomic<Lsn, Owner::kWalWriter> detached_lsn;
  // Valid if has_open_batch().
  Atomic<OpenBatch, Owner::kWalWriter> open_batch;
  // Batch n is in batches[n % size], and is complete before recorded_batch_count exceeds n. It is
  // published only once durable_batch_count exceeds n, or abandoned while write_errno is set.
  Atomic<std::uint64_t, Owner::kWalWriter> recorded_batch_count;
  Atomic<std::uint64_t, Owner::kWalWriter> durable_batch_count;
  Atomic<std::uint64_t, Owner::kWalWriter> published_batch_count;
  OwnedValue<std::array<BatchRecord, kMaxUnpublishedBatchCount>, Owner::kWalWriter> batches;
};

}  // namespace pagepool
