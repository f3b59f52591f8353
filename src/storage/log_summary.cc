#include "storage/log_summary.h"

#include <algorithm>

#include "storage/encoding.h"

namespace pagepool {
namespace {

// Holds a segment whose batches have one 8 KiB page each.
constexpr std::uint64_t kSlotSizeBytes = 64 * kKiB;

std::uint64_t get_slot_offset(std::uint64_t log_block_count, Lsn segment_lsn) {
  // The segments of the tail and the head are both partial.
  const std::uint64_t slot_count = log_block_count / kScanSegmentBlockCount + 2;
  return segment_lsn / kScanSegmentBlockCount % slot_count * kSlotSizeBytes;
}

}  // namespace

LogSegmentSummary::LogSegmentSummary(Lsn segment_lsn)
    : segment_lsn_(segment_lsn), bytes_(sizeof(Lsn)) {
  store_record(segment_lsn, bytes_);
}

void LogSegmentSummary::add_header(const BatchHeader& header) {
  const std::size_t size_bytes = get_contiguous_header_size(header);
  is_full_ |= bytes_.size() + size_bytes > kSlotSizeBytes;
  if (is_full_) return;
  bytes_.resize(bytes_.size() + size_bytes);
  encode_contiguous_header(header, std::span(bytes_).last(size_bytes));
}

Status write_log_summaries(const std::string& path, std::uint64_t log_block_count,
                           std::span<const LogSegmentSummary> summaries) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(path, O_WRONLY | O_CREAT));
  for (const LogSegmentSummary& summary : summaries) {
    PAGEPOOL_TRY(file.write_at(get_slot_offset(log_block_count, summary.get_segment_lsn()),
                               summary.get_bytes()));
  }
  return {};
}

std::vector<DecodedBatch> read_log_summary(const File& file, std::uint64_t log_block_count,
                                           Lsn segment_lsn) {
  const std::uint64_t offset_bytes = get_slot_offset(log_block_count, segment_lsn);
  const std::uint64_t file_size_bytes = file.get_size().value_or(0);
  if (file_size_bytes < offset_bytes + sizeof(Lsn)) return {};
  std::vector<std::byte> slot(std::min(kSlotSizeBytes, file_size_bytes - offset_bytes));
  if (!file.read_at(offset_bytes, slot) || load_record<Lsn>(slot) != segment_lsn) return {};

  std::vector<DecodedBatch> batches;
  std::span<const std::byte> bytes = std::span(slot).subspan(sizeof(Lsn));
  while (std::optional<DecodedBatch> batch = decode_contiguous_header(bytes)) {
    const BatchHeader& header = batch->header;
    if (round_down(header.lsn, kScanSegmentBlockCount) != segment_lsn) break;
    if (!batches.empty() && (header.lsn != batches.back().header.next_lsn ||
                             header.previous_checksum != batches.back().checksum)) {
      break;
    }
    bytes = bytes.subspan(get_contiguous_header_size(header));
    batches.push_back(std::move(*batch));
  }
  return batches;
}

}  // namespace pagepool
