#pragma once

#include <cstdint>
#include <vector>

#include "base/page_key.h"

namespace pagepool {

// The page images above the log's tail that are already durable in their volume and checksum files.
// It is private to one checkpointer: a successor writes those pages again.
class EarlyCheckpoints {
 public:
  explicit EarlyCheckpoints(std::uint64_t log_block_count) : bits_(log_block_count) {}

  [[nodiscard]] bool contains(Lsn lsn) const { return bits_[lsn % bits_.size()]; }
  void add_image(Lsn lsn) { bits_[lsn % bits_.size()] = true; }

  // Call it before the tail moves from `first_lsn` to `end_lsn`, which frees those log positions.
  void remove_range(Lsn first_lsn, Lsn end_lsn) {
    for (Lsn lsn = first_lsn; lsn < end_lsn; ++lsn) bits_[lsn % bits_.size()] = false;
  }

 private:
  std::vector<bool> bits_;
};

}  // namespace pagepool
