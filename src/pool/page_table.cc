#include "pool/page_table.h"

#include "pool/node_move.h"

namespace pagepool {

namespace {

// Adds one huge page after the first `populated_bytes` of the nodes.
Status add_node_memory(const SharedState& shared, std::uint64_t populated_bytes) {
  const std::uint64_t size_bytes = populated_bytes + kHugePageSizeBytes;
  PAGEPOOL_TRY(shared.extend_table(GrowingTable::kNextNodes,
                                   size_bytes / sizeof(PageTableNode) * sizeof(NodeIndex)));
  PAGEPOOL_TRY(shared.extend_table(GrowingTable::kNodes, size_bytes));
  std::byte* huge_page = reinterpret_cast<std::byte*>(shared.nodes.data()) + populated_bytes;
  PAGEPOOL_TRY(
      populate_memory({huge_page, kHugePageSizeBytes}, shared.get_config().metadata_backing));
  return {};
}

}  // namespace

void PageTable::allocate_node(Atomic<NodeIndex>& link, int level) {
  NodeSupply& supply = shared_.header->node_supply;
  NodeQueue& queue = supply.queues[level];
  while (queue.head.load() != queue.tail.load()) {
    const NodeIndex free_index = queue.head.load();
    supply.reuse_count.fetch_add(1);
    move_node(shared_, supply.allocation, link, free_index, queue.head,
              get_next_node(shared_, queue, free_index).load());
    if (free_index != 0) return;
  }
  const NodeIndex index = supply.last_populated.load() + 1;
  if (index >= shared_.nodes.size()) return;
  const std::uint64_t populated_bytes =
      index == 1 ? 0 : round_up(index * sizeof(PageTableNode), kHugePageSizeBytes);
  if ((index + 1) * sizeof(PageTableNode) > populated_bytes &&
      !add_node_memory(shared_, populated_bytes))
    return;
  move_node(shared_, supply.allocation, link, index, supply.last_populated, index);
}

void PageTable::finish_allocation() {
  finish_node_move(shared_, shared_.header->node_supply.allocation);
}

PageRecord PageTable::create_record(PageKey key) {
  // Recovery restores versions before it publishes their volumes.
  const std::uint32_t volume_index = get_volume_index(key.volume_id);
  if (volume_index >= shared_.volumes.size() || !shared_.extend_volumes(volume_index)) return {};
  return walk_tree(key, [this](Atomic<NodeIndex>& link, int level) {
    if (link.load() == 0) allocate_node(link, level);
    return link.load();
  });
}

Status PageTable::restore_version(PageKey key, PageVersion version) {
  const PageRecord record = create_record(key);
  if (record.entry == nullptr) {
    return make_error(ErrorCode::kResourceExhausted,
                      "cannot allocate page table memory for volume_id={} page_number={}",
                      key.volume_id, key.page_number);
  }
  record.checksum->store_release(version.checksum);
  record.entry->store_release(PageEntry::make_stored(version.lsn));
  return {};
}

Lsn PageTable::load_lsn(PageKey key) const { return load_version(key).lsn; }

PageVersion PageTable::load_version(PageKey key) const {
  while (true) {
    const ObservedRecord record = observe_record(key);
    const PageEntry entry = record.value;
    if (entry == PageEntry()) return {};
    const Lsn lsn = entry.is_resident() ? shared_.descriptors[entry.get_frame().index].lsn.load()
                                        : entry.get_lsn();
    const std::uint32_t checksum = lsn == kUnwrittenLsn ? 0 : record.checksum->load();
    if (record.entry->load() == entry) return {lsn, checksum};
  }
}

}  // namespace pagepool
