#include "pool/node_reclaimer.h"

#include <algorithm>

#include "pool/node_move.h"
#include "pool/page_table.h"

namespace pagepool {
namespace {

constexpr std::uint32_t kMaxNodesPerStep = 4096;

}  // namespace

NodeReclaimer::NodeReclaimer(const SharedState& shared)
    : shared_(shared), supply_(shared.header->node_supply) {
  finish_node_move(shared_, supply_.removal);
}

bool NodeReclaimer::unlink_nodes(VolumeId volume_id, std::uint32_t page_count) {
  std::uint32_t remaining_node_count = kMaxNodesPerStep;
  return unlink_subtrees(shared_.volumes[get_volume_index(volume_id)].roots, kTreeLevelCount - 1,
                         divide_rounding_up(page_count, kPagesPerLeaf), remaining_node_count);
}

// NOLINTNEXTLINE(misc-no-recursion): the tree has three levels.
bool NodeReclaimer::unlink_subtrees(std::span<Atomic<NodeIndex>> links, int level,
                                    std::uint64_t retained_leaf_count,
                                    std::uint32_t& remaining_node_count) {
  const std::uint64_t leaves_per_link = std::uint64_t{1} << level * kBranchBitCount;
  NodeQueue& queue = supply_.queues[level];
  for (Atomic<NodeIndex>& link : links) {
    const std::uint64_t retained_count = std::min(retained_leaf_count, leaves_per_link);
    retained_leaf_count -= retained_count;
    const NodeIndex index = retained_count == leaves_per_link ? 0 : link.load();
    if (index == 0) continue;
    if (level != 0 && !unlink_subtrees(shared_.nodes[index].branch.children, level - 1,
                                       retained_count, remaining_node_count)) {
      return false;
    }
    if (retained_count != 0) continue;
    get_next_node(shared_, queue, queue.tail.load()).store(index);
    unlink_node(shared_, supply_.removal, link, queue.tail);
    if (--remaining_node_count == 0) return false;
  }
  return true;
}

}  // namespace pagepool
