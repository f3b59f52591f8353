#pragma once

#include <sqlite3ext.h>

#include <array>
#include <cstdint>
#include <tuple>

#include "platform/atomic.h"
#include "sqlite/lock_descriptor.h"

namespace pagepool::sqlite {

// The locks of xShmLock, as SQLite's "WAL-mode File Format" numbers them. Those below the read
// locks are for writing, checkpointing and recovery.
inline constexpr int kWalWriteLockIndex = 0;
inline constexpr int kWalCheckpointLockIndex = 1;
inline constexpr int kFirstWalReadLockIndex = 3;

// The locks of one WAL index, in shared memory. All-zero bytes represent no connection.
struct WalLockTable {
  // A connection id above SQLITE_SHM_NLOCK bits, one for each shared lock that it holds; or 0.
  struct alignas(64) Connection : Atomic<std::uint64_t> {};

  Atomic<std::uint64_t> last_connection_id;  // Ids are never reused.
  Atomic<std::uint32_t> used_connection_count;
  Atomic<std::uint32_t> late_release_count;  // Of write locks that were already removed.
  // The connection that holds or requests each exclusive lock, or 0. It stores this and then loads
  // `connections`; a shared request does the reverse. At least one observes the other.
  alignas(64) std::array<Atomic<std::uint64_t>, SQLITE_SHM_NLOCK> exclusive_owner_ids;
  std::array<Connection, 65536> connections;
};

// One connection's side of xShmLock. A request without a conflict makes no system call. Each
// connection keeps a byte of the volume file locked, so a conflict with a dead one removes its
// locks.
class WalLocks {
 public:
  // The references outlive the object.
  WalLocks(WalLockTable& table, LockDescriptor& descriptor);
  WalLocks(const WalLocks&) = delete;
  WalLocks& operator=(const WalLocks&) = delete;
  ~WalLocks();

  // Takes the arguments of xShmLock. Returns false, with none of the locks, after a conflict.
  [[nodiscard]] bool change_locks(int first_index, int lock_count, int flags);
  [[nodiscard]] bool has_live_exclusive_owner(int index);

  // A connection that has lost its file locks counts as dead, but its rollback still erases the
  // current writer's entries of the index. Call the first after taking and before releasing the
  // write lock. The second throws if another connection has since released it too.
  void record_write_lock(int index);
  void require_sole_writer() const;

 private:
  [[nodiscard]] bool is_alive(std::uint64_t connection_id);
  // Frees `connection` if `observed`, a value of it, names a dead connection. Returns true then.
  bool remove_if_dead(WalLockTable::Connection& connection, std::uint64_t observed);
  [[nodiscard]] bool acquire_shared_lock(int index);
  [[nodiscard]] bool acquire_exclusive_lock(int index);
  void release_lock(int index);
  [[nodiscard]] bool permits_writes() const;

  WalLockTable& table_;
  LockDescriptor& descriptor_;
  std::uint64_t id_;
  std::uint32_t late_release_count_ = 0;
  WalLockTable::Connection* connection_ = nullptr;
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
