#include "sqlite/database_lock.h"

#include <fcntl.h>
#include <pthread.h>

#include <cerrno>
#include <mutex>
#include <set>
#include <system_error>

namespace pagepool::sqlite {
namespace {

constexpr Duration kPollingInterval = std::chrono::microseconds(50);
constexpr Duration kMaxReaderWait = std::chrono::milliseconds(20);
constexpr Duration kMaxWriterWait = std::chrono::milliseconds(1);
// The busy timeout does not count these waits, so a reader behind a long transaction omits most.
constexpr Duration kWaitBackoff = 10 * kMaxReaderWait;

// A child's copy of a descriptor would keep the locks of a killed parent, so the child closes it.
// The set is never destroyed: connections may close in atexit.
constinit std::set<DatabaseLock*>* all_locks = nullptr;

}  // namespace

void DatabaseLock::install_fork_handlers() {
  all_locks = new std::set<DatabaseLock*>;
  const auto reset_locks = [] {
    for (DatabaseLock* lock : *all_locks) {
      lock->descriptor_.reset();
      lock->level_ = SQLITE_LOCK_NONE;
    }
    table_mutex.unlock();
  };
  if (::pthread_atfork([] { table_mutex.lock(); }, [] { table_mutex.unlock(); }, reset_locks) !=
      0) {
    throw std::bad_alloc();
  }
}

DatabaseLock::DatabaseLock(ThreadHandle handle, std::uint32_t volume_id)
    : handle_(std::move(handle)), volume_id_(volume_id) {
  const std::lock_guard guard(table_mutex);
  all_locks->insert(this);
}

DatabaseLock::~DatabaseLock() {
  const std::lock_guard guard(table_mutex);
  all_locks->erase(this);
  descriptor_.reset();
}

short DatabaseLock::control_lock(int command, short type, LockByte first_byte, int byte_count) {
  if (!descriptor_.is_valid()) {
    pagepool_handle* const handle = handle_->get();
    const std::lock_guard guard(table_mutex);
    int descriptor = -1;
    throw_on_error(pagepool_open_lock_descriptor(handle, &descriptor));
    descriptor_.reset(descriptor);
  }
  struct flock request = {.l_type = type,
                          .l_whence = SEEK_SET,
                          .l_start = off_t{volume_id_} * kLockByteCount + first_byte,
                          .l_len = byte_count};
  if (::fcntl(descriptor_.get(), command, &request) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot change a database lock");
  }
  return request.l_type;
}

bool DatabaseLock::is_locked_by_others(LockByte byte) {
  return control_lock(F_OFD_GETLK, F_WRLCK, byte) != F_UNLCK;
}

bool DatabaseLock::try_lock_byte(LockByte byte, LockByte conflicting_byte) {
  // After a conflict the test comes first, so a polling connection does not disturb the holder,
  // and two contenders that both gave way do not both fail.
  while (!has_conflict_ || !is_locked_by_others(conflicting_byte)) {
    control_lock(F_OFD_SETLK, F_RDLCK, byte);
    has_conflict_ = is_locked_by_others(conflicting_byte);
    if (!has_conflict_) return true;
    control_lock(F_OFD_SETLK, F_UNLCK, byte);
  }
  return false;
}

bool DatabaseLock::wait_until_unlocked(LockByte byte, Duration timeout) {
  for (const TimePoint deadline = get_time() + timeout; is_locked_by_others(byte);) {
    if (get_time() >= deadline) return false;
    sleep_for(kPollingInterval);
  }
  return true;
}

bool DatabaseLock::acquire_shared_lock() {
  if (try_lock_byte(kSharedByte, kPendingByte)) return true;
  if (get_time() < next_wait_time_) return false;
  control_lock(F_OFD_SETLK, F_RDLCK, kWaitingByte);
  const bool has_commit_ended = wait_until_unlocked(kPendingByte, kMaxReaderWait);
  const bool is_locked = has_commit_ended && try_lock_byte(kSharedByte, kPendingByte);
  control_lock(F_OFD_SETLK, F_UNLCK, kWaitingByte);
  if (!has_commit_ended) next_wait_time_ = get_time() + kWaitBackoff;
  return is_locked;
}

bool DatabaseLock::raise_level(int level) {
  if (level <= level_) return true;
  if (level == SQLITE_LOCK_SHARED && !acquire_shared_lock()) return false;
  if (level == SQLITE_LOCK_RESERVED && !try_lock_byte(kReservedByte, kReservedByte)) return false;
  if (level >= SQLITE_LOCK_PENDING && level_ < SQLITE_LOCK_PENDING) {
    wait_until_unlocked(kWaitingByte, kMaxWriterWait);
    if (!try_lock_byte(kPendingByte, kPendingByte)) return false;
    level_ = SQLITE_LOCK_PENDING;
  }
  if (level == SQLITE_LOCK_EXCLUSIVE && !wait_until_unlocked(kSharedByte, kMaxWriterWait))
    return false;
  level_ = level;
  return true;
}

void DatabaseLock::lower_level(int level) {
  if (level >= level_) return;
  const LockByte first_byte = level == SQLITE_LOCK_NONE ? kSharedByte : kReservedByte;
  control_lock(F_OFD_SETLK, F_UNLCK, first_byte, kLockByteCount - first_byte);
  level_ = level;
}

bool DatabaseLock::is_reserved() {
  return level_ >= SQLITE_LOCK_RESERVED || is_locked_by_others(kReservedByte);
}

}  // namespace pagepool::sqlite
