#include "sqlite/lock_descriptor.h"

#include <linux/magic.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/vfs.h>

#include <cerrno>
#include <mutex>
#include <set>
#include <system_error>
#include <tuple>
#include <utility>

#include "platform/clock.h"
#include "sqlite/sqlite_error.h"
#include "storage/data_paths.h"

namespace pagepool::sqlite {
namespace {

// A child's copy of a descriptor would keep the locks of a killed parent, so the child closes it.
// The set is never destroyed: connections may close in atexit.
constinit std::set<LockDescriptor*>* all_descriptors = nullptr;

}  // namespace

void LockDescriptor::install_fork_handlers() {
  all_descriptors = new std::set<LockDescriptor*>;
  const auto close_descriptors = [] {
    for (LockDescriptor* descriptor : *all_descriptors) {
      descriptor->mapping_ = nullptr;
      std::ignore = descriptor->holder_.release();
      descriptor->close_descriptor();
      if (descriptor->child_handler_) descriptor->child_handler_();
    }
    table_mutex.unlock();
  };
  if (::pthread_atfork([] { table_mutex.lock(); }, [] { table_mutex.unlock(); },
                       close_descriptors) != 0) {
    throw std::bad_alloc();
  }
}

LockDescriptor::LockDescriptor(ThreadHandle handle, std::uint32_t volume_id)
    : handle_(std::move(handle)), volume_id_(volume_id) {
  const std::lock_guard guard(table_mutex);
  all_descriptors->insert(this);
}

LockDescriptor::~LockDescriptor() {
  const std::lock_guard guard(table_mutex);
  all_descriptors->erase(this);
  close_descriptor();
}

void LockDescriptor::set_child_handler(std::function<void()> handler) {
  const std::lock_guard guard(table_mutex);
  child_handler_ = std::move(handler);
}

void LockDescriptor::close_descriptor() {
  descriptor_.reset();
  holder_.reset();
  write_targets_.reset();
  if (mapping_ != nullptr) ::munmap(std::exchange(mapping_, nullptr), 1);
  may_have_locks_ = false;
}

void LockDescriptor::open_descriptor() {
  const ThreadHandle::Call handle = *handle_;
  verified_start_epoch_ = handle->get_info().start_epoch;
  const std::lock_guard guard(table_mutex);
  close_descriptor();
  const auto require_success = [this](bool is_successful, const char* operation) {
    if (is_successful) return;
    const int system_errno = errno;
    close_descriptor();
    throw std::system_error(system_errno, std::generic_category(), operation);
  };
  const FileDescriptor volume_directory = open_volume_directory(handle->get());
  const std::string name = get_pages_file_name(volume_id_);
  descriptor_.reset(::openat(volume_directory.get(), name.c_str(), O_RDONLY | O_CLOEXEC));
  require_success(is_open() && ::fstat(volume_directory.get(), &directory_status_) == 0 &&
                      ::fstat(descriptor_.get_unverified(), &file_status_) == 0,
                  "cannot open the database's volume");
  if (const Status guarded = descriptor_.enable_guard(); !guarded) {
    close_descriptor();
    throw std::runtime_error(guarded.error().message);
  }
  const int descriptor = descriptor_.get_unverified();
  struct statfs file_system {};
  require_success(::fstatfs(descriptor, &file_system) == 0, "cannot identify the file system");
  is_on_overlayfs_ = file_system.f_type == OVERLAYFS_SUPER_MAGIC;
  marker_offset_ =
      off_t{1} << 32 | static_cast<std::uint32_t>(get_time().time_since_epoch().count());
  require_success(::lseek(descriptor, marker_offset_, SEEK_SET) >= 0,
                  "cannot set the offset of the lock descriptor");
  void* const address = ::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, descriptor, 0);
  require_success(address != MAP_FAILED, "cannot map the database's volume");
  mapping_ = address;
  require_success(::madvise(mapping_, 1, MADV_DONTFORK) == 0, "cannot exclude a mapping from fork");
}

// Each read transaction comes here twice, and this call costs a fraction of the guard's two.
bool LockDescriptor::has_original_descriptor() const {
  return is_open() && ::lseek(descriptor_.get_unverified(), 0, SEEK_CUR) == marker_offset_;
}

void LockDescriptor::verify_descriptor() {
  if (has_original_descriptor()) return;
  if (may_have_locks_) {
    throw std::runtime_error(
        "the application has closed the descriptor that holds this connection's locks; open a new "
        "connection");
  }
  open_descriptor();
}

void LockDescriptor::retain_locks(WriteTarget target) {
  if (!is_on_overlayfs_) return;
  if (!holder_) {
    std::unique_ptr<DescriptorHolder> holder;
    log_exceptions(
        [&] { holder = std::make_unique<DescriptorHolder>(descriptor_.get_unverified()); });
    verify_descriptor();  // Otherwise the holder may have another file.
    holder_ = std::move(holder);
  }
  write_targets_[target] = true;
}

void LockDescriptor::end_retention(WriteTarget target) noexcept {
  write_targets_[target] = false;
  // After a close, the locks remain as on other file systems, so that the commit's phase two
  // succeeds.
  if (holder_ && write_targets_.none() && has_original_descriptor()) holder_.reset();
}

void LockDescriptor::require_locks() {
  if (is_on_overlayfs_ && may_have_locks_ && !holder_) verify_descriptor();
}

void LockDescriptor::require_current_file() {
  if (!is_open()) return;
  require_locks();
  const std::uint64_t start_epoch = handle_->get_info().start_epoch;
  if (start_epoch == verified_start_epoch_) return;
  const std::string name = get_pages_file_name(volume_id_);
  struct stat status {};
  if (::fstatat(open_volume_directory(handle_->get()).get(), name.c_str(), &status, 0) != 0 ||
      status.st_dev != file_status_.st_dev || status.st_ino != file_status_.st_ino) {
    throw std::runtime_error(
        "the volume file '" + name +
        "', which holds this connection's locks, was deleted or replaced; open a new connection");
  }
  verified_start_epoch_ = start_epoch;
}

struct flock LockDescriptor::control_lock(int command, short type, off_t offset, off_t byte_count) {
  struct flock request = {
      .l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = byte_count};
  if (::fcntl(descriptor_.get_unverified(), command, &request) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot change a database lock");
  }
  return request;
}

void LockDescriptor::lock_bytes(off_t offset, off_t byte_count) {
  verify_descriptor();
  control_lock(F_OFD_SETLK, F_RDLCK, offset, byte_count);
  may_have_locks_ = true;
}

void LockDescriptor::unlock_bytes(off_t offset, off_t byte_count) {
  verify_descriptor();
  control_lock(F_OFD_SETLK, F_UNLCK, offset, byte_count);
}

void LockDescriptor::unlock_all_bytes() {
  may_have_locks_ = false;
  unlock_bytes(0, /*byte_count=*/0);
}

std::optional<off_t> LockDescriptor::find_other_lock(off_t offset, off_t byte_count) {
  verify_descriptor();
  const struct flock lock = control_lock(F_OFD_GETLK, F_WRLCK, offset, byte_count);
  if (lock.l_type == F_UNLCK) return std::nullopt;
  return lock.l_start;
}

bool LockDescriptor::try_lock_byte(off_t offset, off_t conflicting_offset) {
  // After a conflict the test comes first, so a polling connection does not disturb the holder,
  // and two contenders that both gave way do not both fail.
  verify_descriptor();
  const auto find_conflict = [&] {
    return control_lock(F_OFD_GETLK, F_WRLCK, conflicting_offset, 1).l_type != F_UNLCK;
  };
  while (!has_conflict_ || !find_conflict()) {
    control_lock(F_OFD_SETLK, F_RDLCK, offset, 1);
    has_conflict_ = find_conflict();
    if (!has_conflict_) {
      may_have_locks_ = true;
      return true;
    }
    control_lock(F_OFD_SETLK, F_UNLCK, offset, 1);
  }
  return false;
}

}  // namespace pagepool::sqlite
