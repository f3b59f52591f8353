#include "platform/file.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>

namespace pagepool {
namespace {

struct flock describe_lock(File::LockMode mode, std::uint32_t lock_index) {
  return {.l_type = static_cast<short>(mode == File::LockMode::kShared ? F_RDLCK : F_WRLCK),
          .l_whence = SEEK_SET,
          .l_start = lock_index,
          .l_len = 1};
}

}  // namespace

Result<File> File::open_path(const std::string& path, int flags, unsigned permissions) {
  FileDescriptor descriptor(::open(path.c_str(), flags | O_CLOEXEC, permissions));
  if (!descriptor.is_valid()) {
    return make_system_error(errno, "cannot open '{}'{}", path,
                             (flags & O_DIRECT) != 0 ? " with O_DIRECT" : "");
  }
  if ((flags & O_CREAT) != 0 && ::fchmod(descriptor.get(), permissions) != 0) {
    return make_system_error(errno, "cannot set the mode of '{}' to {:04o}", path, permissions);
  }
  return File(std::move(descriptor), path);
}

Result<File> File::open_child(const std::string& name, int flags) const {
  FileDescriptor descriptor(::openat(get_descriptor(), name.c_str(), flags | O_CLOEXEC));
  if (!descriptor.is_valid()) return make_system_error(errno, "cannot open '{}/{}'", path_, name);
  return File(std::move(descriptor), path_ + "/" + name);
}

Status File::read_at(std::uint64_t offset_bytes, std::span<std::byte> buffer) const {
  while (!buffer.empty()) {
    const ssize_t byte_count =
        ::pread(get_descriptor(), buffer.data(), buffer.size(), static_cast<off_t>(offset_bytes));
    if (byte_count < 0 && errno == EINTR) continue;
    if (byte_count < 0) {
      return make_system_error(errno, "cannot read '{}' at offset {}", path_, offset_bytes);
    }
    if (byte_count == 0) {
      return make_error(ErrorCode::kCorruption, "'{}' is truncated: no data at offset {}", path_,
                        offset_bytes);
    }
    buffer = buffer.subspan(byte_count);
    offset_bytes += byte_count;
  }
  return {};
}

Status File::write_at(std::uint64_t offset_bytes, std::span<const std::byte> buffer) const {
  while (!buffer.empty()) {
    const ssize_t byte_count =
        ::pwrite(get_descriptor(), buffer.data(), buffer.size(), static_cast<off_t>(offset_bytes));
    if (byte_count < 0 && errno == EINTR) continue;
    if (byte_count <= 0) {
      return make_system_error(byte_count == 0 ? EIO : errno, "cannot write '{}' at offset {}",
                               path_, offset_bytes);
    }
    buffer = buffer.subspan(byte_count);
    offset_bytes += byte_count;
  }
  return {};
}

Status File::sync_data() const {
  if (::fdatasync(get_descriptor()) != 0)
    return make_system_error(errno, "cannot sync '{}'", path_);
  return {};
}

Status File::allocate_range(std::uint64_t offset_bytes, std::uint64_t size_bytes) const {
  if (size_bytes != 0 && ::fallocate(get_descriptor(), /*mode=*/0, static_cast<off_t>(offset_bytes),
                                     static_cast<off_t>(size_bytes)) != 0) {
    return make_system_error(errno, "cannot allocate {} bytes for '{}'", size_bytes, path_);
  }
  return {};
}

Status File::set_size(std::uint64_t size_bytes) const {
  if (::ftruncate(get_descriptor(), static_cast<off_t>(size_bytes)) != 0) {
    return make_system_error(errno, "cannot set the size of '{}' to {} bytes", path_, size_bytes);
  }
  return {};
}

Result<std::uint64_t> File::get_size() const {
  struct stat attributes {};
  if (::fstat(get_descriptor(), &attributes) != 0) {
    return make_system_error(errno, "cannot get the size of '{}'", path_);
  }
  return static_cast<std::uint64_t>(attributes.st_size);
}

Result<bool> File::try_lock(LockMode mode, std::uint32_t lock_index) const {
  struct flock lock = describe_lock(mode, lock_index);
  if (::fcntl(get_descriptor(), F_OFD_SETLK, &lock) == 0) return true;
  if (errno == EAGAIN || errno == EACCES) return false;
  return make_system_error(errno, "cannot lock '{}'", path_);
}

Result<bool> File::is_locked_by_others(std::uint32_t lock_index) const {
  struct flock lock = describe_lock(LockMode::kExclusive, lock_index);
  if (::fcntl(get_descriptor(), F_OFD_GETLK, &lock) != 0) {
    return make_system_error(errno, "cannot test the lock of '{}'", path_);
  }
  return lock.l_type != F_UNLCK;
}

Status create_directory(const std::string& path) {
  std::error_code error;
  if (std::filesystem::create_directories(path, error)) {
    std::filesystem::permissions(path, std::filesystem::perms::owner_all, error);
  }
  if (error) return make_system_error(error.value(), "cannot create the directory '{}'", path);
  return {};
}

Result<std::vector<std::string>> list_directory(const std::string& path) {
  std::error_code error;
  std::vector<std::string> names;
  for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return make_system_error(error.value(), "cannot list the directory '{}'", path);
  return names;
}

Status remove_file(const std::string& path) {
  if (::unlink(path.c_str()) != 0 && errno != ENOENT) {
    return make_system_error(errno, "cannot remove '{}'", path);
  }
  return {};
}

Status rename_file(const std::string& old_path, const std::string& new_path) {
  if (::rename(old_path.c_str(), new_path.c_str()) != 0) {
    return make_system_error(errno, "cannot rename '{}' to '{}'", old_path, new_path);
  }
  return {};
}

}  // namespace pagepool
