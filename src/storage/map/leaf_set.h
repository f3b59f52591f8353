#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "storage/map/leaf.h"

namespace pagepool {

// The leaves of a key range in private memory. Any other leaf of the range has no written page.
class LeafSet {
 public:
  // Both keys are those of leaves.
  LeafSet(MapKey first_key, MapKey end_key) : first_key_(first_key), end_key_(end_key) {}

  [[nodiscard]] MapKey get_first_key() const { return first_key_; }
  [[nodiscard]] MapKey get_end_key() const { return end_key_; }
  // In key order.
  [[nodiscard]] std::span<const std::shared_ptr<Leaf>> get_leaves() const { return leaves_; }
  // Returns null if the set lacks the leaf.
  [[nodiscard]] Leaf* find_leaf(MapKey leaf_key) const;

  // `leaf` may share the buffer into which it was read.
  void add_leaf(std::shared_ptr<Leaf> leaf);
  // Returns the leaf of `key`. One that is missing is added, with `lsn` for all its pages.
  Leaf& find_or_add_leaf(MapKey key, Lsn lsn = kUnwrittenLsn);
  void apply_truncation(const MapTruncation& truncation);

 private:
  [[nodiscard]] std::size_t count_leaves_below(MapKey key) const;

  MapKey first_key_;
  MapKey end_key_;
  std::vector<MapKey> keys_;  // Of `leaves_`, so that a search touches no leaf.
  std::vector<std::shared_ptr<Leaf>> leaves_;
};

}  // namespace pagepool
