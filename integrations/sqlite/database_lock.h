#pragma once

#include <sqlite3ext.h>

#include <cstdint>

#include "platform/clock.h"
#include "platform/file_descriptor.h"
#include "sqlite/thread_handle.h"

namespace pagepool::sqlite {

// SQLite's five lock levels for one connection, as open file description locks on four bytes of
// the instance's lock inode. The kernel releases them when the process dies, and a server restart
// does not affect them. A child of fork() starts without the lock.
//
// The descriptor is read-only and so permits only read locks. A process sets its own lock and then
// tests for those of others, so that of two contenders at least one sees the other.
//
// SQLite's busy handler only sleeps and tries again, so consecutive commits would starve readers.
// A reader therefore waits briefly for a commit to end, and the next commit lets it go first.
class DatabaseLock {
 public:
  DatabaseLock(ThreadHandle handle, std::uint32_t volume_id);
  DatabaseLock(const DatabaseLock&) = delete;
  DatabaseLock& operator=(const DatabaseLock&) = delete;
  ~DatabaseLock();

  // Returns false if another connection prevents it. The level may then be SQLITE_LOCK_PENDING.
  [[nodiscard]] bool raise_level(int level);
  void lower_level(int level);
  [[nodiscard]] int get_level() const { return level_; }

  // Whether any connection is in a write transaction. Rolling back a hot journal is not one: to
  // the other connections that journal must still look hot.
  [[nodiscard]] bool is_reserved();

  // Call it once, before any lock exists.
  static void install_fork_handlers();

 private:
  enum LockByte : std::uint8_t {
    kSharedByte,
    kReservedByte,
    kPendingByte,
    kWaitingByte,
    kLockByteCount
  };

  // Calls fcntl(2) for `byte_count` bytes and returns the resulting lock type.
  short control_lock(int command, short type, LockByte first_byte, int byte_count = 1);
  [[nodiscard]] bool is_locked_by_others(LockByte byte);
  // Locks `byte` unless another connection has locked `conflicting_byte`.
  [[nodiscard]] bool try_lock_byte(LockByte byte, LockByte conflicting_byte);
  // Returns false if another connection still has `byte` locked after `timeout`.
  bool wait_until_unlocked(LockByte byte, Duration timeout);
  [[nodiscard]] bool acquire_shared_lock();

  ThreadHandle handle_;
  std::uint32_t volume_id_;
  FileDescriptor descriptor_;  // Opened on first use.
  int level_ = SQLITE_LOCK_NONE;
  bool has_conflict_ = false;  // The last attempt failed.
  TimePoint next_wait_time_;
};

}  // namespace pagepool::sqlite
