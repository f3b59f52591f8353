#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/result.h"
#include "base/store_geometry.h"
#include "storage/data_paths.h"
#include "storage/map/record_entry.h"
#include "storage/map/table_entries.h"

namespace pagepool {

inline constexpr std::size_t kMaxSummaryEntryCount = 32'768;

// The end of a data segment, which lists its records.
struct SegmentSummary {
  bool operator==(const SegmentSummary&) const = default;

  InstanceId instance_id{};
  HistoryId history_id{};
  Lsn tail_lsn = 0;  // Of the store once the segment is committed.
  SegmentNumber segment = 0;
  std::uint32_t stream = 0;          // 0 for a slot, or the cleaner's stream from 1 to 3.
  std::vector<RecordEntry> entries;  // In the order of their addresses.
};

// Returns the size of the whole blocks at the end of a segment that such a summary takes.
[[nodiscard]] std::size_t get_summary_size_bytes(std::size_t entry_count);
// Returns the size of the blocks at a segment's end that include any summary.
[[nodiscard]] std::size_t get_max_summary_size_bytes(const StoreGeometry& geometry);

// Fills `blocks`, which has get_summary_size_bytes(), and returns the value for
// SegmentEntry::summary_checksum.
std::uint32_t encode_summary(const SegmentSummary& summary, std::span<std::byte> blocks);

// `bytes` end where the segment does, and may start anywhere before the summary. Fails with
// kCorruption unless that is the summary that `entry` names.
Result<SegmentSummary> decode_summary(std::span<const std::byte> bytes,
                                      const StoreGeometry& geometry, const SegmentEntry& entry);
// The same without a segment table, so the summary may be that of an earlier use or instance.
Result<SegmentSummary> decode_unlisted_summary(std::span<const std::byte> bytes,
                                               const StoreGeometry& geometry,
                                               SegmentNumber segment);

}  // namespace pagepool
