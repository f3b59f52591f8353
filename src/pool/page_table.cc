#include "pool/page_table.h"

#include "pool/loaded_leaves.h"
#include "pool/node_move.h"

namespace pagepool {

NodeUserState& PageTable::get_user_state(NodeUser user) const {
  return shared_.header->node_supply.users[static_cast<std::size_t>(user)];
}

void PageTable::allocate_node(Atomic<NodeIndex>& link, int level) {
  NodeSupply& supply = shared_.header->node_supply;
  NodeUserState& own = get_user_state(user_);
  NodeQueue& queue = supply.queues[level];
  while (user_ == NodeUser::kWriter && queue.head.load() != queue.tail.load()) {
    const NodeIndex free_index = queue.head.load();
    supply.reuse_count.fetch_add(1);
    link_node(shared_, own.allocation, link, free_index, queue.head,
              get_next_node(shared_, queue, free_index).load());
    if (link.load() != 0) return;
  }
  while (true) {
    const NodeClaim claim = supply.last_claim.load();
    get_user_state(claim.user).last_claimed.store_maximum(claim.index);
    if (const NodeIndex index = own.last_claimed.load(); index > own.last_linked.load())
      return link_node(shared_, own.allocation, link, index, own.last_linked, index);
    const NodeIndex index = claim.index + 1;
    if (index >= shared_.nodes.size() ||
        !populate_node(shared_, GrowingTable::kNodes, index, sizeof(PageTableNode))) {
      return;
    }
    supply.last_claim.compare_and_swap(claim, {index, user_});
  }
}

void PageTable::finish_allocation() { finish_node_move(shared_, get_user_state(user_).allocation); }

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
  const bool is_loaded = LoadedLeaves(shared_).is_version_loaded(key);
  while (true) {
    const ObservedRecord record = observe_record(key);
    const PageEntry entry = record.value;
    if (entry == PageEntry()) return {is_loaded ? kUnwrittenLsn : kUnloadedLsn};
    const Lsn lsn = entry.is_resident() ? shared_.descriptors[entry.get_frame().index].lsn.load()
                                        : entry.get_lsn();
    const std::uint32_t checksum = lsn == kUnwrittenLsn ? 0 : record.checksum->load();
    if (record.entry->load() == entry) return {lsn, checksum};
  }
}

}  // namespace pagepool
