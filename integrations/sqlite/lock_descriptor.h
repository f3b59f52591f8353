#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <bitset>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "platform/file_descriptor.h"
#include "sqlite/descriptor_holder.h"
#include "sqlite/thread_handle.h"

namespace pagepool::sqlite {

// The server locks bytes below 2^32 of the same file, as File::try_lock() numbers them.
inline constexpr off_t kFirstDatabaseLockOffset = off_t{1} << 32;
inline constexpr off_t kWalIndexOpeningOffset = off_t{2} << 32;
inline constexpr off_t kFirstSegmentIdOffset = off_t{3} << 32;
inline constexpr off_t kFirstLivenessOffset = off_t{4} << 32;

// Open file description locks on bytes of a volume's file. The kernel releases them when the
// process dies, and a server restart does not affect them. A child of fork() starts without any.
// Each call scans all locks of the file, so databases do not share one.
//
// The descriptor is read-only and so permits only read locks. A process sets its own lock and then
// tests for those of others, so that of two contenders at least one sees the other.
//
// The application may close the descriptor. A mapping of the file then keeps the locks, which
// cannot be changed any more: every method throws until unlock_all_bytes() opens the file again.
// On overlayfs the mapping refers to the underlying file, so the locks are lost, except between
// retain_locks() and end_retention().
class LockDescriptor {
 public:
  enum WriteTarget : std::uint8_t { kDatabase, kWalIndex, kWriteTargetCount };

  LockDescriptor(ThreadHandle handle, std::uint32_t volume_id);
  LockDescriptor(const LockDescriptor&) = delete;
  LockDescriptor& operator=(const LockDescriptor&) = delete;
  ~LockDescriptor();

  void lock_bytes(off_t offset, off_t byte_count = 1);
  // A `byte_count` of 0 has no end.
  void unlock_bytes(off_t offset, off_t byte_count = 1);
  void unlock_all_bytes();
  // Returns the start of a lock that another descriptor has in the range.
  [[nodiscard]] std::optional<off_t> find_other_lock(off_t offset, off_t byte_count = 1);
  // Locks `offset` unless another descriptor has locked `conflicting_offset`.
  [[nodiscard]] bool try_lock_byte(off_t offset, off_t conflicting_offset);

  // Opens the descriptor if it is not open, and throws if it was closed with locks.
  void verify_descriptor();

  // Call the first after taking a lock that permits writes to `target`, and the second after
  // releasing the last one. A write cannot be undone once its lock turns out to be lost. If no
  // DescriptorHolder can be created, only require_locks() protects it.
  void retain_locks(WriteTarget target);
  void end_retention(WriteTarget target) noexcept;
  // Throws if the locks are lost.
  void require_locks();

  // Throws if the server has since started with a copy of the file, which new connections would
  // lock, or if the locks are lost.
  void require_current_file();

  // False before the first use in this process.
  [[nodiscard]] bool is_open() const { return descriptor_.is_valid(); }
  // Returns the owner and mode of the volume directory, once the descriptor is open.
  [[nodiscard]] const struct stat& get_directory_status() const { return directory_status_; }

  // Each child of fork() runs `handler`, unless it is empty, before fork() returns.
  void set_child_handler(std::function<void()> handler);

  // Call it once, before any object exists.
  static void install_fork_handlers();

 private:
  [[nodiscard]] bool has_original_descriptor() const;
  void open_descriptor();
  void close_descriptor();  // The caller holds table_mutex.
  // Call verify_descriptor() first.
  struct flock control_lock(int command, short type, off_t offset, off_t byte_count);

  ThreadHandle handle_;
  std::uint32_t volume_id_;
  FileDescriptor descriptor_;
  void* mapping_ = nullptr;  // Refers to the same open file description, and is not inherited.
  off_t marker_offset_ = 0;  // The file offset of that description, which nothing else uses.
  bool is_on_overlayfs_ = false;
  std::unique_ptr<DescriptorHolder> holder_;
  std::bitset<kWriteTargetCount> write_targets_;
  bool may_have_locks_ = false;
  struct stat directory_status_ {};
  struct stat file_status_ {};
  std::uint64_t verified_start_epoch_ = 0;  // That start of the server has this file.
  std::function<void()> child_handler_;
  bool has_conflict_ = false;  // The last try_lock_byte() failed.
};

}  // namespace pagepool::sqlite
