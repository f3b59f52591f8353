#pragma once

#include <fcntl.h>

#include <optional>

#include "platform/file_descriptor.h"
#include "sqlite/thread_handle.h"

namespace pagepool::sqlite {

// Open file description locks on bytes of the instance's lock inode. The kernel releases them when
// the process dies, and a server restart does not affect them. A child of fork() starts without
// any.
//
// The descriptor is read-only and so permits only read locks. A process sets its own lock and then
// tests for those of others, so that of two contenders at least one sees the other.
//
// DatabaseLock uses the offsets below 2^34, and the WAL index those from 2^40 on.
class LockDescriptor {
 public:
  explicit LockDescriptor(ThreadHandle handle);
  LockDescriptor(const LockDescriptor&) = delete;
  LockDescriptor& operator=(const LockDescriptor&) = delete;
  ~LockDescriptor();

  void lock_bytes(off_t offset, off_t byte_count = 1);
  void unlock_bytes(off_t offset, off_t byte_count = 1);
  // Returns the start of a lock that another descriptor has in the range.
  [[nodiscard]] std::optional<off_t> find_other_lock(off_t offset, off_t byte_count = 1);
  // Locks `offset` unless another descriptor has locked `conflicting_offset`.
  [[nodiscard]] bool try_lock_byte(off_t offset, off_t conflicting_offset);

  // False before the first use in this process.
  [[nodiscard]] bool is_open() const { return descriptor_.is_valid(); }
  // Opens the descriptor unless it is open.
  [[nodiscard]] int get_descriptor();

  // Call it once, before any object exists.
  static void install_fork_handlers();

 private:
  struct flock control_lock(int command, short type, off_t offset, off_t byte_count);

  ThreadHandle handle_;
  FileDescriptor descriptor_;
  bool has_conflict_ = false;  // The last try_lock_byte() failed.
};

}  // namespace pagepool::sqlite
