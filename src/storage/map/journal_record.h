#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "base/store_geometry.h"
#include "platform/aligned_buffer.h"
#include "storage/map/record_entry.h"
#include "storage/map/table.h"
#include "storage/map/table_entries.h"

namespace pagepool {

// The changes of one commit. An entry replaces the one with its key.
struct JournalChanges {
  bool operator==(const JournalChanges&) const = default;

  // Of the record, with its padding. It must not exceed get_max_item_size_bytes().
  [[nodiscard]] std::size_t get_record_size_bytes() const;

  Table<SlotEntry> slots;
  Table<SegmentEntry> segments;
  Table<VolumeEntry> volumes;
  Table<TermEntry> terms;
  Table<GroupEntry> group;
  Table<MapTruncation> truncations;  // They precede `pages`.
  std::vector<RecordEntry> pages;    // Must ascend strictly by key; see sort_record_entries().
};

// Sorts `entries` by key, and keeps only the highest version of each key.
void sort_record_entries(std::vector<RecordEntry>& entries);

// A valid journal record. It shares the buffer that has its bytes, so a copy is cheap.
struct JournalRecord {
  std::uint64_t sequence = 0;
  std::uint32_t checksum = 0;
  std::uint32_t previous_checksum = 0;
  std::span<const SlotEntry> slots;
  std::span<const SegmentEntry> segments;
  std::span<const VolumeEntry> volumes;
  std::span<const TermEntry> terms;
  std::span<const GroupEntry> group;
  std::span<const MapTruncation> truncations;
  std::span<const RecordEntry> pages;
  std::span<std::byte> blocks;  // The encoding with its padding, aligned for a direct write.
  std::shared_ptr<const AlignedBuffer> buffer;
};

// `sequence` is that of the new root, and `previous_checksum` the old root's journal_checksum.
[[nodiscard]] JournalRecord encode_journal_record(const JournalChanges& changes,
                                                  std::uint64_t sequence,
                                                  std::uint32_t previous_checksum);

// Decodes the record at the start of `bytes`, which lie in `buffer` at a block boundary. Fails with
// kCorruption if there is no valid one.
Result<JournalRecord> decode_journal_record(std::shared_ptr<const AlignedBuffer> buffer,
                                            std::span<std::byte> bytes);

// Returns the address behind the journal's last record, if `size_bytes` more fit its segment.
[[nodiscard]] std::optional<StoreAddress> find_journal_space(const StoreRoot& root,
                                                             const StoreGeometry& geometry,
                                                             std::size_t size_bytes);

// Makes `root` name `record` at `address` as the journal's last one, and gives it the record's
// sequence number. Unless `address` continues the last extent, the root must have room for another.
void append_journal_record(StoreRoot& root, const StoreGeometry& geometry,
                           const JournalRecord& record, StoreAddress address);

}  // namespace pagepool
