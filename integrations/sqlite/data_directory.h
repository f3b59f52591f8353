#pragma once

#include <chrono>
#include <cstdint>
#include <pagepool/pagepool.hpp>

namespace pagepool::sqlite {

using CreationTime = std::chrono::sys_time<std::chrono::nanoseconds>;

// Tells a server's data directory from all others, its restored copies included.
struct DirectoryIdentity {
  bool operator==(const DirectoryIdentity&) const = default;

  std::uint64_t device_number;
  std::uint64_t inode_number;
  // Unlike the numbers, it survives a remount. It is the epoch if the file system records none.
  CreationTime creation_time;
};

// Describes the inode of pagepool_open_lock_descriptor(), which is the same across restarts.
[[nodiscard]] DirectoryIdentity get_directory_identity(pagepool_handle* handle);

}  // namespace pagepool::sqlite
