#pragma once

#include <sqlite3ext.h>

#include <cstdint>

#include "platform/clock.h"
#include "sqlite/lock_descriptor.h"

namespace pagepool::sqlite {

// SQLite's five lock levels for one connection, on four bytes of the database's volume file.
//
// SQLite's busy handler only sleeps and tries again, so consecutive commits would starve readers.
// A reader therefore waits briefly for a commit to end, and the next commit lets it go first.
class DatabaseLock {
 public:
  // `descriptor` outlives the object. Lowering the level to NONE releases all of its locks.
  explicit DatabaseLock(LockDescriptor& descriptor) : descriptor_(descriptor) {}

  // Returns false if another connection prevents it. The level may then be SQLITE_LOCK_PENDING.
  // In WAL mode, a connection keeps its SHARED lock until it closes, so a wait would be useless.
  [[nodiscard]] bool raise_level(int level, bool is_wal_mode);
  void lower_level(int level);
  [[nodiscard]] int get_level() const { return level_; }
  // True in a child of fork() while the level is the parent's. Only lower_level() is valid then.
  [[nodiscard]] bool is_inherited() const {
    return level_ != SQLITE_LOCK_NONE && !descriptor_.is_open();
  }

  // Whether any connection is in a write transaction. Rolling back a hot journal is not one: to
  // the other connections that journal must still look hot.
  [[nodiscard]] bool is_reserved();

 private:
  enum LockByte : off_t {
    kSharedByte = kFirstDatabaseLockOffset,
    kReservedByte,
    kPendingByte,
    kWaitingByte,
    kEndByte
  };

  // Returns false if another connection still has `byte` locked after `timeout`.
  bool wait_until_unlocked(LockByte byte, Duration timeout);
  [[nodiscard]] bool acquire_shared_lock();

  LockDescriptor& descriptor_;
  int level_ = SQLITE_LOCK_NONE;
  TimePoint next_wait_time_;
};

}  // namespace pagepool::sqlite
