#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "sqlite/thread_handle.h"

namespace pagepool::sqlite {

// How the VFS uses the locks of a database's volume. Processes of other releases share them.
inline constexpr std::uint32_t kSharedLockMask = 1 << 0;
inline constexpr std::uint32_t kReservedLockMask = 1 << 1;
inline constexpr std::uint32_t kPendingLockMask = 1 << 2;
inline constexpr std::uint32_t kWaitingLockMask = 1 << 3;
inline constexpr int kFirstWalLockIndex = 8;  // Those of xShmLock follow.

// One connection's lock owner, which is opened at its first use in each process.
//
// Its acquisitions have no fence. The connection has its own, because a reader of a WAL needs none,
// and all readers continue while a failing log leaves a write undecided.
class ConnectionLocks {
 public:
  ConnectionLocks(ThreadHandle handle, std::uint32_t volume_id);
  ConnectionLocks(const ConnectionLocks&) = delete;
  ConnectionLocks& operator=(const ConnectionLocks&) = delete;
  ~ConnectionLocks();

  [[nodiscard]] bool try_acquire(std::uint32_t lock_mask, pagepool_lock_mode mode) {
    return get_owner().try_acquire_locks(/*handle=*/nullptr, lock_mask, mode);
  }
  void release(std::uint32_t lock_mask) noexcept;
  // Whether another connection has one of the locks, in any mode or only in the exclusive one.
  [[nodiscard]] bool has_other_holder(std::uint32_t lock_mask) {
    return get_owner().has_conflict(lock_mask, PAGEPOOL_LOCK_EXCLUSIVE);
  }
  [[nodiscard]] bool has_exclusive_holder(std::uint32_t lock_mask) {
    return get_owner().has_conflict(lock_mask, PAGEPOOL_LOCK_SHARED);
  }

  // Throws if the server has since started without these locks, so that they exclude no newer
  // connection.
  void require_valid_locks();

  // Returns the memory that the database's connections share. Throws SQLITE_BUSY if another one
  // interferes.
  [[nodiscard]] std::byte* map_memory(std::uint64_t size_bytes);
  void unmap_memory() noexcept;

  // False before the first use in this process.
  [[nodiscard]] bool is_open() const { return is_open_; }

  // Each child of fork() runs `handler`, unless it is empty, before fork() returns.
  void set_child_handler(std::function<void()> handler);

  // Call it once, before any object exists.
  static void install_fork_handlers();

 private:
  const LockOwner& get_owner();

  ThreadHandle handle_;
  std::uint32_t volume_id_;
  std::optional<LockOwner> owner_;
  bool is_open_ = false;
  std::function<void()> child_handler_;
};

}  // namespace pagepool::sqlite
