#pragma once

#include "layout/shared_state.h"

// How nodes enter and leave the trees of the page table and of the locations.
namespace pagepool {

// Stores `index` in a link of a tree and `cursor_value` in `cursor`, unless another process has
// filled the link. After a kill, either neither has changed or finish_node_move() stores both.
void link_node(const SharedState& shared, NodeMove& move, Atomic<NodeIndex>& link, NodeIndex index,
               Atomic<NodeIndex>& cursor, NodeIndex cursor_value);

// Clears `link` and stores its node's index in `cursor`, with the same guarantee.
void unlink_node(const SharedState& shared, NodeMove& move, Atomic<NodeIndex>& link,
                 Atomic<NodeIndex>& cursor);

// Completes `move` if it is pending. A successor calls it before any other work.
void finish_node_move(const SharedState& shared, NodeMove& move);

// Gives element `index` of `table` its memory, if all earlier elements have theirs.
Status populate_node(const SharedState& shared, GrowingTable table, NodeIndex index,
                     std::uint64_t node_size_bytes);

}  // namespace pagepool
