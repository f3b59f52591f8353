#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/record_location.h"

// The root of the log-structured store, which shared memory and the manifest both record.
namespace pagepool {

using HistoryId = std::array<std::uint8_t, 16>;
using DirectoryId = std::array<std::uint8_t, 16>;

// Consecutive journal records in the first half of one segment.
struct JournalExtent {
  bool operator==(const JournalExtent&) const = default;

  SegmentNumber segment = 0;
  std::uint32_t begin_bytes = 0;
  std::uint32_t end_bytes = 0;  // Of the last record's padding.
};

inline constexpr std::uint32_t kMaxJournalExtentCount = 320;

// From `instance_id` on, the bytes are those of the root's block from offset 32.
struct StoreRoot {
  bool operator==(const StoreRoot&) const = default;

  [[nodiscard]] std::span<const JournalExtent> get_extents() const {
    return {extents.data(), extent_count};
  }
  // Of one copy of the records, with their padding. The journal limit applies to this.
  [[nodiscard]] std::uint64_t get_journal_size_bytes() const {
    std::uint64_t size_bytes = 0;
    for (const JournalExtent& extent : get_extents())
      size_bytes += extent.end_bytes - extent.begin_bytes;
    return size_bytes;
  }

  std::uint64_t sequence = 0;
  std::array<std::uint8_t, 16> instance_id{};
  Lsn tail_lsn = 0;
  Lsn retained_lsn = 0;
  std::uint64_t tail_commit_time_us = 0;  // Of the last batch below the tail, in Unix time.
  HistoryId history_id{};
  HistoryId parent_history_id{};
  Lsn branch_lsn = 0;
  StoreAddress index_address = 0;
  std::uint32_t index_reference_count = 0;
  std::uint32_t index_checksum = 0;
  std::uint32_t tail_header_checksum = 0;  // Of the last header below the tail.
  std::uint32_t journal_checksum = 0;      // Of the last journal record, even if it was dropped.
  std::uint32_t segment_count = 0;
  std::uint32_t log_segment_count = 0;  // In `wal_segments`.
  std::uint32_t extent_count = 0;
  std::array<std::uint32_t, 3> zeros{};
  std::array<JournalExtent, kMaxJournalExtentCount> extents{};  // Oldest first, and then zeros.
};

static_assert(sizeof(StoreRoot) == 8 + 128 + 12 * kMaxJournalExtentCount);

}  // namespace pagepool
