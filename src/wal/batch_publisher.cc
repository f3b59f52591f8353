#include "wal/batch_publisher.h"

#include <algorithm>

#include "access/write_admission.h"
#include "base/failpoint.h"
#include "pool/free_frames.h"
#include "pool/page_versions.h"
#include "pool/recent_writes.h"
#include "pool/volume_table.h"
#include "wal/batch_record.h"

namespace pagepool {

bool BatchPublisher::answer_deferred_writes(std::span<const BatchedWrite> writes) {
  for (const BatchedWrite& write : writes) deferred_.add_write(write);
  deferred_.answer_writes(owner_slot_indexes_);
  if (owner_slot_indexes_.empty()) return false;
  wake_owners();
  return true;
}

void BatchPublisher::install_batch(const BatchRecord& batch) {
  auto& visible_lsn = shared_.header->log.visible_lsn;
  if (visible_lsn.load() >= batch.next_lsn) return;
  log_index_.add_batch(batch.lsn, batch.next_lsn);
  for (const BatchedWrite& write : get_writes(batch)) {
    if (write.result.code != ErrorCode::kOk) continue;
    visit_pages(shared_, write, [&](const StagedPage& page, Lsn lsn) {
      RecentWrites(shared_).add_write(
          lsn, {RecentWrites::compute_hash(page.key, page.checksum), write.channel_index});
    });
  }
  fill_batch_header(shared_, batch, header_);
  const std::vector<ImageExtent> extents =
      locate_stored_images(header_, shared_.get_config().page_size_bytes);
  auto extent = extents.begin();
  visit_logged_pages(shared_, batch, [&](const StagedPage& page, Lsn lsn) {
    publish_page(page, lsn,
                 {batch.lsn * kBlockSizeBytes + extent->offset_bytes, extent->size_bytes});
    ++extent;
  });
  if (batch.volume_record_number != 0) publish_volume_record(batch.lsn);
  log_index_.finish_batch(batch.next_lsn, {batch.header_checksum, batch.origin});
  visible_lsn.store_release(batch.next_lsn);
}

void BatchPublisher::acknowledge_batch(const BatchRecord& batch, bool is_committed) {
  for (; !superseded_images_.empty() && superseded_images_.front().successor_lsn < batch.next_lsn;
       superseded_images_.pop_front()) {
    log_index_.remove_page(superseded_images_.front().lsn);
  }
  LogState& log = shared_.header->log;
  log.published_header_checksum = batch.header_checksum;
  log.published_origin = batch.origin;
  log.published_lsn.store(batch.next_lsn);
  if (has_incomplete_volume_record(batch)) {
    VolumeOperationState& operation = shared_.header->volume_operation;
    if (!is_committed) operation.uncommitted_number.store(batch.volume_record_number);
    complete_volume_record(ErrorCode::kOk);
  }
  PAGEPOOL_FAILPOINT("wal_writer.before_acknowledge");
  for (const BatchedWrite& write : get_writes(batch)) {
    const bool is_installed = write.result.code == ErrorCode::kOk;
    const WriteResult failure{is_installed ? ErrorCode::kOutcomeUnknown : ErrorCode::kReadOnly};
    complete_write(write, is_committed ? write.result : failure, is_installed);
  }
  deferred_.take_waiters(owner_slot_indexes_);
  deferred_.answer_writes(owner_slot_indexes_);
  PAGEPOOL_FAILPOINT("wal_writer.before_wake");
  wake_owners();
}

bool BatchPublisher::has_incomplete_volume_record(const BatchRecord& batch) const {
  return batch.volume_record_number != 0 &&
         batch.volume_record_number > shared_.header->volume_operation.completed_number.load();
}

void BatchPublisher::publish_volume_record(Lsn lsn) {
  VolumeOperationState& operation = shared_.header->volume_operation;
  operation.unapplied_lsn.store(lsn);
  operation.record_end_lsn.store(lsn + 1);
  PAGEPOOL_FAILPOINT("volume.before_publish");
  log_index_.add_volume_record(operation.record, lsn);
  VolumeTable(shared_).publish_record(operation.record);
  PAGEPOOL_FAILPOINT("volume.after_publish");
}

void BatchPublisher::complete_volume_record(ErrorCode result) {
  VolumeOperationState& operation = shared_.header->volume_operation;
  operation.log_result = result;
  operation.log_errno = shared_.header->log.write_errno.load();
  PAGEPOOL_FAILPOINT("volume.before_completion");
  operation.completed_number.store(operation.submitted_number.load());
  waker_.wake_service(ServiceId::kCheckpointer);
}

// An omitted version is visible like any other, but cannot be evicted, so no miss looks for it.
void BatchPublisher::publish_page(const StagedPage& page, Lsn lsn, LogExtent extent) {
  const Lsn old_lsn = page_table_.load_lsn(page.key);
  if (old_lsn > lsn) return;
  if (page.is_superseded) return shared_.header->log.written_page_count.add_as_owner(1);
  if (!page.is_omitted) log_index_.add_page({page.key, {lsn, page.checksum}, extent});
  const PageRecord record = page_table_.find_record(page.key);
  if (old_lsn != lsn) {
    link_written_frame(shared_, record, page.frame, lsn);
    superseded_images_.push_back({old_lsn, lsn});
  } else if (!is_written_frame_unfinished(shared_, record, page.frame)) {
    return;  // A predecessor published the page.
  }
  deferred_.remove_page(lsn);
  if (page.is_omitted) {
    record.checksum->store_release(page.checksum);
  } else {
    finish_written_frame(shared_, record, page.frame, page.checksum);
  }
  shared_.header->log.written_page_count.add_as_owner(1);
}

void BatchPublisher::abandon_volume_record(const BatchRecord& batch) {
  if (!has_incomplete_volume_record(batch)) return;
  const ChannelIndex channel_index = shared_.header->volume_operation.channel_index;
  shared_.channels[channel_index].abandoned_end_lsn.store(batch.next_lsn);
  complete_volume_record(ErrorCode::kOutcomeUnknown);
}

void BatchPublisher::detach_batch(const BatchRecord& batch, bool has_client_requests) {
  if (has_client_requests && batch.next_lsn != batch.lsn) {
    deferred_.discard_pages();
    deferred_.take_waiters(owner_slot_indexes_);
  }
  abandon_volume_record(batch);
  for (const BatchedWrite& write : get_writes(batch)) {
    WriteResult result = write.result;
    if (has_client_requests && result.code == ErrorCode::kOk) {
      shared_.channels[write.channel_index].abandoned_end_lsn.store(batch.next_lsn);
      result = {ErrorCode::kOutcomeUnknown};
    } else if (has_client_requests && !is_write_loss(result.code)) {
      result = {ErrorCode::kReadOnly};  // It can depend on an uncommitted version.
    }
    complete_write(write, result);
  }
  wake_owners();
}

void BatchPublisher::abandon_batch(const BatchRecord& batch) {
  deferred_.discard_pages();
  deferred_.take_waiters(owner_slot_indexes_);
  abandon_volume_record(batch);
  for (const BatchedWrite& write : get_writes(batch)) {
    const bool may_be_logged = write.result.code == ErrorCode::kOk;
    if (may_be_logged)
      shared_.channels[write.channel_index].abandoned_end_lsn.store(batch.next_lsn);
    complete_write(write, {.code = may_be_logged ? ErrorCode::kOutcomeUnknown : ErrorCode::kIo,
                           .log_errno = shared_.header->log.write_errno.load()});
  }
  wake_owners();
}

void BatchPublisher::complete_write(const BatchedWrite& write, const WriteResult& result,
                                    bool is_installed) {
  Channel& channel = shared_.channels[write.channel_index];
  if (channel.completed_count.load() == write.position) {
    visit_pages(shared_, write, [&](const StagedPage& page, Lsn /*lsn*/) {
      if (page.has_frame && (!is_installed || page.is_superseded || page.is_omitted))
        free_frame(shared_, page.frame, FrameState::kHeld);
      if (page.record.size_bytes != 0 && page.record.offset_bytes == 0)
        free_frame(shared_, page.record.frame, FrameState::kHeld);
    });
    WriteRequest& request = channel.get_write(write.position);
    request.result = result;
    if (is_write_loss(result.code)) channel.lost_end_position.store_maximum(write.position + 1);
    count_unpublished_pages(shared_.header->log, request.page_count, /*sign=*/-1);
    channel.completed_count.store(write.position + 1);
  }
  owner_slot_indexes_.push_back(channel.owner_slot_index.load());
}

void BatchPublisher::wake_channel_owners(std::span<const ChannelIndex> channel_indexes) {
  if (channel_indexes.empty()) return;
  for (const ChannelIndex index : channel_indexes) {
    owner_slot_indexes_.push_back(shared_.channels[index].owner_slot_index.load());
  }
  wake_owners();
}

void BatchPublisher::wake_all_writers() {
  for (const Channel& channel : shared_.channels.first(shared_.header->used_channel_count.load())) {
    if (channel.completed_count.load() != 0 || deferred_.was_used() ||
        channel.admission.load().state == AdmissionState::kGranted) {
      owner_slot_indexes_.push_back(channel.owner_slot_index.load());
    }
  }
  wake_owners();
}

void BatchPublisher::wake_owners() {
  std::sort(owner_slot_indexes_.begin(), owner_slot_indexes_.end());
  wake_dispatcher_.wake_slots(
      {owner_slot_indexes_.begin(),
       std::unique(owner_slot_indexes_.begin(), owner_slot_indexes_.end())});
  owner_slot_indexes_.clear();
}

}  // namespace pagepool
