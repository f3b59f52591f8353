#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/page_key.h"
#include "platform/atomic.h"
#include "platform/shared_memory.h"

// The locks that attached processes hold on volumes. The table has a segment of its own, which its
// users keep in existence, so it outlasts every stop, crash and upgrade of the server. Libraries of
// all releases share it: its layout and the protocol of OwnerRecord must not change.

namespace pagepool {

using LockMask = std::uint32_t;  // Bit i stands for lock i of a volume.

// Names a process until it exits or calls exec. See process_token.h. All zeros name no process.
struct alignas(8) ProcessToken {
  bool operator==(const ProcessToken&) const = default;

  std::int32_t segment_id;
  std::uint32_t pid : 31;
  // In LockRecord::holder: that process is erasing the record, whose other fields are void.
  std::uint32_t is_erasing : 1;
};

struct alignas(8) ExclusiveLocks {
  VolumeId volume_id;  // Of all locks of the record.
  LockMask mask;
};

// One owner's entry. Only `holder` writes it, and the element of LockTable::exclusive_locks with
// the same index. Both are zero while `holder` is.
struct alignas(64) LockRecord {
  Atomic<ProcessToken> holder;
  Atomic<LockMask> shared_mask;
  Atomic<SegmentIdentity>
      memory;  // The segment that the volume's owners share, if it has mapped it.
};

// The state of all volumes whose ids have the same hash. Their records follow the bucket's first
// one, mixed with those of other buckets. Every count only increases.
struct alignas(64) LockBucket {
  Atomic<std::uint32_t> record_count;  // An upper bound of that distance.
  Atomic<std::uint32_t> open_count;
  Atomic<std::uint32_t> wake_sequence;  // A futex, which is odd while somebody may sleep on it.
  // Incremented before a release that may leave writes in flight. The second is the value that the
  // first had before the last complete write fence.
  Atomic<std::uint64_t> unfenced_release_count;
  Atomic<std::uint64_t> fenced_release_count;
  // Incremented after each exclusive request for that lock. While it is unchanged, a shared request
  // need not search the records again.
  alignas(64) std::array<Atomic<std::uint64_t>, 32> exclusive_request_counts;
};

// Tells the table of a data directory from those of all others, its copies included.
struct LockTableKey {
  bool operator==(const LockTableKey&) const = default;

  std::array<char, 16> magic = {"pagepool lock 1"};
  std::array<std::uint8_t, 16> instance_id{};
  std::uint64_t directory_device_number = 0;
  std::uint64_t directory_inode_number = 0;
  std::int64_t directory_creation_time_ns = 0;
  std::uint64_t pid_namespace_id = 0;  // In which ProcessToken::pid is valid.
};

struct LockTable {
  static constexpr std::uint32_t kBucketCount = 1024;
  static constexpr std::uint32_t kRecordCount = 128 * kBucketCount;

  LockTableKey key;  // Written before the server names the segment to any process.
  std::array<LockBucket, kBucketCount> buckets;
  // Apart from the records, so that a search reads 8 bytes per owner, which readers rarely change.
  std::array<Atomic<ExclusiveLocks>, kRecordCount> exclusive_locks;
  std::array<LockRecord, kRecordCount> records;
  // Of the last start that has created or adopted the table, or 0 once a start has passed it over.
  // Only supervisors write it.
  alignas(64) Atomic<std::uint64_t> start_epoch;
};

static_assert(offsetof(LockTable, buckets) == 64 && sizeof(LockBucket) == 320 &&
                  sizeof(LockRecord) == 64 && sizeof(LockTable) == 9'764'992,
              "the libraries of other releases use the same table");

}  // namespace pagepool
