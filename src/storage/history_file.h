#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace pagepool {

// The history file is an array of fixed-size records, each with its own checksum. It is
// overwritten in place, so a crash damages at most the records being written.
inline constexpr std::size_t kHistoryRecordBytes = 2048;
inline constexpr std::size_t kMaxHistoryTextLength = kHistoryRecordBytes - 17;

struct HistoryRecord {
  bool operator==(const HistoryRecord&) const = default;

  std::uint32_t record_index = 0;
  std::uint64_t sequence_number = 0;
  std::string text;  // At most kMaxHistoryTextLength bytes, none of them NUL.
};

// These functions block, and the caller excludes concurrent writers.

// Returns the intact records among the first `record_count`, by index. A missing or short file is
// created or extended, so that a full disk does not fail later writes.
Result<std::vector<HistoryRecord>> load_history_file(const std::string& path,
                                                     std::uint32_t record_count);

// Makes `records` durable.
Status write_history_records(const std::string& path, std::span<const HistoryRecord> records);

}  // namespace pagepool
