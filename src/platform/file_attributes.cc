#include "platform/file_attributes.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cerrno>

#include "platform/pinned_path.h"

namespace pagepool {
namespace {

Result<FileAttributes> read_attributes(int descriptor, const char* name, int flags,
                                       const std::string& path) {
  struct statx status {};
  // Without the other timestamps, whose query would make the next write update the inode.
  constexpr unsigned kMask = STATX_TYPE | STATX_MODE | STATX_NLINK | STATX_UID | STATX_GID |
                             STATX_INO | STATX_SIZE | STATX_BLOCKS | STATX_BTIME;
  if (::statx(descriptor, name, flags, kMask, &status) != 0) {
    return make_system_error(errno, "cannot get the attributes of '{}'", path);
  }
  const statx_timestamp creation_time =
      (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : statx_timestamp{};
  return FileAttributes{
      .identity = {status.stx_ino, creation_time.tv_sec * 1'000'000'000 + creation_time.tv_nsec},
      .device_number = makedev(status.stx_dev_major, status.stx_dev_minor),
      .size_bytes = status.stx_size,
      .allocated_bytes = status.stx_blocks * 512,
      .link_count = status.stx_nlink,
      .user_id = status.stx_uid,
      .group_id = status.stx_gid,
      .mode = status.stx_mode};
}

}  // namespace

Result<FileAttributes> get_file_attributes(const File& file) {
  return read_attributes(file.get_descriptor(), "", AT_EMPTY_PATH, file.get_path());
}

Result<FileAttributes> get_file_attributes(const std::string& path) {
  const ResolvedPath resolved = resolve_pinned_path(path);
  return read_attributes(resolved.get_directory_descriptor(), resolved.name, /*flags=*/0, path);
}

bool is_file_unlinked(const File& file) {
  struct statx status {};
  return ::statx(file.get_descriptor(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_NLINK,
                 &status) == 0 &&
         status.stx_nlink == 0;
}

Status copy_file_owner(const FileAttributes& reference, const File& file) {
  if (reference.user_id == 0 || ::geteuid() != 0) return {};
  // Root in a container may lack CAP_CHOWN (EPERM), or a mapping for that user (EINVAL).
  if (::fchown(file.get_descriptor(), reference.user_id, reference.group_id) != 0 &&
      errno != EPERM && errno != EINVAL) {
    return make_system_error(errno, "cannot set the owner of '{}' to uid={}", file.get_path(),
                             reference.user_id);
  }
  return {};
}

}  // namespace pagepool
