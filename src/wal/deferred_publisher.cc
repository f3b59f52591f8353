#include "wal/deferred_publisher.h"

#include "wal/batch_record.h"

namespace pagepool {

void DeferredPublisher::add_write(const BatchedWrite& write) {
  if (write.result.code == ErrorCode::kOk &&
      shared_.channels[write.channel_index].get_write(write.position).deferral.is_deferred) {
    writes_.push_back(write);
  }
}

void DeferredPublisher::answer_writes(std::vector<SlotIndex>& slot_indexes) {
  // A deposed primary publishes uncommitted batches, whose versions the next term can assign again.
  if (shared_.get_config().is_group_member &&
      (shared_.header->stream.applied_mode.load().source == LogSource::kStream ||
       shared_.header->member.forced_detach_lsn.load() > shared_.header->log.published_lsn.load()))
    writes_.clear();
  const Lsn blocks_per_page = shared_.get_config().get_blocks_per_page();
  for (; !writes_.empty(); writes_.pop_front()) {
    const BatchedWrite& write = writes_.front();
    Channel& channel = shared_.channels[write.channel_index];
    if (channel.completed_count.load() > write.position) continue;
    const Lsn end_lsn =
        write.result.lsn + channel.get_write(write.position).page_count * blocks_per_page;
    const Lsn published_lsn = shared_.header->log.published_lsn.load();
    if (end_lsn > published_lsn + shared_.get_config().get_deferred_block_count()) return;
    // A killed predecessor may have added pages without raising `end_lsn`.
    state_.first_lsn.store_maximum(published_lsn);
    visit_pages(shared_, write, [this](const StagedPage& page, Lsn lsn) { add_page(page, lsn); });
    // One store makes all pages of the write visible.
    state_.end_lsn.store_maximum(end_lsn - blocks_per_page + 1);
    Atomic<Lsn>& early_version = channel.get_early_version(write.position);
    if (early_version.load() != 0) continue;  // The client has ordered the write itself.
    // A stop could end the wal_writer right after the answer.
    if (shared_.header->restart.has_reached(RestartStage::kDraining)) continue;
    early_version.store(write.result.lsn);
    slot_indexes.push_back(channel.owner_slot_index.load());
  }
}

void DeferredPublisher::add_page(const StagedPage& page, Lsn lsn) {
  const Lsn previous_lsn = get_newest_lsn(page.key).load();
  if (previous_lsn >= lsn) return;  // A predecessor added it.
  DeferredPageRecord& record = get_record(lsn);
  record.key.store_release(page.key);
  record.frame_index.store_release(page.frame.index);
  record.previous_lsn.store_release(previous_lsn);
  get_newest_lsn(page.key).store_release(lsn);
}

void DeferredPublisher::discard_pages() {
  if (is_empty()) return;
  if (shared_.get_config().is_group_member)
    shared_.header->group.discarded_term.store(shared_.header->stream.primary_term.load());
  state_.discarded_lsn.store(get_end_lsn());
  state_.first_lsn.store(get_end_lsn());
}

void DeferredPublisher::take_waiters(std::vector<SlotIndex>& slot_indexes) {
  if (!state_.has_had_waiters.load()) return;
  const Lsn decided_lsn = get_decided_lsn();
  const SlotIndex slot_count = shared_.header->used_slot_count.load();
  for (SlotIndex index = 0; index < slot_count; ++index) {
    const Lsn awaited_lsn = state_.awaited_lsns[index].load();
    if (awaited_lsn == 0 || awaited_lsn >= decided_lsn) continue;
    state_.awaited_lsns[index].store(0);
    slot_indexes.push_back(index);
  }
}

}  // namespace pagepool
