#include "storage/map/initial_map.h"

#include <vector>

#include "storage/map/table_encoder.h"
#include "storage/segment_files.h"

namespace pagepool {

Result<StoredMap> write_initial_map(const DataPaths& paths, const StoreGeometry& geometry,
                                    const StoreRoot& root, StoreTables tables) {
  // The result is a write-back of a map that has stored nothing.
  StoreRoot empty_root = root;
  --empty_root.sequence;
  Table<SegmentEntry> segments = std::exchange(tables.segments, {});
  StoredMap map(geometry, empty_root, {}, std::move(tables), {});
  map.set_segment_table(segments);
  const DirectoryRange directory{.covered_sequence = empty_root.sequence};
  TableEncoder encoder(map, {&directory, 1}, std::move(segments));

  std::vector<SegmentNumber> free_segments;
  for (const SegmentEntry& entry : map.get_tables().segments.get_entries()) {
    if (entry.state == SegmentState::kFree) free_segments.push_back(entry.segment);
  }
  if (free_segments.size() < encoder.get_segment_count()) {
    return make_error(ErrorCode::kResourceExhausted,
                      "cannot create the store: its tables need {} segments, but {} are free",
                      encoder.get_segment_count(), free_segments.size());
  }
  EncodedTables encoded =
      encoder.encode_tables({}, std::span(free_segments).last(encoder.get_segment_count()));
  const SegmentFiles files(paths, geometry);
  for (const TableSegmentImage& image : encoded.images) {
    for (const std::uint64_t offset_bytes : {0UL, geometry.get_mirror_offset_bytes()})
      PAGEPOOL_TRY(
          files.write_and_verify({image.segment}, offset_bytes, image.blocks->get_bytes()));
  }
  map.apply_write_back(std::move(encoded.written));
  return map;
}

}  // namespace pagepool
