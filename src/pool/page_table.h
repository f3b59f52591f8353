#pragma once

#include <cstdint>
#include <optional>

#include "layout/shared_state.h"

namespace pagepool {

// The version of a page that may be in an unloaded leaf; see pool/loaded_leaves.h. It is lower than
// that of any write since the start, and no entry has it.
inline constexpr Lsn kUnloadedLsn = 1;

// The page table fields of one page. Both are null if the page's leaf does not exist.
struct PageRecord {
  Atomic<PageEntry>* entry = nullptr;
  Atomic<std::uint32_t>* checksum = nullptr;
};

// A PageRecord with a value that its entry had while it belonged to the page. The page still has
// that value, unless it is 0, if a later load or compare-and-swap of `entry` finds it.
struct ObservedRecord : PageRecord {
  PageEntry value;
};

// Returns the link to the node that follows `index` in `queue`.
[[nodiscard]] inline Atomic<NodeIndex>& get_next_node(const SharedState& shared, NodeQueue& queue,
                                                      NodeIndex index) {
  return index == 0 ? queue.first_node : shared.next_nodes[index];
}

// The radix tree of each volume: two levels of branches and one of leaves.
class PageTable {
 public:
  explicit PageTable(const SharedState& shared, NodeUser user = NodeUser::kWriter)
      : shared_(shared), user_(user) {}

  // The volume of `key` need not exist. If the page is removed meanwhile, the result can belong to
  // another page.
  [[nodiscard]] PageRecord find_record(PageKey key) const {
    return walk_tree(key, [](const Atomic<NodeIndex>& link, int /*level*/) { return link.load(); });
  }

  [[nodiscard, gnu::always_inline]] ObservedRecord observe_record(PageKey key) const {
    const Atomic<std::uint64_t>& reuse_count = shared_.header->node_supply.reuse_count;
    while (true) {
      const std::uint64_t initial_reuse_count = reuse_count.load();
      const PageRecord record = find_record(key);
      const PageEntry value = record.entry == nullptr ? PageEntry() : record.entry->load();
      if (reuse_count.load() == initial_reuse_count) [[likely]] {
        return {record, value};
      }
    }
  }

  [[nodiscard]] PageEntry load_entry(PageKey key) const { return observe_record(key).value; }

  // Adds missing nodes. Returns null fields if that fails. For a NodeUser.
  [[nodiscard]] PageRecord create_record(PageKey key);

  // Completes the addition of a node that a killed NodeUser began. For its successor.
  void finish_allocation();

  // Records that the newest version of a page is on disk. For recovery.
  Status restore_version(PageKey key, PageVersion version);

  // Returns the LSN of the newest published version, or kUnloadedLsn. Call it inside a step.
  [[nodiscard]] Lsn load_lsn(PageKey key) const;

  // Returns that LSN with its checksum. While the wal_writer is publishing the page, the checksum
  // may still be the previous one; the LSN is then at least LogState::published_lsn as loaded
  // before this call.
  [[nodiscard]] PageVersion load_version(PageKey key) const;

 private:
  // False for index 0 too, which wraps around. See SharedState::maps_all_nodes().
  [[nodiscard]] bool is_mapped_node(NodeIndex index) const {
    return index - 1 < shared_.nodes.size() - 1;
  }

  template <typename FollowLink>
  [[nodiscard]] PageRecord walk_tree(PageKey key, FollowLink follow_link) const {
    constexpr std::uint32_t kBranchMask = (1U << kBranchBitCount) - 1;
    const std::uint32_t leaf_number = key.page_number >> kLeafBitCount;
    if (get_volume_index(key.volume_id) >= shared_.get_used_volumes().size()) return {};
    VolumeSlot& volume = shared_.volumes[get_volume_index(key.volume_id)];
    NodeIndex index = follow_link(volume.roots[leaf_number >> 2 * kBranchBitCount], 2);
#pragma GCC unroll 2
    for (int level = 1; level >= 0; --level) {
      if (!is_mapped_node(index)) return {};
      const std::uint32_t child_index = leaf_number >> level * kBranchBitCount & kBranchMask;
      index = follow_link(shared_.nodes[index].branch.children[child_index], level);
    }
    if (!is_mapped_node(index)) return {};
    PageTableLeaf& leaf = shared_.nodes[index].leaf;
    const std::uint32_t page_index = key.page_number % kPagesPerLeaf;
    return {&leaf.entries[page_index], &leaf.checksums[page_index]};
  }

  [[nodiscard]] NodeUserState& get_user_state(NodeUser user) const;
  // Stores an empty node in `link`, unless there is no memory for one.
  void allocate_node(Atomic<NodeIndex>& link, int level);

  const SharedState& shared_;
  NodeUser user_;
};

}  // namespace pagepool
