#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/result.h"

namespace pagepool {

// The accounting of vm.overcommit_memory=2.
struct CommitLimit {
  std::uint64_t total_memory_bytes;  // Of the host, including hugetlb pages.
  // What new segments may use. It excludes the kernel's reserves and one for the server's
  // processes.
  std::int64_t headroom_bytes;
};

// Returns nothing in the other overcommit modes. Tests pass a `root_directory` that contains /proc.
[[nodiscard]] std::optional<CommitLimit> read_commit_limit(const std::string& root_directory = "");

// Fails with kResourceExhausted unless segments of `size_bytes` fit into the commit limit, if any.
Status check_commit_headroom(std::uint64_t size_bytes, const std::string& root_directory = "");

}  // namespace pagepool
