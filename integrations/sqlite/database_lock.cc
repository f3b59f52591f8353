#include "sqlite/database_lock.h"

#include <thread>

namespace pagepool::sqlite {
namespace {

constexpr Clock::duration kPollingInterval = std::chrono::microseconds(50);
constexpr Clock::duration kMaxReaderWait = std::chrono::milliseconds(20);
constexpr Clock::duration kMaxWriterWait = std::chrono::milliseconds(1);
// The busy timeout does not count these waits, so a reader behind a long transaction omits most.
constexpr Clock::duration kWaitBackoff = 10 * kMaxReaderWait;

}  // namespace

bool DatabaseLock::wait_until_unlocked(std::uint32_t lock_mask, Clock::duration timeout) {
  for (const auto deadline = Clock::now() + timeout; locks_.has_other_holder(lock_mask);) {
    if (Clock::now() >= deadline) return false;
    std::this_thread::sleep_for(kPollingInterval);
  }
  return true;
}

// A writer takes PENDING and then tests SHARED, so at least one of the two sees the other. After a
// conflict the test comes first, so that a polling reader does not delay the writer.
bool DatabaseLock::try_shared_lock() {
  if (has_met_writer_ && locks_.has_exclusive_holder(kPendingLockMask)) return false;
  has_met_writer_ = !locks_.try_acquire(kSharedLockMask, PAGEPOOL_LOCK_SHARED) ||
                    locks_.has_exclusive_holder(kPendingLockMask);
  if (has_met_writer_) locks_.release(kSharedLockMask);
  return !has_met_writer_;
}

bool DatabaseLock::acquire_shared_lock() {
  if (try_shared_lock()) return true;
  if (Clock::now() < next_wait_time_ || !locks_.try_acquire(kWaitingLockMask, PAGEPOOL_LOCK_SHARED))
    return false;
  const bool has_commit_ended = wait_until_unlocked(kPendingLockMask, kMaxReaderWait);
  const bool is_locked = has_commit_ended && try_shared_lock();
  locks_.release(kWaitingLockMask);
  if (!has_commit_ended) next_wait_time_ = Clock::now() + kWaitBackoff;
  return is_locked;
}

bool DatabaseLock::raise_level(int level, bool is_wal_mode) {
  if (level <= level_) return true;
  const Clock::duration writer_timeout = is_wal_mode ? Clock::duration::zero() : kMaxWriterWait;
  if (level == SQLITE_LOCK_SHARED && !acquire_shared_lock()) return false;
  if (level == SQLITE_LOCK_RESERVED &&
      !locks_.try_acquire(kReservedLockMask, PAGEPOOL_LOCK_EXCLUSIVE))
    return false;
  if (level >= SQLITE_LOCK_PENDING && level_ < SQLITE_LOCK_PENDING) {
    wait_until_unlocked(kWaitingLockMask, writer_timeout);
    if (!locks_.try_acquire(kPendingLockMask, PAGEPOOL_LOCK_EXCLUSIVE)) return false;
    level_ = SQLITE_LOCK_PENDING;
  }
  if (level == SQLITE_LOCK_EXCLUSIVE && !wait_until_unlocked(kSharedLockMask, writer_timeout))
    return false;
  level_ = level;
  return true;
}

void DatabaseLock::lower_level(int level) {
  if (level >= level_) return;
  locks_.release(kReservedLockMask | kPendingLockMask);
  if (level == SQLITE_LOCK_NONE) locks_.release(kSharedLockMask);
  level_ = level;
}

bool DatabaseLock::is_reserved() {
  return level_ >= SQLITE_LOCK_RESERVED || locks_.has_exclusive_holder(kReservedLockMask);
}

}  // namespace pagepool::sqlite
