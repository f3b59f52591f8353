#include "wal/batch_encoder.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"
#include "pool/slot_table.h"
#include "storage/log_slots.h"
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

HeaderTag BatchEncoder::get_header_tag(Lsn lsn) const {
  const InstanceConfig& config = shared_.get_config();
  if (!config.has_feature(TestFeature::kSegments)) return header_tag_;
  const auto slot = SlotTable(shared_).find_slot(config.geometry.get_slot_number(lsn));
  PAGEPOOL_CHECK(slot, "the slot of lsn={} has no segment", lsn);
  return get_slot_tag(header_tag_, slot->generation);
}

// It depends only on the batch's writes, so a successor comes to the same result.
void BatchEncoder::omit_superseded_pages(const BatchRecord& batch) {
  staged_pages_.clear();
  visit_logged_pages(shared_, batch,
                     [this](StagedPage& page, Lsn /*lsn*/) { staged_pages_.push_back(&page); });
  // A hash table with linear probing. No volume has the id 0.
  later_keys_.assign(std::bit_ceil(2 * staged_pages_.size()), PageKey{});
  for (auto page = staged_pages_.rbegin(); page != staged_pages_.rend(); ++page) {
    const PageKey key = (*page)->key;
    std::size_t index = PageKeyHash()(key) % later_keys_.size();
    while (later_keys_[index] != key && later_keys_[index] != PageKey{})
      index = (index + 1) % later_keys_.size();
    // The page's cache line is its writer's, so only a change is stored.
    const bool is_omitted = std::exchange(later_keys_[index], key) == key;
    if ((*page)->is_omitted != is_omitted) (*page)->is_omitted = is_omitted;
  }
}

std::shared_ptr<const BufferedBatch> BatchEncoder::encode_batch(const BatchRecord& batch) {
  const std::shared_ptr<BufferedBatch> encoded = allocate_batch();
  if (shared_.get_config().has_feature(TestFeature::kPackedLog)) omit_superseded_pages(batch);
  fill_batch_header(shared_, batch, encoded->header);
  const std::uint32_t page_size_bytes = shared_.get_config().page_size_bytes;
  const std::size_t size_bytes = get_stored_batch_size(encoded->header, page_size_bytes);
  if (encoded->buffer.get_bytes().size() < size_bytes)
    encoded->buffer = allocate_huge_buffer(size_bytes);
  encoded->bytes = encoded->buffer.get_bytes().first(size_bytes);
  encoded->extents = locate_stored_images(encoded->header, page_size_bytes);
  auto extent = encoded->extents.begin();
  visit_logged_pages(shared_, batch, [&](const StagedPage& page, Lsn /*lsn*/) {
    if (extent->size_bytes != 0)
      pending_images_.push_back({&encoded->get_blocks()[extent->offset_bytes], page});
    ++extent;
  });
  summary_writer_.add_header(encoded->header);
  encoded->header_checksum =
      encode_batch_header(encoded->header, encoded->get_blocks(), get_header_tag(batch.lsn));
  pending_batches_.push_back(encoded);
  return encoded;
}

void BatchEncoder::copy_images() {
  for (const auto& [destination, page] : pending_images_) {
    const std::span<const std::byte> record =
        get_staged_record(participant_.get_mapping(), page, shared_.get_config().page_size_bytes);
    copy_shared_bytes(destination, record.data(), record.size());
    participant_.report_progress();
  }
  pending_images_.clear();
  for (const auto& batch : pending_batches_)
    finish_stored_batch(batch->header, batch->extents, batch->get_blocks());
  pending_batches_.clear();
}

}  // namespace pagepool
