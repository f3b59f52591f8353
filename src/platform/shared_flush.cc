#include "platform/shared_flush.h"

#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include "platform/file_extents.h"

namespace pagepool {
namespace {

// With data=journal, or software encryption, ext4 accepts O_DIRECT and uses the page cache.
bool supports_direct_writes(const File& file) {
  struct statx status {};
  return ::statx(file.get_descriptor(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &status) == 0 &&
         (status.stx_mask & STATX_DIOALIGN) != 0 && status.stx_dio_offset_align != 0;
}

// With a realtime device, XFS keeps the data of one file system on two devices.
bool has_realtime_device(const File& file) {
  fsxattr attributes{};
  return ::ioctl(file.get_descriptor(), FS_IOC_FSGETXATTR, &attributes) != 0 ||
         (attributes.fsx_xflags & (FS_XFLAG_REALTIME | FS_XFLAG_DAX)) != 0;
}

}  // namespace

bool can_share_flush(const File& file, const FileAttributes& log, SharedFlushPolicy policy) {
  const Result<FileAttributes> attributes = get_file_attributes(file);
  if (policy == SharedFlushPolicy::kOff || !attributes ||
      attributes->device_number != log.device_number) {
    return false;
  }
  if (policy == SharedFlushPolicy::kOn || has_file_system_type(file, TMPFS_MAGIC)) return true;
  return (has_file_system_type(file, EXT4_SUPER_MAGIC) ||
          has_file_system_type(file, XFS_SUPER_MAGIC)) &&
         supports_direct_writes(file) && !has_realtime_device(file) &&
         has_only_written_extents(file, attributes->size_bytes);
}

}  // namespace pagepool
