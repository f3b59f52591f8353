#pragma once

#include <cstdint>
#include <string>

#include "platform/file.h"

namespace pagepool {

// Survives a rename and a remount, and differs in a copy.
struct FileIdentity {
  bool operator==(const FileIdentity&) const = default;

  std::uint64_t inode_number = 0;
  std::int64_t creation_time_ns = 0;  // 0 if the file system records none.
};

struct FileAttributes {
  // Exact while both files exist or are open, because only then is an inode number not reused.
  [[nodiscard]] bool is_same_file(const FileAttributes& other) const {
    return device_number == other.device_number &&
           identity.inode_number == other.identity.inode_number;
  }

  FileIdentity identity;
  std::uint64_t device_number = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t allocated_bytes = 0;
  std::uint32_t link_count = 0;
  std::uint32_t user_id = 0;
  std::uint32_t group_id = 0;
  std::uint32_t mode = 0;  // The type and permission bits of stat(2).
};

Result<FileAttributes> get_file_attributes(const File& file);
// Describes what `path` names now, even if `path` itself is pinned. Follows symbolic links.
Result<FileAttributes> get_file_attributes(const std::string& path);

// Whether the kernel knows that `file` has no name any more. It does not block.
[[nodiscard]] bool is_file_unlinked(const File& file);

// Gives `file` the user and group of `reference` if this process is root and may do so.
Status copy_file_owner(const FileAttributes& reference, const File& file);

}  // namespace pagepool
