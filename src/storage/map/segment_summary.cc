#include "storage/map/segment_summary.h"

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "storage/encoding.h"
#include "storage/map/mirrored_item.h"

namespace pagepool {
namespace {

struct SummaryFooter {
  static constexpr std::uint32_t kMagic = 0x53535050;  // "PPSS"
  static constexpr std::uint32_t kMaxStream = 3;

  std::uint32_t magic = kMagic;
  std::uint32_t format_version = kMapFormatVersion;
  InstanceId instance_id{};
  HistoryId history_id{};
  Lsn tail_lsn = 0;
  SegmentNumber segment = 0;
  std::uint32_t entry_count = 0;
  std::uint32_t stream = 0;
  std::uint32_t checksum = 0;
};

static_assert(sizeof(SummaryFooter) == 64);

std::size_t get_unpadded_summary_size(std::size_t entry_count) {
  return entry_count * sizeof(RecordEntry) + sizeof(SummaryFooter);
}

std::uint32_t compute_summary_checksum(std::span<const std::byte> summary) {
  return compute_crc32c(summary.first(summary.size() - sizeof(SummaryFooter::checksum)));
}

// Returns whether the records ascend without overlap, before the summary of their segment.
bool are_records_in_segment(const SegmentSummary& summary, const StoreGeometry& geometry) {
  StoreAddress min_address = geometry.get_address(summary.segment);
  const StoreAddress end_address = min_address + geometry.get_segment_size_bytes();
  for (const RecordEntry& entry : summary.entries) {
    const RecordLocation location = entry.get_location();
    if (!entry.is_valid() || !location.is_in_store() || location.get_address() < min_address ||
        location.get_size_bytes() == 0 || location.get_size_bytes() > geometry.page_size_bytes)
      return false;
    min_address = location.get_address() + location.get_size_bytes();
  }
  return min_address + get_summary_size_bytes(summary.entries.size()) <= end_address;
}

Failure make_summary_error(SegmentNumber segment) {
  return make_error(ErrorCode::kCorruption, "the summary of segment {} is damaged", segment);
}

}  // namespace

std::size_t get_summary_size_bytes(std::size_t entry_count) {
  return pad_to_blocks(get_unpadded_summary_size(entry_count));
}

std::size_t get_max_summary_size_bytes(const StoreGeometry& geometry) {
  return std::min<std::size_t>(get_summary_size_bytes(kMaxSummaryEntryCount),
                               geometry.get_segment_size_bytes());
}

std::uint32_t encode_summary(const SegmentSummary& summary, std::span<std::byte> blocks) {
  const std::size_t entry_count = summary.entries.size();
  PAGEPOOL_CHECK(
      entry_count <= kMaxSummaryEntryCount && blocks.size() == get_summary_size_bytes(entry_count),
      "entry_count={} size_bytes={}", entry_count, blocks.size());
  const std::span<std::byte> bytes = blocks.last(get_unpadded_summary_size(entry_count));
  std::ranges::fill(blocks.first(blocks.size() - bytes.size()), std::byte{0});
  std::ranges::copy(std::as_bytes(std::span(summary.entries)), bytes.begin());
  SummaryFooter footer{.instance_id = summary.instance_id,
                       .history_id = summary.history_id,
                       .tail_lsn = summary.tail_lsn,
                       .segment = summary.segment,
                       .entry_count = static_cast<std::uint32_t>(entry_count),
                       .stream = summary.stream};
  store_record(footer, bytes.last(sizeof(footer)));
  footer.checksum = compute_summary_checksum(bytes);
  store_record(footer, bytes.last(sizeof(footer)));
  return footer.checksum;
}

Result<SegmentSummary> decode_summary(std::span<const std::byte> bytes,
                                      const StoreGeometry& geometry, const SegmentEntry& entry) {
  if (entry.summary_checksum == 0 || bytes.size() < sizeof(SummaryFooter) ||
      load_record<SummaryFooter>(bytes.last(sizeof(SummaryFooter))).checksum !=
          entry.summary_checksum)
    return make_summary_error(entry.segment);
  return decode_unlisted_summary(bytes, geometry, entry.segment);
}

Result<SegmentSummary> decode_unlisted_summary(std::span<const std::byte> bytes,
                                               const StoreGeometry& geometry,
                                               SegmentNumber segment) {
  if (bytes.size() < sizeof(SummaryFooter)) return make_summary_error(segment);
  const auto footer = load_record<SummaryFooter>(bytes.last(sizeof(SummaryFooter)));
  const std::size_t size_bytes = get_unpadded_summary_size(footer.entry_count);
  if (footer.magic != SummaryFooter::kMagic || footer.format_version != kMapFormatVersion ||
      footer.segment != segment || footer.stream > SummaryFooter::kMaxStream ||
      footer.entry_count > kMaxSummaryEntryCount || size_bytes > bytes.size() ||
      compute_summary_checksum(bytes.last(size_bytes)) != footer.checksum)
    return make_summary_error(segment);

  SegmentSummary summary{footer.instance_id, footer.history_id, footer.tail_lsn, segment,
                         footer.stream};
  summary.entries.resize(footer.entry_count);
  std::ranges::copy(bytes.last(size_bytes).first(size_bytes - sizeof(footer)),
                    std::as_writable_bytes(std::span(summary.entries)).begin());
  if (!are_records_in_segment(summary, geometry)) return make_summary_error(segment);
  return summary;
}

}  // namespace pagepool
