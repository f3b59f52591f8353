#pragma once

#include <cstddef>
#include <deque>
#include <optional>

#include "storage/map/leaf_batch.h"

namespace pagepool {

// Reads the leaves of a key range in key order, several batches ahead. No call blocks.
class LeafScan {
 public:
  static constexpr std::size_t kBatchLeafCount = 128;
  static constexpr std::size_t kMaxBatchCount = 4;

  // Both keys are those of leaves.
  LeafScan(StoreReader& reader, const StoredMap& map, MapKey first_key, MapKey end_key);

  [[nodiscard]] bool is_complete() const { return next_key_ >= end_key_ && batches_.empty(); }
  // Starts reads, and returns the next batch once it has ended. That is never outdated: the scan
  // repeats what a write-back has replaced.
  std::optional<LeafBatch> poll_batch();
  // Continues at `key`, or behind the batches that have started if they reach further.
  void skip_to_key(MapKey key) { next_key_ = std::max(next_key_, key); }

 private:
  void start_batches();

  StoreReader& reader_;
  const StoredMap& map_;
  MapKey next_key_;  // The end of the last batch that has started.
  MapKey end_key_;
  std::optional<DirectoryPartRead> part_;  // That of `next_key_`.
  std::deque<LeafBatch> batches_;
};

}  // namespace pagepool
