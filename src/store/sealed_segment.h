#pragma once

#include <algorithm>
#include <vector>

#include "storage/map/segment_summary.h"
#include "store/store_context.h"
#include "store/verified_write.h"

namespace pagepool {

// What makes a segment with records a data segment.
struct SealedSegment {
  StoreWrite summary;
  SegmentEntry entry;  // It counts every record as live.
};

[[nodiscard]] inline SealedSegment describe_segment(const StoreContext& context,
                                                    SegmentNumber segment, std::uint32_t stream,
                                                    Lsn tail_lsn,
                                                    std::vector<RecordEntry> records) {
  const StoreGeometry& geometry = context.get_geometry();
  SegmentEntry entry = context.segments.make_entry(segment, SegmentState::kData);
  entry.age = tail_lsn;
  for (const RecordEntry& record : records)
    entry.live_bytes += get_record_cost_bytes(geometry, record.get_location().get_size_bytes());
  std::ranges::sort(records, {},
                    [](const RecordEntry& record) { return record.get_location().get_address(); });
  const TransferBuffer blocks = allocate_transfer_buffer(get_summary_size_bytes(records.size()));
  const StoreRoot& root = context.map.get_root();
  entry.summary_checksum = encode_summary(
      {root.instance_id, root.history_id, tail_lsn, segment, stream, std::move(records)},
      blocks.bytes);
  return {{geometry.get_address(segment + 1) - blocks.bytes.size(), blocks}, entry};
}

}  // namespace pagepool
