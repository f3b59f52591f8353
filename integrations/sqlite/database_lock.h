#pragma once

#include <sqlite3ext.h>

#include <cstdint>

#include "sqlite/connection_locks.h"

namespace pagepool::sqlite {

// SQLite's five lock levels for one connection, on four locks of the database's volume.
//
// SQLite's busy handler only sleeps and tries again, so consecutive commits would starve readers.
// A reader therefore waits briefly for a commit to end, and the next commit lets it go first.
class DatabaseLock {
 public:
  // `locks` outlives the object.
  explicit DatabaseLock(ConnectionLocks& locks) : locks_(locks) {}

  // Returns false if another connection prevents it. The level may then be SQLITE_LOCK_PENDING.
  // In WAL mode, a connection keeps its SHARED lock until it closes, so a wait would be useless.
  [[nodiscard]] bool raise_level(int level, bool is_wal_mode);
  void lower_level(int level);
  [[nodiscard]] int get_level() const { return level_; }
  // True in a child of fork() while the level is the parent's. Only lower_level() is valid then.
  [[nodiscard]] bool is_inherited() const {
    return level_ != SQLITE_LOCK_NONE && !locks_.is_open();
  }

  // Whether any connection is in a write transaction. Rolling back a hot journal is not one: to
  // the other connections that journal must still look hot.
  [[nodiscard]] bool is_reserved();

 private:
  // Returns false if another connection still has that lock after `timeout`.
  bool wait_until_unlocked(std::uint32_t lock_mask, Clock::duration timeout);
  [[nodiscard]] bool try_shared_lock();
  [[nodiscard]] bool acquire_shared_lock();

  ConnectionLocks& locks_;
  bool has_met_writer_ = false;  // The last try_shared_lock() failed.
  int level_ = SQLITE_LOCK_NONE;
  Clock::time_point next_wait_time_;
};

}  // namespace pagepool::sqlite
