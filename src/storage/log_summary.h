#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/units.h"
#include "platform/aligned_buffer.h"
#include "platform/file.h"
#include "storage/log_format.h"

namespace pagepool {

// The log is scanned and summarized in segments, which start at multiples of this LSN.
inline constexpr std::uint64_t kScanSegmentBlockCount = 8 * kMiB / kBlockSizeBytes;

[[nodiscard]] inline std::string get_log_summary_path(const std::string& data_directory) {
  return data_directory + "/wal_summary";
}

// Copies of the first batch headers of one segment, which recovery gets with one read. The file of
// summaries is a hint: it is never synced, and any part of it may be missing, stale or torn.
class LogSegmentSummary {
 public:
  explicit LogSegmentSummary(Lsn segment_lsn);

  // Takes the headers in LSN order, and omits all from the first one that does not fit.
  void add_header(const BatchHeader& header);

  [[nodiscard]] Lsn get_segment_lsn() const { return segment_lsn_; }
  [[nodiscard]] std::span<const std::byte> get_bytes() const { return bytes_; }

 private:
  Lsn segment_lsn_;
  std::vector<std::byte> bytes_;
  bool is_full_ = false;
};

// All batches in `summaries` must be durable.
Status write_log_summaries(const std::string& path, std::uint64_t log_block_count,
                           std::span<const LogSegmentSummary> summaries);

// Returns the intact headers at the start of the segment's summary, each of which has the checksum
// of the previous one. So all are those of the log if the last one is. An error returns none.
[[nodiscard]] std::vector<DecodedBatch> read_log_summary(const File& file,
                                                         std::uint64_t log_block_count,
                                                         Lsn segment_lsn);

}  // namespace pagepool
