#include "pool/node_move.h"

namespace pagepool {
namespace {

std::int64_t get_field_offset(const SharedState& shared, Atomic<NodeIndex>& field) {
  return reinterpret_cast<std::byte*>(&field) - reinterpret_cast<std::byte*>(shared.header);
}

Atomic<NodeIndex>& get_field(const SharedState& shared, std::int64_t offset_bytes) {
  return *reinterpret_cast<Atomic<NodeIndex>*>(reinterpret_cast<std::byte*>(shared.header) +
                                               offset_bytes);
}

void move_node(const SharedState& shared, NodeMove& move, const NodeMove::Stores& stores) {
  move.stores = stores;
  move.is_pending.store_release(true);
  finish_node_move(shared, move);
}

}  // namespace

void link_node(const SharedState& shared, NodeMove& move, Atomic<NodeIndex>& link, NodeIndex index,
               Atomic<NodeIndex>& cursor, NodeIndex cursor_value) {
  move_node(
      shared, move,
      {get_field_offset(shared, link), get_field_offset(shared, cursor), 0, index, cursor_value});
}

void unlink_node(const SharedState& shared, NodeMove& move, Atomic<NodeIndex>& link,
                 Atomic<NodeIndex>& cursor) {
  const NodeIndex index = link.load();
  move_node(shared, move,
            {get_field_offset(shared, link), get_field_offset(shared, cursor), index, 0, index});
}

void finish_node_move(const SharedState& shared, NodeMove& move) {
  if (!move.is_pending.load()) return;
  const NodeMove::Stores& stores = move.stores;
  Atomic<NodeIndex>& link = get_field(shared, stores.link_offset_bytes);
  link.compare_and_swap(stores.old_link_value, stores.link_value);
  if (link.load() == stores.link_value)
    get_field(shared, stores.cursor_offset_bytes).store(stores.cursor_value);
  move.is_pending.store_release(false);
}

Status populate_node(const SharedState& shared, GrowingTable table, NodeIndex index,
                     std::uint64_t node_size_bytes) {
  const std::uint64_t populated_bytes =
      index == 1 ? 0 : round_up(index * node_size_bytes, kHugePageSizeBytes);
  if ((index + 1) * node_size_bytes <= populated_bytes) return {};
  const std::uint64_t size_bytes = populated_bytes + kHugePageSizeBytes;
  if (table == GrowingTable::kNodes) {
    PAGEPOOL_TRY(shared.extend_table(GrowingTable::kNextNodes,
                                     size_bytes / node_size_bytes * sizeof(NodeIndex)));
  }
  PAGEPOOL_TRY(shared.extend_table(table, size_bytes));
  PAGEPOOL_TRY(
      populate_memory({shared.get_table_memory(table).data() + populated_bytes, kHugePageSizeBytes},
                      shared.get_config().metadata_backing));
  return {};
}

}  // namespace pagepool
