#include "pool/segment_locator.h"

#include "pool/loaded_leaves.h"
#include "pool/location_table.h"
#include "pool/log_index.h"
#include "pool/slot_table.h"

namespace pagepool {

std::optional<ImageLocation> SegmentLocator::locate_image(PageKey key, Lsn lsn) const {
  while (true) {
    std::optional<ImageLocation> location = find_location(key, lsn);
    if (!location) return location;
    const std::uint32_t generation = shared_.header->store.load_generation(location->segment);
    // The record may have left the segment before that load, and may return to it after the read.
    if (find_location(key, lsn) != location) continue;
    location->generation = generation;
    return location;
  }
}

std::optional<ImageLocation> SegmentLocator::find_location(PageKey key, Lsn lsn) const {
  if (lsn >= shared_.header->log.tail_lsn.load()) return find_logged_location(lsn);
  if (const LoadedLeaves leaves(shared_); !leaves.is_leaf_loaded(get_map_key(key))) {
    leaves.request_leaf(get_map_key(key));
    return std::nullopt;
  }
  return ImageLocation::make_in_store(shared_.get_config().geometry,
                                      LocationTable(shared_).load_location(get_map_key(key)));
}

// If the tail has passed `lsn` meanwhile, the result is arbitrary.
ImageLocation SegmentLocator::find_logged_location(Lsn lsn) const {
  const StoreGeometry& geometry = shared_.get_config().geometry;
  const std::optional<LogSlot> slot = SlotTable(shared_).find_slot(geometry.get_slot_number(lsn));
  if (!slot) return {ImageSource::kStore};
  return ImageLocation::make_in_slot(geometry, slot->segment, slot->is_in_log_file,
                                     LogIndex(shared_).get_extent(lsn));
}

}  // namespace pagepool
