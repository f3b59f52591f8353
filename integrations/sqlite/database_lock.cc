#include "sqlite/database_lock.h"

namespace pagepool::sqlite {
namespace {

constexpr Duration kPollingInterval = std::chrono::microseconds(50);
constexpr Duration kMaxReaderWait = std::chrono::milliseconds(20);
constexpr Duration kMaxWriterWait = std::chrono::milliseconds(1);
// The busy timeout does not count these waits, so a reader behind a long transaction omits most.
constexpr Duration kWaitBackoff = 10 * kMaxReaderWait;

}  // namespace

bool DatabaseLock::wait_until_unlocked(LockByte byte, Duration timeout) {
  for (const TimePoint deadline = get_time() + timeout; descriptor_.find_other_lock(byte);) {
    if (get_time() >= deadline) return false;
    sleep_for(kPollingInterval);
  }
  return true;
}

bool DatabaseLock::acquire_shared_lock() {
  if (descriptor_.try_lock_byte(kSharedByte, kPendingByte)) return true;
  if (get_time() < next_wait_time_) return false;
  descriptor_.lock_bytes(kWaitingByte);
  const bool has_commit_ended = wait_until_unlocked(kPendingByte, kMaxReaderWait);
  const bool is_locked = has_commit_ended && descriptor_.try_lock_byte(kSharedByte, kPendingByte);
  if (is_locked) {
    descriptor_.unlock_bytes(kWaitingByte);
  } else {
    descriptor_.unlock_all_bytes();
  }
  if (!has_commit_ended) next_wait_time_ = get_time() + kWaitBackoff;
  return is_locked;
}

bool DatabaseLock::raise_level(int level, bool is_wal_mode) {
  if (level <= level_) return true;
  const Duration writer_timeout = is_wal_mode ? Duration::zero() : kMaxWriterWait;
  if (level == SQLITE_LOCK_SHARED && !acquire_shared_lock()) return false;
  if (level == SQLITE_LOCK_RESERVED && !descriptor_.try_lock_byte(kReservedByte, kReservedByte))
    return false;
  if (level >= SQLITE_LOCK_PENDING && level_ < SQLITE_LOCK_PENDING) {
    wait_until_unlocked(kWaitingByte, writer_timeout);
    if (!descriptor_.try_lock_byte(kPendingByte, kPendingByte)) return false;
    level_ = SQLITE_LOCK_PENDING;
  }
  if (level == SQLITE_LOCK_EXCLUSIVE && !wait_until_unlocked(kSharedByte, writer_timeout))
    return false;
  if (level >= SQLITE_LOCK_RESERVED) descriptor_.retain_locks(LockDescriptor::kDatabase);
  level_ = level;
  return true;
}

void DatabaseLock::lower_level(int level) {
  if (level >= level_) return;
  if (!is_inherited()) {
    if (level == SQLITE_LOCK_NONE) {
      descriptor_.unlock_all_bytes();
    } else {
      descriptor_.unlock_bytes(kReservedByte, kEndByte - kReservedByte);
    }
    descriptor_.end_retention(LockDescriptor::kDatabase);
  }
  level_ = level;
}

bool DatabaseLock::is_reserved() {
  return level_ >= SQLITE_LOCK_RESERVED || descriptor_.find_other_lock(kReservedByte);
}

}  // namespace pagepool::sqlite
