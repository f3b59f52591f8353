#include "storage/map/leaf_scan.h"

#include "base/check.h"

namespace pagepool {

LeafScan::LeafScan(StoreReader& reader, const StoredMap& map, MapKey first_key, MapKey end_key)
    : reader_(reader), map_(map), next_key_(first_key), end_key_(end_key) {
  PAGEPOOL_CHECK(map.get_journal().count_bytes_after(0) == map.get_root().get_journal_size_bytes(),
                 "the map of sequence={} lacks journal records", map.get_root().sequence);
}

std::optional<LeafBatch> LeafScan::poll_batch() {
  if (!batches_.empty() && batches_.front().is_outdated(map_)) {
    next_key_ = batches_.front().get_first_key();
    batches_.clear();
  }
  start_batches();
  if (batches_.empty() || !batches_.front().has_ended()) return std::nullopt;
  LeafBatch batch = std::move(batches_.front());
  batches_.pop_front();
  start_batches();
  return batch;
}

void LeafScan::start_batches() {
  while (next_key_ < end_key_) {
    const Part part = map_.get_index().find_part(TableId::kDirectory, next_key_);
    if (!part_ || part_->get_part() != part) part_.emplace(reader_, map_.get_root(), part);
    if (!part_->has_ended() || batches_.size() == kMaxBatchCount) return;
    next_key_ = batches_.emplace_back(reader_, map_, *part_, next_key_, end_key_, kBatchLeafCount)
                    .get_end_key();
  }
}

}  // namespace pagepool
