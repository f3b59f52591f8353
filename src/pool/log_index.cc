#include "pool/log_index.h"

#include <algorithm>

namespace pagepool {

void LogIndex::add_batch(Lsn lsn, Lsn next_lsn) {
  for (Lsn position = lsn; position < next_lsn; ++position) {
    get_element(position).store_release(position == lsn ? kBatchStartKey : PageKey{});
    if (is_superseded(position)) toggle_superseded(position);
    if (position % kLogSegmentBlockCount == 0) get_segment_page_count(position).store_release(0);
  }
}

void LogIndex::add_volume_record(const VolumeRecord& record, Lsn lsn) {
  if (record.is_live() && record.frees_space())
    get_element(lsn).store_release({get_volume_index(record.id) + 1, record.page_count});
}

void LogIndex::add_page(const LoggedPage& page) {
  const Lsn lsn = page.version.lsn;
  if (get_key(lsn) == page.key) return;
  if (!shared_.log_records.empty()) {
    const std::uint64_t index = lsn % shared_.log_records.size();
    shared_.log_records[index].store_release(
        {static_cast<std::int32_t>(page.extent.position_bytes - lsn * kBlockSizeBytes),
         page.extent.size_bytes});
    shared_.log_checksums[index].store_release(page.version.checksum);
  }
  get_element(lsn).store_release(page.key);
  get_segment_page_count(lsn).add_as_owner(1);
}

std::optional<LoggedPage> LogIndex::find_page(Lsn lsn) const {
  const PageKey key = get_key(lsn);
  if (!is_page_key(key)) return std::nullopt;
  const std::uint32_t checksum = shared_.log_checksums[lsn % shared_.log_checksums.size()].load();
  return LoggedPage{key, {lsn, checksum}, get_extent(lsn)};
}

void LogIndex::remove_page(Lsn lsn) {
  if (lsn < shared_.header->log.tail_lsn.load() || !is_newest_image(lsn)) return;
  toggle_superseded(lsn);
  get_segment_page_count(lsn).add_as_owner(-1);
}

std::uint64_t LogIndex::count_dirty_pages() const {
  const Lsn end_lsn = shared_.header->log.published_lsn.load();
  Lsn lsn = shared_.header->log.tail_lsn.load();
  std::int64_t page_count = 0;
  for (; lsn < end_lsn && lsn % kLogSegmentBlockCount != 0; ++lsn) {
    if (is_newest_image(lsn)) ++page_count;
  }
  for (; lsn < end_lsn; lsn += kLogSegmentBlockCount) {
    page_count += get_segment_page_count(lsn).load();
  }
  return std::max<std::int64_t>(page_count, 0);
}

}  // namespace pagepool
