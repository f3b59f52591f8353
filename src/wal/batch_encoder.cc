#include "wal/batch_encoder.h"

#include <algorithm>

#include "wal/batch_record.h"

namespace pagepool {

BatchEncoder::BatchEncoder(Participant& participant, HeaderTag header_tag)
    : shared_(participant.get_shared_state()), participant_(participant), header_tag_(header_tag) {}

std::shared_ptr<BufferedBatch> BatchEncoder::allocate_batch() {
  const auto unused =
      std::ranges::find_if(batches_, [](const auto& batch) { return batch.use_count() == 1; });
  return unused != batches_.end() ? *unused
                                  : batches_.emplace_back(std::make_shared<BufferedBatch>());
}

void BatchEncoder::fill_header(const BatchRecord& batch, BatchHeader& header) const {
  header.instance_id = shared_.get_config().instance_id;
  header.epoch = shared_.get_config().start_epoch;
  header.lsn = batch.lsn;
  header.next_lsn = batch.next_lsn;
  header.durable_lsn = batch.durable_lsn;
  header.previous_checksum = batch.previous_checksum;
  header.volume_record.reset();
  if (batch.volume_record_number != 0)
    header.volume_record = shared_.header->volume_operation.record;
  header.pages.clear();
  visit_logged_pages(shared_, batch, [&](const StagedPage& page, Lsn /*lsn*/) {
    header.pages.push_back({page.key, page.checksum});
  });
}

std::shared_ptr<const BufferedBatch> BatchEncoder::encode_batch(const BatchRecord& batch) {
  const std::shared_ptr<BufferedBatch> encoded = allocate_batch();
  fill_header(batch, encoded->header);
  const std::uint32_t page_size_bytes = shared_.get_config().page_size_bytes;
  const std::size_t size_bytes = get_stored_batch_size(encoded->header, page_size_bytes);
  if (encoded->buffer.get_bytes().size() < size_bytes)
    encoded->buffer = allocate_huge_buffer(size_bytes);
  encoded->bytes = encoded->buffer.get_bytes().first(size_bytes);
  encoded->extents = locate_stored_images(encoded->header, page_size_bytes);
  auto extent = encoded->extents.begin();
  visit_logged_pages(shared_, batch, [&](const StagedPage& page, Lsn /*lsn*/) {
    pending_images_.push_back(
        {encoded->get_blocks().subspan(extent->offset_bytes, extent->size_bytes),
         page.frame.index});
    ++extent;
  });
  summary_writer_.add_header(encoded->header);
  encoded->header_checksum =
      encode_batch_header(encoded->header, encoded->get_blocks(), header_tag_);
  pending_batches_.push_back(encoded);
  return encoded;
}

void BatchEncoder::copy_images() {
  for (const auto& [destination, frame_index] : pending_images_) {
    copy_shared_bytes(destination.data(), participant_.get_mapping().get_frame_data(frame_index),
                      destination.size());
    participant_.report_progress();
  }
  pending_images_.clear();
  for (const auto& batch : pending_batches_)
    encode_image_parity(batch->header.pages.size(), batch->get_blocks());
  pending_batches_.clear();
}

}  // namespace pagepool
