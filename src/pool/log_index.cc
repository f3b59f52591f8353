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

void LogIndex::add_page(PageKey key, Lsn lsn) {
  if (get_key(lsn) == key) return;
  get_element(lsn).store_release(key);
  get_segment_page_count(lsn).add_as_owner(1);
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
