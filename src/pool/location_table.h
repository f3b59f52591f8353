#pragma once

#include <functional>
#include <span>

#include "layout/shared_state.h"

namespace pagepool {

// The location of each page's record in the stored map, for the leaves that are loaded. Only the
// checkpointer changes it.
class LocationTable {
 public:
  using Visitor = std::function<void(RecordLocation)>;

  explicit LocationTable(const SharedState& shared)
      : shared_(shared), store_(shared.header->store) {}

  // Any process may call it. If a sealed truncation removes the page meanwhile, the result is
  // arbitrary.
  [[nodiscard]] RecordLocation load_location(MapKey key) const;

  // Returns the previous location. Has no effect, and returns none, if the leaf is unloaded. Fails
  // without an effect if there is no memory for a node.
  Result<RecordLocation> exchange_location(MapKey key, RecordLocation location);

  // Stores all locations of the leaf that starts at `leaf_key`, which may be unloaded.
  Status store_leaf(MapKey leaf_key, std::span<const RecordLocation> locations);

  // Removes the locations of `volume_index` from `page_count` on, and passes each to `visit`.
  // Returns false if it must be called again, in another step.
  [[nodiscard]] bool clear_locations(std::uint32_t volume_index, std::uint32_t page_count,
                                     const Visitor& visit);

  // Visits the locations of the first leaf at or after `leaf_key` that has a node. Returns the key
  // at which the next call continues, or kMapKeyEnd.
  [[nodiscard]] MapKey visit_next_leaf(
      MapKey leaf_key, const std::function<void(MapKey, RecordLocation)>& visit) const;

 private:
  // Follows the links towards the leaf of `key`. `follow_link` gets each with the level below it.
  template <typename FollowLink>
  [[nodiscard]] LocationNode* walk_tree(MapKey key, FollowLink follow_link) const;
  [[nodiscard]] LocationNode* find_leaf(MapKey key) const;
  Result<LocationNode*> create_leaf(MapKey key);
  Status allocate_node(Atomic<NodeIndex>& link);
  bool clear_subtrees(std::span<Atomic<NodeIndex>> links, int level, std::uint64_t retained_count,
                      std::uint32_t& remaining_node_count, const Visitor& visit);

  const SharedState& shared_;
  StoreState& store_;
};

}  // namespace pagepool
