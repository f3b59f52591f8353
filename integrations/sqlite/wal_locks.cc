#include "sqlite/wal_locks.h"

namespace pagepool::sqlite {
namespace {

constexpr std::uint32_t get_wal_lock_mask(int first_index, int lock_count) {
  return ((1U << lock_count) - 1) << (kFirstWalLockIndex + first_index);
}

static_assert(kFirstWalLockIndex + SQLITE_SHM_NLOCK <= PAGEPOOL_LOCK_COUNT);

}  // namespace

bool WalLocks::change_locks(int first_index, int lock_count, int flags) {
  const std::uint32_t mask = get_wal_lock_mask(first_index, lock_count);
  if ((flags & SQLITE_SHM_UNLOCK) != 0) {
    locks_.release(mask);
    held_mask_ &= ~mask;
    return true;
  }
  const bool is_shared = (flags & SQLITE_SHM_SHARED) != 0;
  // Unlike the library, SQLite expects the connection's own locks to prevent an exclusive one.
  if (!is_shared && (held_mask_ & mask) != 0) return false;
  if (!locks_.try_acquire(mask, is_shared ? PAGEPOOL_LOCK_SHARED : PAGEPOOL_LOCK_EXCLUSIVE))
    return false;
  held_mask_ |= mask;
  return true;
}

bool WalLocks::has_other_writer() {
  return locks_.has_exclusive_holder(get_wal_lock_mask(kWalWriteLockIndex, 1));
}

}  // namespace pagepool::sqlite
