#include "platform/file.h"

#include <dirent.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>

#include "platform/confined_path.h"
#include "platform/file_extents.h"
#include "platform/pinned_path.h"
#include "platform/unreferenced_call.h"

namespace pagepool {
namespace {

struct flock describe_lock(File::LockMode mode, std::uint32_t lock_index) {
  return {.l_type = static_cast<short>(mode == File::LockMode::kShared ? F_RDLCK : F_WRLCK),
          .l_whence = SEEK_SET,
          .l_start = lock_index,
          .l_len = 1};
}

bool run_fallocate(const File& file, int mode, FileRange range) {
  return range.size_bytes == 0 ||
         ::fallocate(file.get_descriptor(), mode, static_cast<off_t>(range.offset_bytes),
                     static_cast<off_t>(range.size_bytes)) == 0;
}

// Otherwise a command that root runs would leave files that the directory's user cannot open.
Status inherit_pinned_owner(const ResolvedPath& resolved, const File& file) {
  return resolved.ancestor != nullptr ? copy_file_owner(resolved.ancestor->attributes, file)
                                      : Status();
}

Failure make_replaced_error(std::string_view operation, const std::string& path) {
  return Failure(Error{
      ErrorCode::kIo,
      fmt::format("cannot {} '{}': it was replaced by another file", operation, path), ESTALE});
}

// Returns false if `path` exists.
Result<bool> create_missing_directory(const std::string& path, unsigned permissions) {
  if (resolve_pinned_path(path).pin != nullptr) return false;
  const std::string parent = std::filesystem::path(path).parent_path();
  if (!parent.empty() && parent != path && !get_file_attributes(parent)) {
    PAGEPOOL_TRY(create_missing_directory(parent, path.ends_with('/') ? permissions : 0777));
  }
  PAGEPOOL_ASSIGN(const ConfinedPath entry, confine_entry(path));
  if (::mkdirat(entry.directory_descriptor, entry.name.c_str(), permissions) == 0) return true;
  const int system_errno = errno;
  const Result<FileAttributes> existing = get_file_attributes(path);
  if (existing && S_ISDIR(existing->mode)) return false;
  return make_system_error(existing ? ENOTDIR : system_errno, "cannot create the directory '{}'",
                           path);
}

}  // namespace

Result<File> File::open_path(const std::string& path, int flags, unsigned permissions) {
  std::optional<ScopedUnreferencedCall> call;
  if ((flags & (O_CREAT | O_TRUNC)) != 0) call.emplace();
  ResolvedPath resolved = resolve_pinned_path(path);
  if (resolved.pin != nullptr) {
    if ((flags & O_EXCL) != 0) return make_system_error(EEXIST, "cannot create '{}'", path);
    flags &= ~O_CREAT;
    if (S_ISDIR(resolved.pin->attributes.mode)) resolved = {.ancestor = resolved.pin, .name = "."};
  }
  PAGEPOOL_ASSIGN(const ConfinedPath confined, confine_file(resolved, path));
  if (confined.is_missing) {
    if ((flags & O_CREAT) == 0) return make_system_error(ENOENT, "cannot open '{}'", path);
    flags |= O_EXCL;
  }
  FileDescriptor descriptor(::openat(confined.directory_descriptor, confined.name.c_str(),
                                     flags | O_CLOEXEC, permissions));
  if (!descriptor.is_valid()) {
    return make_system_error(errno, "cannot open '{}'{}", path,
                             (flags & O_DIRECT) != 0 ? " with O_DIRECT" : "");
  }
  File file(std::move(descriptor), path);
  if (resolved.pin != nullptr) {
    PAGEPOOL_ASSIGN(const FileAttributes attributes, get_file_attributes(file));
    if (!attributes.is_same_file(resolved.pin->attributes))
      return make_replaced_error("open", path);
  }
  if ((flags & O_CREAT) != 0 && confined.may_change_owner) {
    if (::fchmod(file.get_descriptor(), permissions) != 0) {
      return make_system_error(errno, "cannot set the mode of '{}' to {:04o}", path, permissions);
    }
    PAGEPOOL_TRY(inherit_pinned_owner(resolved, file));
    if (resolved.ancestor != nullptr) disable_copy_on_write(file);
  }
  return file;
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
  const auto allocate = [this](FileRange range) -> Status {
    if (run_fallocate(*this, /*mode=*/0, range)) return {};
    return make_system_error(errno, "cannot allocate {} bytes for '{}'", range.size_bytes, path_);
  };
  const FileRange range{offset_bytes, size_bytes};
  Status status = allocate(range);
  if (status || !is_full_disk_errno(status.error().system_errno) ||
      get_size().value_or(0) < range.get_end_bytes()) {
    return status;
  }
  // XFS requires free space even for the blocks that the file already has.
  const Result<UnreservedRanges> ranges = find_unreserved_ranges(*this, range);
  if (!ranges) return status;
  for (const FileRange& hole : ranges->holes) PAGEPOOL_TRY(allocate(hole));
  return {};
}

Status File::deallocate_range(std::uint64_t offset_bytes, std::uint64_t size_bytes) const {
  if (run_fallocate(*this, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, {offset_bytes, size_bytes}))
    return {};
  return make_system_error(errno, "cannot free {} bytes of '{}'", size_bytes, path_);
}

Result<DiskSpace> File::get_disk_space() const {
  struct statvfs status {};
  if (::fstatvfs(get_descriptor(), &status) != 0) {
    return make_system_error(errno, "cannot get the free space beside '{}'", path_);
  }
  return DiskSpace{status.f_bavail * status.f_frsize,
                   (status.f_blocks - status.f_bfree + status.f_bavail) * status.f_frsize};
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

Result<std::optional<std::uint32_t>> File::find_lock_of_others(std::uint32_t min_lock_index) const {
  struct flock lock = describe_lock(LockMode::kExclusive, min_lock_index);
  lock.l_len = 0;  // Unlimited.
  if (::fcntl(get_descriptor(), F_OFD_GETLK, &lock) != 0) {
    return make_system_error(errno, "cannot test the locks of '{}'", path_);
  }
  if (lock.l_type == F_UNLCK) return std::nullopt;
  return static_cast<std::uint32_t>(lock.l_start);
}

Status create_directory(const std::string& path) {
  PAGEPOOL_ASSIGN(const bool is_new, create_missing_directory(path, 0700));
  if (!is_new) return {};
  const ResolvedPath resolved = resolve_pinned_path(path);
  PAGEPOOL_ASSIGN(const ConfinedPath confined, confine_file(resolved, path));
  if (confined.is_missing) return make_replaced_error("open", path);
  if (::fchmodat(confined.directory_descriptor, confined.name.c_str(), 0700, /*flag=*/0) != 0) {
    return make_system_error(errno, "cannot set the mode of '{}' to 0700", path);
  }
  PAGEPOOL_ASSIGN(const File directory, File::open_path(path, O_RDONLY | O_DIRECTORY));
  return inherit_pinned_owner(resolved, directory);
}

Result<std::vector<std::string>> list_directory(const std::string& path) {
  PAGEPOOL_ASSIGN(const File directory, File::open_path(path, O_RDONLY | O_DIRECTORY));
  std::vector<std::string> names;
  alignas(dirent64) char buffer[32768];
  while (const ssize_t size_bytes =
             ::getdents64(directory.get_descriptor(), buffer, sizeof(buffer))) {
    if (size_bytes < 0) return make_system_error(errno, "cannot list the directory '{}'", path);
    for (ssize_t offset = 0; offset < size_bytes;) {
      const auto* entry = reinterpret_cast<const dirent64*>(&buffer[offset]);
      const std::string_view name = entry->d_name;
      if (name != "." && name != "..") names.emplace_back(name);
      offset += entry->d_reclen;
    }
  }
  return names;
}

Status remove_file(const std::string& path) {
  const ScopedUnreferencedCall call;
  const ResolvedPath resolved = resolve_pinned_path(path);
  if (resolved.pin != nullptr) {
    const Result<FileAttributes> attributes = get_file_attributes(path);
    if (attributes && !attributes->is_same_file(resolved.pin->attributes)) {
      return make_replaced_error("remove", path);
    }
  }
  const Result<ConfinedPath> entry = confine_entry(path);
  if (!entry) return entry.error().system_errno == ENOENT ? Status() : Failure(entry.error());
  if (::unlinkat(entry->directory_descriptor, entry->name.c_str(), /*flag=*/0) != 0 &&
      errno != ENOENT) {
    return make_system_error(errno, "cannot remove '{}'", path);
  }
  return {};
}

Status rename_file(const std::string& old_path, const std::string& new_path) {
  const ScopedUnreferencedCall call;
  PAGEPOOL_ASSIGN(const ConfinedPath source, confine_entry(old_path));
  PAGEPOOL_ASSIGN(const ConfinedPath target, confine_entry(new_path));
  if (::renameat(source.directory_descriptor, source.name.c_str(), target.directory_descriptor,
                 target.name.c_str()) != 0) {
    return make_system_error(errno, "cannot rename '{}' to '{}'", old_path, new_path);
  }
  return {};
}

}  // namespace pagepool
