#include "sqlite/data_directory.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace pagepool::sqlite {

DirectoryIdentity get_directory_identity(pagepool_handle* handle) {
  int descriptor = -1;
  throw_on_error(pagepool_open_lock_descriptor(handle, &descriptor));
  struct statx status {};
  const int system_errno =
      ::statx(descriptor, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) == 0 ? 0 : errno;
  ::close(descriptor);
  if (system_errno != 0) {
    throw std::system_error(system_errno, std::generic_category(),
                            "cannot identify the data directory");
  }
  DirectoryIdentity identity{makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino};
  if ((status.stx_mask & STATX_BTIME) != 0) {
    identity.creation_time = CreationTime(std::chrono::seconds(status.stx_btime.tv_sec) +
                                          std::chrono::nanoseconds(status.stx_btime.tv_nsec));
  }
  return identity;
}

}  // namespace pagepool::sqlite
