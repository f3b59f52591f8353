#pragma once

#include <array>
#include <cstdint>

#include "base/fixed_string.h"
#include "base/page_key.h"
#include "base/result.h"
#include "base/volume_record.h"
#include "layout/page_table_node.h"
#include "platform/atomic.h"

namespace pagepool {

using VolumeName = FixedString<kMaxVolumeNameLength>;

struct alignas(8) VolumeStatus {
  bool operator==(const VolumeStatus&) const = default;

  VolumeId id;  // 0 if no volume has this index.
  std::uint32_t page_count;
};

struct alignas(8) ChecksumBlockRange {
  std::uint32_t first_index;
  std::uint32_t end_index;  // 0 if the range is empty.
};

// One element of the volume table. Recovery and then the wal_writer write it. The checkpointer
// changes `roots` too, and writes the fields from `first_location_leaf` on.
struct alignas(64) VolumeSlot {
  // The caller still holds the lock of the checksum file, which it has synced with that version.
  void publish_file_version(VolumeId volume_id, std::uint64_t version) {
    if (status.load().id == volume_id) file_version.store(version);
  }

  Atomic<VolumeStatus, Owner::kWalWriter> status;
  std::array<Atomic<NodeIndex>, kRootsPerVolume> roots;
  // Only the pages below this can have a version in a leaf that is not loaded yet. It starts as the
  // size in the stored map, and each truncation lowers it before it clears any entry.
  Atomic<std::uint32_t, Owner::kCheckpointer> stored_page_count;
  // The leaves of that first size, and where they begin in SharedState::leaf_states. Constant.
  std::uint32_t stored_leaf_count;
  std::uint64_t first_leaf_state_index;
  // names[name_version % 2] is current. The writer fills the other one and then increments this.
  Atomic<std::uint32_t, Owner::kWalWriter> name_version;
  std::array<VolumeName, 2> names;
  // Of the last VolumeRecord with this index.
  Atomic<VolumeId, Owner::kWalWriter> last_id;
  Atomic<std::uint32_t, Owner::kWalWriter> sequence;
  // Increases before each creation's store to `status`. A member's copy can create an id again.
  Atomic<std::uint32_t, Owner::kWalWriter> creation_count;
  // Truncation n left truncated_sizes[n % size] pages. It is counted after its store to `status`.
  Atomic<std::uint64_t, Owner::kWalWriter> truncation_count;
  std::array<Atomic<std::uint32_t, Owner::kWalWriter>, 8> truncated_sizes;
  // The links of pool/location_table.h, which belong to the index and not to one volume.
  Atomic<NodeIndex> first_location_leaf;
  std::array<Atomic<NodeIndex>, kRootsPerVolume> location_roots;
  // The catalog has the applied records of this index below this LSN, or all of them if it is 0.
  Atomic<Lsn, Owner::kCheckpointer> unstored_lsn;
  // The blocks that the other records have added to the checksum file, or in which they added
  // pages.
  Atomic<ChecksumBlockRange, Owner::kCheckpointer> unstored_blocks;
  // See storage/file_version.h. It is at least the manifest's, and rises after the file is synced.
  Atomic<std::uint64_t> file_version;
};

// Hashes of VolumeSlot::names, kept in their own array so that a search by name is one dense scan.
using VolumeNameHashes = std::array<Atomic<std::uint32_t, Owner::kWalWriter>, 2>;

// Hints: 1 plus the index of each volume whose name hashes to this bucket, as far as they fit.
using VolumeNameBucket = std::array<Atomic<std::uint32_t>, 8>;

enum class VolumeOperation : std::uint8_t {
  kCreate,
  kResize,
  kRename,
  kDelete,
  kReplicate,
  kPreallocate,  // Allocates the space that a kReplicate with the same fields needs; logs nothing.
};

// A control request for ServiceId::kCheckpointer. The reply's value is the volume's id.
struct VolumeRequest {
  VolumeOperation operation;
  VolumeId volume_id;        // For all but kCreate, unless `current_name` is set.
  std::uint64_t page_count;  // For kCreate and kResize.
  VolumeName name;           // For kCreate and kRename.
  VolumeName current_name;   // Selects the volume that has this name when the operation starts.
  // For kReplicate, which logs exactly the record that the request describes.
  VolumeState state;
  std::uint32_t sequence;
  bool is_minimum;           // For kResize: a volume with more pages keeps them.
  std::uint64_t lock_epoch;  // As in WriteDeferral.
};

// The volume operation in progress. A replacement checkpointer continues it.
struct VolumeOperationState {
  [[nodiscard]] bool is_creation() const { return record.is_live() && !was_live; }
  [[nodiscard]] bool needs_space() const {
    return is_creation() || record.page_count > record.old_page_count;
  }

  // Stored after the next six fields, and cleared after the reply.
  Atomic<bool, Owner::kCheckpointer> is_active;
  OwnedValue<std::uint32_t, Owner::kCheckpointer> channel_index;
  OwnedValue<std::uint64_t, Owner::kCheckpointer> request_position;
  OwnedValue<VolumeOperation, Owner::kCheckpointer> kind;
  OwnedValue<bool, Owner::kCheckpointer> was_live;  // Whether a volume had the index of `record`.
  VolumeRecord record;
  OwnedValue<std::uint64_t, Owner::kCheckpointer> record_number;  // From 1.
  // The checkpointer stores record_number here to have `record` logged.
  Atomic<std::uint64_t, Owner::kCheckpointer> submitted_number;
  // The wal_writer stores it here after `log_result`, which is kOk, kIo or kOutcomeUnknown.
  Atomic<std::uint64_t, Owner::kWalWriter> completed_number;
  // The last record that a deposed primary has published without knowing it to be committed.
  Atomic<std::uint64_t, Owner::kWalWriter> uncommitted_number;
  ErrorCode log_result;
  std::int32_t log_errno;  // LogState::write_errno at that time.
  // The wal_writer stores the LSN of the durable record before it changes the volume table. The
  // checkpointer stores 0 once the page table and VolumeSlot::unstored_lsn reflect the record.
  Atomic<Lsn> unapplied_lsn;
  // The end of the last record that the wal_writer has begun to publish, or 0.
  Atomic<Lsn, Owner::kWalWriter> record_end_lsn;
  // Increases after each rename is published, and before its reply. A name that was resolved before
  // an increase may since belong to another volume.
  Atomic<std::uint32_t, Owner::kCheckpointer> rename_count;
  // The volume whose files may have the space of a kPreallocate that no record uses yet, or 0.
  Atomic<VolumeId, Owner::kCheckpointer> preallocated_volume_id;
};

}  // namespace pagepool
