#pragma once

#include <sqlite3ext.h>

#include <cstdint>
#include <tuple>

#include "sqlite/connection_locks.h"

namespace pagepool::sqlite {

// The locks of xShmLock, as SQLite's "WAL-mode File Format" numbers them. Those below the read
// locks are for writing, checkpointing and recovery.
inline constexpr int kWalWriteLockIndex = 0;
inline constexpr int kWalCheckpointLockIndex = 1;
inline constexpr int kFirstWalReadLockIndex = 3;

// One connection's side of xShmLock.
class WalLocks {
 public:
  // `locks` outlives the object.
  explicit WalLocks(ConnectionLocks& locks) : locks_(locks) {}
  WalLocks(const WalLocks&) = delete;
  WalLocks& operator=(const WalLocks&) = delete;
  ~WalLocks() { locks_.release(held_mask_); }

  // Takes the arguments of xShmLock. Returns false, and changes nothing, after a conflict.
  [[nodiscard]] bool change_locks(int first_index, int lock_count, int flags);
  [[nodiscard]] bool has_other_writer();

 private:
  ConnectionLocks& locks_;
  std::uint32_t held_mask_ = 0;
};

// Releases locks that the caller has taken.
class WalLockGuard {
 public:
  WalLockGuard(WalLocks& locks, int first_index, int lock_count)
      : locks_(locks), first_index_(first_index), lock_count_(lock_count) {}
  WalLockGuard(const WalLockGuard&) = delete;
  WalLockGuard& operator=(const WalLockGuard&) = delete;
  ~WalLockGuard() {
    std::ignore = locks_.change_locks(first_index_, lock_count_, SQLITE_SHM_UNLOCK);
  }

  void keep_locks() { lock_count_ = 0; }

 private:
  WalLocks& locks_;
  int first_index_;
  int lock_count_;
};

}  // namespace pagepool::sqlite
