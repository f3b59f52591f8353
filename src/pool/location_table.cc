#include "pool/location_table.h"

#include <algorithm>

#include "pool/loaded_leaves.h"
#include "pool/node_move.h"

namespace pagepool {
namespace {

constexpr std::uint32_t kMaxClearedNodesPerStep = 256;

constexpr std::uint64_t count_subtree_pages(int level) {
  return std::uint64_t{kPagesPerLeaf} << level * kBranchBitCount;
}

}  // namespace

// The first leaf has a link of its own, so that a small volume needs no branches.
template <typename FollowLink>
LocationNode* LocationTable::walk_tree(MapKey key, FollowLink follow_link) const {
  if (get_key_volume_index(key) >= shared_.get_used_volumes().size()) return nullptr;
  VolumeSlot& volume = shared_.volumes[get_key_volume_index(key)];
  const std::uint32_t page_number = get_key_page_number(key);
  int level = page_number < kPagesPerLeaf ? 0 : kTreeLevelCount - 1;
  Atomic<NodeIndex>* link = level == 0
                                ? &volume.first_location_leaf
                                : &volume.location_roots[page_number / count_subtree_pages(level)];
  while (true) {
    // A node that has been reused at another level gives any index.
    const NodeIndex index = follow_link(*link, level);
    if (index == 0 || index > store_.last_location_node.load() ||
        index >= shared_.location_nodes.size()) {
      return nullptr;
    }
    LocationNode& node = shared_.location_nodes[index];
    if (level-- == 0) return &node;
    link = &node.branch.children[page_number / count_subtree_pages(level) % (1 << kBranchBitCount)];
  }
}

LocationNode* LocationTable::find_leaf(MapKey key) const {
  return walk_tree(key, [](const Atomic<NodeIndex>& link, int /*level*/) { return link.load(); });
}

RecordLocation LocationTable::load_location(MapKey key) const {
  const LocationNode* leaf = find_leaf(key);
  return leaf == nullptr ? RecordLocation() : leaf->locations[key % kPagesPerLeaf].load();
}

Status LocationTable::allocate_node(Atomic<NodeIndex>& link) {
  if (const NodeIndex index = store_.first_free_location_node.load(); index != 0) {
    link_node(shared_, store_.location_node_move, link, index, store_.first_free_location_node,
              shared_.location_nodes[index].next_free_node.load());
    return {};
  }
  const NodeIndex index = store_.last_location_node.load() + 1;
  if (index >= shared_.location_nodes.size()) {
    return make_error(ErrorCode::kResourceExhausted, "all {} nodes for locations are in use",
                      shared_.location_nodes.size());
  }
  PAGEPOOL_TRY(populate_node(shared_, GrowingTable::kLocationNodes, index, sizeof(LocationNode)));
  link_node(shared_, store_.location_node_move, link, index, store_.last_location_node, index);
  return {};
}

Result<LocationNode*> LocationTable::create_leaf(MapKey key) {
  finish_node_move(shared_, store_.location_node_move);
  PAGEPOOL_TRY(shared_.extend_volumes(get_key_volume_index(key)));
  Status status;
  LocationNode* leaf = walk_tree(key, [&](Atomic<NodeIndex>& link, int /*level*/) {
    if (link.load() == 0) status = allocate_node(link);
    return link.load();
  });
  PAGEPOOL_TRY(std::move(status));
  return leaf;
}

Result<RecordLocation> LocationTable::exchange_location(MapKey key, RecordLocation location) {
  if (!LoadedLeaves(shared_).is_leaf_loaded(key)) return RecordLocation();
  LocationNode* leaf = find_leaf(key);
  if (leaf == nullptr) {
    if (location.is_none()) return RecordLocation();
    PAGEPOOL_ASSIGN(leaf, create_leaf(key));
  }
  return leaf->locations[key % kPagesPerLeaf].exchange(location);
}

Status LocationTable::store_leaf(MapKey leaf_key, std::span<const RecordLocation> locations) {
  if (find_leaf(leaf_key) == nullptr && std::ranges::all_of(locations, &RecordLocation::is_none))
    return {};
  PAGEPOOL_ASSIGN(LocationNode* const leaf, create_leaf(leaf_key));
  // Nobody reads them until the leaf is marked as loaded.
  copy_shared_bytes(leaf->locations.data(), locations.data(), locations.size_bytes());
  return {};
}

bool LocationTable::clear_locations(std::uint32_t volume_index, std::uint32_t page_count,
                                    const Visitor& visit) {
  if (volume_index >= shared_.get_used_volumes().size()) return true;
  finish_node_move(shared_, store_.location_node_move);
  VolumeSlot& volume = shared_.volumes[volume_index];
  std::uint32_t remaining_node_count = kMaxClearedNodesPerStep;
  return clear_subtrees({&volume.first_location_leaf, 1}, 0, page_count, remaining_node_count,
                        visit) &&
         clear_subtrees(volume.location_roots, kTreeLevelCount - 1,
                        page_count <= kPagesPerLeaf ? 0 : page_count, remaining_node_count, visit);
}

// `links` refer to nodes of `level`. The first `retained_count` pages below them stay.
// NOLINTNEXTLINE(misc-no-recursion): the tree has three levels.
bool LocationTable::clear_subtrees(std::span<Atomic<NodeIndex>> links, int level,
                                   std::uint64_t retained_count,
                                   std::uint32_t& remaining_node_count, const Visitor& visit) {
  for (Atomic<NodeIndex>& link : links) {
    const std::uint64_t count = std::min(retained_count, count_subtree_pages(level));
    retained_count -= count;
    const NodeIndex index = count == count_subtree_pages(level) ? 0 : link.load();
    if (index == 0) continue;
    LocationNode& node = shared_.location_nodes[index];
    if (level == 0) {
      for (Atomic<RecordLocation>& element : std::span(node.locations).subspan(count)) {
        const RecordLocation location = element.load();
        if (location.is_none()) continue;
        element.store_release({});
        visit(location);
      }
    } else if (!clear_subtrees(node.branch.children, level - 1, count, remaining_node_count,
                               visit)) {
      return false;
    }
    if (count != 0) continue;
    node.next_free_node.store(store_.first_free_location_node.load());
    unlink_node(shared_, store_.location_node_move, link, store_.first_free_location_node);
    if (--remaining_node_count == 0) return false;
  }
  return true;
}

MapKey LocationTable::visit_next_leaf(
    MapKey leaf_key, const std::function<void(MapKey, RecordLocation)>& visit) const {
  while (leaf_key >> 32 < shared_.get_used_volumes().size()) {
    int last_level = 0;
    const LocationNode* leaf = walk_tree(leaf_key, [&](const Atomic<NodeIndex>& link, int level) {
      last_level = level;
      return link.load();
    });
    if (leaf == nullptr) {
      leaf_key = round_up(leaf_key + 1, count_subtree_pages(last_level));
      continue;
    }
    for (const Atomic<RecordLocation>& element : leaf->locations) {
      if (const RecordLocation location = element.load(); !location.is_none())
        visit(leaf_key, location);
      ++leaf_key;
    }
    return leaf_key;
  }
  return kMapKeyEnd;
}

}  // namespace pagepool
