#pragma once

#include <cstdint>
#include <span>

#include "layout/shared_state.h"

namespace pagepool {

// Moves the page table nodes of removed pages from their tree to the queues of NodeSupply. For the
// checkpointer.
class NodeReclaimer {
 public:
  // Completes the removal of a node that a killed predecessor began.
  explicit NodeReclaimer(const SharedState& shared);

  // Unlinks nodes that cover only pages from `page_count` on. Those pages must have cleared entries
  // and no write in progress. Returns false if it must be called again, in another step.
  [[nodiscard]] bool unlink_nodes(VolumeId volume_id, std::uint32_t page_count);

 private:
  // `links` refer to nodes of `level`. The first `retained_leaf_count` leaves below them stay.
  bool unlink_subtrees(std::span<Atomic<NodeIndex>> links, int level,
                       std::uint64_t retained_leaf_count, std::uint32_t& remaining_node_count);

  const SharedState& shared_;
  NodeSupply& supply_;
};

}  // namespace pagepool
