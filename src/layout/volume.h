#pragma once

#include <array>
#include <cstdint>

#include "base/fixed_string.h"
#include "base/page_key.h"
#include "layout/page_table_node.h"
#include "platform/atomic.h"

namespace pagepool {

using VolumeName = FixedString<kMaxVolumeNameLength>;

struct alignas(8) VolumeStatus {
  bool operator==(const VolumeStatus&) const = default;

  VolumeId id;  // 0 if no volume has this index.
  std::uint32_t page_count;
};

// One element of the volume table. Recovery and then the checkpointer write it. The wal_writer also
// adds to `roots`.
struct alignas(64) VolumeSlot {
  Atomic<VolumeStatus> status;
  std::array<Atomic<NodeIndex>, kRootsPerVolume> roots;
  // names[name_version % 2] is current. The writer fills the other one and then increments this.
  Atomic<std::uint32_t> name_version;
  std::array<VolumeName, 2> names;
};

// Hashes of VolumeSlot::names, kept in their own array so that a search by name is one dense scan.
using VolumeNameHashes = std::array<Atomic<std::uint32_t>, 2>;

// Hints: 1 plus the index of each volume whose name hashes to this bucket, as far as they fit.
using VolumeNameBucket = std::array<Atomic<std::uint32_t>, 8>;

enum class VolumeOperation : std::uint8_t { kCreate, kResize, kRename, kDelete };

// A control request for ServiceId::kCheckpointer. The reply's value is the volume's id.
struct VolumeRequest {
  VolumeOperation operation;
  VolumeId volume_id;        // For all but kCreate, unless `current_name` is set.
  std::uint64_t page_count;  // For kCreate and kResize.
  VolumeName name;           // For kCreate and kRename.
  VolumeName current_name;   // Selects the volume that has this name when the operation starts.
};

// The volume operation in progress. A replacement checkpointer repeats it from the start.
struct VolumeOperationState {
  // Stored after the other fields, and cleared after the reply.
  Atomic<bool> is_active;
  std::uint32_t channel_index;
  std::uint64_t request_position;
  VolumeRequest request;  // With the assigned id, and the resulting size and name.
  std::uint32_t old_page_count;
  // Increases after each rename is published, and before its reply. A name that was resolved before
  // an increase may since belong to another volume.
  Atomic<std::uint32_t> rename_count;
};

}  // namespace pagepool
