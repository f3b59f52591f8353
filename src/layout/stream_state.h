#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/page_key.h"
#include "layout/channel.h"
#include "layout/single_writer.h"
#include "platform/atomic.h"

namespace pagepool {

// In a group, the first channels belong to the replicator. Each write of the first is a whole batch
// of another member's log, and has that batch's LSN as its tag. The second is like a client's.
inline constexpr ChannelIndex kStreamChannelIndex = 0;
inline constexpr ChannelIndex kRepairChannelIndex = 1;
inline constexpr std::uint32_t kReplicatorChannelCount = 2;

enum class LogSource : std::uint32_t {
  kStream,  // The batches come from kStreamChannelIndex, and are published once they are durable.
  kPausedClients,  // As kClients, but new writes fail.
  kClients,        // A batch is published only once the replicator has released it.
};

struct alignas(8) LogMode {
  bool operator==(const LogMode&) const = default;

  std::uint32_t sequence;  // Increases with each change to or from LogSource::kStream.
  LogSource source;
};

// The size to which a primary is about to create or extend a volume. It is also a peer message.
struct PreallocationRequest {
  std::uint64_t number = 0;  // Unique within the primary's start. 0 withdraws the last request.
  VolumeId volume_id = 0;
  std::uint32_t page_count = 0;
};

struct PreallocationResult {
  std::uint64_t number = 0;
  ErrorCode code = ErrorCode::kOk;  // kOk once enough standbys for --min-copies have the space.
  FixedString<1023> text;
};

// How the replicator of a group's member directs the wal_writer and the checkpointer. The
// replicator writes a field unless its comment names another process.
struct alignas(64) StreamState {
  // In a group, both are valid only after GroupState::serving_term was loaded as nonzero.
  [[nodiscard]] std::uint64_t load_lock_epoch() const {
    return std::max(kStandaloneLockEpoch, stored_lock_epoch.load());
  }
  [[nodiscard]] bool has_lock_epoch(std::uint64_t lock_epoch) const {
    return lock_epoch == kAnyLockEpoch || lock_epoch >= load_lock_epoch();
  }

  [[nodiscard]] bool has_abandoned_batches(LogMode current) const {
    return current.source != LogSource::kStream && abandoned_sequence.load() == current.sequence;
  }

  // It leaves LogSource::kStream only while the wal_writer has applied that and has no batch.
  Atomic<LogMode> mode;
  // The wal_writer stores each mode here before it follows it.
  Atomic<LogMode> applied_mode;
  // The wal_writer stores the mode's sequence before it abandons batches, which other members may
  // have. For the rest of that sequence it behaves as in LogSource::kStream.
  Atomic<std::uint32_t> abandoned_sequence;
  // The batches below this number are committed, and the replicator no longer reads their frames.
  // The wal_writer initializes it when it leaves LogSource::kStream.
  Atomic<std::uint64_t> released_batch_count;
  // The wal_writer stores its batch count here before each `applied_mode`.
  Atomic<std::uint64_t> client_batch_count;
  // Unless the source is LogSource::kStream, the wal_writer logs empty batches up to this LSN.
  Atomic<Lsn> skip_lsn;
  // By position in kStreamChannelIndex: where the next batch starts.
  std::array<Lsn, kChannelWriteCapacity> next_lsns;
  std::array<BatchOrigin, kChannelWriteCapacity> origins;  // Likewise, of the batch itself.
  BatchOrigin volume_origin;  // Of the batch of a replicated volume record.

  // For a successor. The term in which `mode` last left LogSource::kStream, and the last one in
  // which DataPath::is_synchronized() was true.
  Atomic<std::uint64_t> primary_term;
  Atomic<std::uint64_t> synchronized_term;
  // As in the file `lock_epoch`. The supervisor initializes it, and it rises only between this
  // member's terms.
  alignas(64) Atomic<std::uint64_t> stored_lock_epoch;
  Atomic<std::uint64_t> rollback_epoch;  // Likewise; see read_rollback_epoch().

  // Once everything is checkpointed, the checkpointer moves the log's tail here, beyond its head.
  // The wal_writer then moves all LogPositions there too.
  alignas(64) Atomic<Lsn> restart_lsn;
  // Stored before it: the log's previous end if no page changes in between, and otherwise 0.
  Atomic<Lsn> restart_origin_lsn;
  // Checkpoints must close the files of this volume, unless it is 0.
  Atomic<VolumeId> excluded_volume_id;
  // The wal_writer adds the page table nodes of that many keys, and then stores 0.
  Atomic<std::uint32_t> leaf_key_count;
  std::array<Atomic<PageKey>, 64> leaf_keys;

  // How much of the log a member had when it left a group of in-sync members, or 0 if unknown.
  // ChangedPages then needs no earlier change.
  Atomic<Lsn> departure_lsn;

  // On a primary. The checkpointer stores the request, and logs its record only after the result.
  PublishedValue<PreallocationRequest> preallocation_request;
  PublishedValue<PreallocationResult> preallocation_result;
  // On a standby. Otherwise the checkpointer frees the space of VolumeOperation::kPreallocate.
  Atomic<bool> needs_preallocation;

  // Hints: pages that failed their checksum, by PageKeyHash. Any reader stores one.
  std::array<Atomic<PageKey>, 16> damaged_keys;
};

}  // namespace pagepool
