#include "wal/batch_encoder.h"

#include <algorithm>

#include "wal/batch_record.h"

namespace pagepool {

BatchEncoder::BatchEncoder(Participant& participant, HeaderTag header_tag)
    : shared_(participant.get_shared_state()),
      participant_(participant),
      header_tag_(header_tag),
      header_{.instance_id = shared_.get_config().instance_id,
              .epoch = shared_.get_config().start_epoch} {}

std::shared_ptr<EncodedBatch> BatchEncoder::allocate_batch(std::size_t size_bytes) {
  const auto unused =
      std::ranges::find_if(batches_, [](const auto& batch) { return batch.use_count() == 1; });
  std::shared_ptr<EncodedBatch> batch =
      unused != batches_.end() ? *unused : batches_.emplace_back(std::make_shared<EncodedBatch>());
  if (batch->buffer.get_bytes().size() < size_bytes)
    batch->buffer = allocate_huge_buffer(size_bytes);
  batch->bytes = batch->buffer.get_bytes().first(size_bytes);
  return batch;
}

std::shared_ptr<const EncodedBatch> BatchEncoder::encode_batch(const BatchRecord& batch) {
  header_.lsn = batch.lsn;
  header_.next_lsn = batch.next_lsn;
  header_.durable_lsn = batch.durable_lsn;
  header_.previous_checksum = batch.previous_checksum;
  header_.volume_record.reset();
  if (batch.volume_record_number != 0)
    header_.volume_record = shared_.header->volume_operation.record;
  header_.pages.clear();
  visit_logged_pages(shared_, batch, [this](const StagedPage& page, Lsn /*lsn*/) {
    header_.pages.push_back({page.key, page.checksum});
  });
  const std::uint32_t page_size_bytes = shared_.get_config().page_size_bytes;
  const std::shared_ptr<EncodedBatch> encoded = allocate_batch(
      get_batch_block_count(header_.pages.size(), page_size_bytes) * kBlockSizeBytes);
  visit_logged_pages(shared_, batch, [&](const StagedPage& page, Lsn lsn) {
    pending_images_.push_back(
        {&encoded->bytes[(lsn - batch.lsn) * kBlockSizeBytes], page.frame.index});
  });
  summary_writer_.add_header(header_);
  encoded->lsn = batch.lsn;
  encoded->next_lsn = batch.next_lsn;
  encoded->header_checksum = encode_batch_header(header_, encoded->bytes, header_tag_);
  encoded->page_count = header_.pages.size();
  encoded->is_empty = header_.pages.empty() && !header_.volume_record;
  pending_batches_.push_back(encoded);
  return encoded;
}

void BatchEncoder::copy_images() {
  for (const auto& [destination, frame_index] : pending_images_) {
    copy_shared_bytes(destination, participant_.get_mapping().get_frame_data(frame_index),
                      shared_.get_config().page_size_bytes);
    participant_.report_progress();
  }
  pending_images_.clear();
  for (const auto& batch : pending_batches_) encode_image_parity(batch->page_count, batch->bytes);
  pending_batches_.clear();
}

}  // namespace pagepool
