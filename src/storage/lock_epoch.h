#pragma once

#include <cstdint>

#include "base/result.h"
#include "storage/data_paths.h"

// A data directory's lock epoch rises before the directory receives anything that another member
// has written. It has a file of its own, because it must outlast the deletion of `terms`.

namespace pagepool {

// Returns a lock epoch that the directory's exceeds once it has risen in start `start_epoch` or a
// later one.
[[nodiscard]] constexpr std::uint64_t get_start_lock_epoch(std::uint64_t start_epoch) {
  return start_epoch << 32;
}

// For start `start_epoch`. Returns 0 if the lock epoch has never risen. Replaces an unreadable
// file, which ends all earlier epochs, and creates a missing one if `is_group_member`.
Result<std::uint64_t> prepare_lock_epoch(const DataPaths& paths, std::uint64_t start_epoch,
                                         bool is_group_member);

// Stores `lock_epoch` unless the file has a higher one. Blocks, and waits for the writes of a dead
// process.
Status raise_lock_epoch(const DataPaths& paths, std::uint64_t lock_epoch, bool is_rollback = false);

// Returns the last lock epoch that was raised with `is_rollback`, or 0. A copy then discarded a
// part of the log that a forced promotion had lost, so the volume ids of that part can belong to
// other volumes.
[[nodiscard]] std::uint64_t read_rollback_epoch(const DataPaths& paths);

}  // namespace pagepool
