#include "pool/node_reclaimer.h"

#include <algorithm>

namespace pagepool {
namespace {

constexpr std::uint32_t kMaxNodesPerStep = 4096;

void push_node(const SharedState& shared, Atomic<NodeIndex>& list, NodeIndex index) {
  while (true) {
    const NodeIndex first_index = list.load();
    shared.next_nodes[index].store(first_index);
    if (list.compare_and_swap(first_index, index)) return;
  }
}

}  // namespace

bool NodeReclaimer::unlink_nodes(VolumeId volume_id, std::uint32_t page_count) {
  std::uint32_t remaining_node_count = kMaxNodesPerStep;
  return unlink_subtrees(shared_.volumes[get_volume_index(volume_id)].roots,
                         std::uint64_t{1} << 2 * kBranchBitCount,
                         divide_rounding_up(page_count, kPagesPerLeaf), remaining_node_count);
}

// NOLINTNEXTLINE(misc-no-recursion): the tree has three levels.
bool NodeReclaimer::unlink_subtrees(std::span<Atomic<NodeIndex>> links,
                                    std::uint64_t leaves_per_link,
                                    std::uint64_t retained_leaf_count,
                                    std::uint32_t& remaining_node_count) {
  for (Atomic<NodeIndex>& link : links) {
    const std::uint64_t retained_count = std::min(retained_leaf_count, leaves_per_link);
    retained_leaf_count -= retained_count;
    const NodeIndex index = retained_count == leaves_per_link ? 0 : link.load();
    if (index == 0) continue;
    if (leaves_per_link > 1 &&
        !unlink_subtrees(shared_.nodes[index].branch.children, leaves_per_link >> kBranchBitCount,
                         retained_count, remaining_node_count)) {
      return false;
    }
    if (retained_count != 0) continue;
    link.store(0);
    push_node(shared_, shared_.header->node_lists.first_unlinked, index);
    if (--remaining_node_count == 0) return false;
  }
  return true;
}

void NodeReclaimer::start_grace_period() {
  boundary_index_ = shared_.header->node_lists.first_unlinked.load();
  if (boundary_index_ == 0) return;
  // The step of a killed process ends when its slot is freed. That covers the supervisor, which has
  // no steps and uses the page table only for frames that were held at a kill.
  for (const ProcessSlot& slot : shared_.get_used_slots()) {
    const std::uint64_t step_count = slot.step_count.load();
    if (step_count % 2 == 1) running_steps_.push_back({&slot, step_count});
  }
}

void NodeReclaimer::free_first_node(Atomic<NodeIndex>& list) {
  const NodeIndex index = list.load();
  list.store(shared_.next_nodes[index].load());
  push_node(shared_, shared_.header->node_lists.first_free, index);
}

bool NodeReclaimer::free_nodes() {
  if (boundary_index_ == 0) {
    start_grace_period();
    return boundary_index_ != 0;
  }
  std::erase_if(running_steps_, [](const RunningStep& step) {
    return step.slot->step_count.load() != step.step_count;
  });
  if (!running_steps_.empty()) return false;
  Atomic<NodeIndex>& older_nodes = shared_.next_nodes[boundary_index_];
  for (std::uint32_t node_count = 0; older_nodes.load() != 0; ++node_count) {
    if (node_count == kMaxNodesPerStep) return true;
    free_first_node(older_nodes);
  }
  // If newer nodes precede the boundary, it is freed with them.
  Atomic<NodeIndex>& unlinked_nodes = shared_.header->node_lists.first_unlinked;
  if (unlinked_nodes.load() == boundary_index_) free_first_node(unlinked_nodes);
  boundary_index_ = 0;
  return unlinked_nodes.load() != 0;
}

// With one taker, a node cannot leave the list and return between the load and the swap.
NodeIndex take_free_node(const SharedState& shared) {
  Atomic<NodeIndex>& list = shared.header->node_lists.first_free;
  while (true) {
    const NodeIndex index = list.load();
    if (index == 0 || list.compare_and_swap(index, shared.next_nodes[index].load())) return index;
  }
}

}  // namespace pagepool
