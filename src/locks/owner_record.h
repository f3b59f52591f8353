#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/units.h"
#include "locks/lock_table.h"

namespace pagepool {

enum class LockMode : std::uint8_t { kShared, kExclusive };

// One record of a LockTable, with which a process holds locks of one volume.
//
// A request sets its bits in the owner's own record and then searches the other records, so of two
// contenders at least one sees the other. No step waits, and a kill leaves nothing to repair:
// whoever conflicts with the record of a dead process erases it. Without a conflict, no method
// makes a system call. The destructor does nothing, because a child of fork() has a copy.
class OwnerRecord {
 public:
  // Returns nothing if live processes use all records. `table` outlives the result.
  static std::optional<OwnerRecord> open(LockTable& table, ProcessToken process,
                                         VolumeId volume_id);
  // Releases the locks, without a fence, and frees the record. No other call may follow.
  void close();

  // Takes all of the locks or changes nothing. A lock that the owner has in the other mode changes
  // its mode; call require_fence() first if that is a downgrade.
  [[nodiscard]] bool try_acquire(LockMask mask, LockMode mode);
  // Sets the owner's locks to a subset, or to what get_masks() returned before try_acquire().
  struct Masks {
    LockMask shared = 0;
    LockMask exclusive = 0;
  };
  void reduce_locks(Masks masks);
  [[nodiscard]] Masks get_masks() const { return masks_; }

  // Whether a live owner other than this one has one of the locks in a mode that excludes `mode`.
  // A request that has not returned yet may count.
  [[nodiscard]] bool has_conflict(LockMask mask, LockMode mode);
  // Sleeps for at most `timeout` while that holds. It may return early, and misses a death.
  void wait_for_release(LockMask mask, LockMode mode, Duration timeout);

  // Call it before a release, if writes under those locks may still be in flight.
  void require_fence() { bucket_->unfenced_release_count.fetch_add(1); }
  // Call it after an acquisition. If it returns a value, wait for all submitted writes and pass
  // that value to finish_fence().
  [[nodiscard]] std::optional<std::uint64_t> begin_fence() const;
  void finish_fence(std::uint64_t release_count) {
    bucket_->fenced_release_count.store_maximum(release_count);
  }

  // Returns what another live owner of the volume has passed to set_memory(), or zeros.
  [[nodiscard]] SegmentIdentity find_memory();
  void set_memory(SegmentIdentity memory) { table_->records[index_].memory.store(memory); }

 private:
  OwnerRecord(LockTable& table, ProcessToken process, VolumeId volume_id);

  [[nodiscard]] std::uint32_t get_record_index(std::uint32_t distance) const;
  [[nodiscard]] bool claim_record(bool checks_liveness);
  // Returns false if the record is void, and erases it if its process is dead.
  bool is_record_live(std::uint32_t index);
  // Returns the index of another live record of the volume with `matches(index, exclusive_mask)`.
  template <typename Predicate>
  std::optional<std::uint32_t> find_record(Predicate matches);
  void store_masks(Masks masks);
  void publish_request(LockMask mask, LockMode mode);
  [[nodiscard]] bool search_for_conflict(LockMask mask, LockMode mode);

  LockTable* table_;
  LockBucket* bucket_;
  ProcessToken process_;
  VolumeId volume_id_;
  std::uint32_t index_ = LockTable::kRecordCount;
  Masks masks_;
  bool has_failed_ = false;  // The last try_acquire() did.
  // 1 plus LockBucket::exclusive_request_counts before the last search that found no conflict.
  std::array<std::uint64_t, 32> searched_request_counts_{};
};

// Returns the id of a volume on which a live process has a lock. It changes nothing.
[[nodiscard]] std::optional<VolumeId> find_locked_volume(const LockTable& table);

}  // namespace pagepool
