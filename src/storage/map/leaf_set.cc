#include "storage/map/leaf_set.h"

#include <algorithm>

namespace pagepool {

std::size_t LeafSet::count_leaves_below(MapKey key) const {
  return std::ranges::lower_bound(keys_, key) - keys_.begin();
}

Leaf* LeafSet::find_leaf(MapKey leaf_key) const {
  const std::size_t index = count_leaves_below(leaf_key);
  return index < keys_.size() && keys_[index] == leaf_key ? leaves_[index].get() : nullptr;
}

void LeafSet::add_leaf(std::shared_ptr<Leaf> leaf) {
  const auto index = static_cast<std::ptrdiff_t>(count_leaves_below(leaf->first_key));
  keys_.insert(keys_.begin() + index, leaf->first_key);
  leaves_.insert(leaves_.begin() + index, std::move(leaf));
}

Leaf& LeafSet::find_or_add_leaf(MapKey key, Lsn lsn) {
  if (Leaf* leaf = find_leaf(get_leaf_key(key))) return *leaf;
  const auto leaf = std::make_shared<Leaf>();
  leaf->first_key = get_leaf_key(key);
  leaf->versions.fill(lsn);
  add_leaf(leaf);
  return *leaf;
}

void LeafSet::apply_truncation(const MapTruncation& truncation) {
  const MapKey first_key = make_map_key(truncation.volume_index, truncation.page_count);
  for (std::size_t index = count_leaves_below(get_leaf_key(first_key));
       index < keys_.size() && get_key_volume_index(keys_[index]) == truncation.volume_index;
       ++index) {
    leaves_[index]->truncate_pages(first_key > keys_[index] ? first_key - keys_[index] : 0);
  }
}

}  // namespace pagepool
