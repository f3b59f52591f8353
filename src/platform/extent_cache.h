#pragma once

#include <cstdint>

#include "platform/file.h"

namespace pagepool {

// io_uring starts a direct read in the submitting thread, and asks the file system not to wait.
// Only XFS always complies. ext4 waits for extents that are not in memory, and btrfs for its locks.
class ExtentCache {
 public:
  ExtentCache() = default;
  // For all files on the file system of `file`.
  explicit ExtentCache(const File& file);

  // Whether starting a read of `range` could wait for the file system's metadata. Does not block.
  [[nodiscard]] bool may_block(int descriptor, FileRange range) const;

 private:
  std::int64_t file_system_type_ = 0;
};

}  // namespace pagepool
