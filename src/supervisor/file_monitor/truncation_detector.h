#pragma once

#include <cstdint>
#include <memory>

#include "platform/pinned_path.h"

namespace pagepool {

// Tells whether a file has been shortened at any time, even if it has its old size again, as after
// `cp` onto it. It modifies a private mapping of the file's last page, which the kernel discards,
// in every child of fork() too, when a truncation removes that page.
class TruncationDetector {
 public:
  TruncationDetector() = default;  // Detects nothing.
  // `file_size_bytes` is a size above 0 that the file has reached.
  static Result<TruncationDetector> create(const PinnedPath& file, std::uint64_t file_size_bytes);

  // Raises SIGBUS if the file is shorter now, so check its size first.
  [[nodiscard]] bool was_truncated() const;

 private:
  std::shared_ptr<volatile std::uint64_t> marker_;
};

}  // namespace pagepool
