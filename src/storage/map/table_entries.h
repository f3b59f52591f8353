#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/group_record.h"
#include "base/store_root.h"
#include "base/volume_record.h"

// The entries of the store's six tables. The bytes of each struct are its encoding.
namespace pagepool {

enum class TableId : std::uint8_t { kSlots = 1, kSegments, kVolumes, kTerms, kGroup, kDirectory };

inline constexpr std::array kTableIds = {TableId::kSlots, TableId::kSegments, TableId::kVolumes,
                                         TableId::kTerms, TableId::kGroup,    TableId::kDirectory};

struct SlotEntry {
  static constexpr TableId kTable = TableId::kSlots;
  bool operator==(const SlotEntry&) const = default;
  [[nodiscard]] std::uint64_t get_key() const { return slot_number; }
  [[nodiscard]] bool is_valid() const {
    return slot_number >> kLsnBitCount == 0 && is_in_log_file <= 1;
  }

  std::uint64_t slot_number = 0;
  std::uint64_t generation = 0;  // The sequence number of the root that assigned `segment`.
  SegmentNumber segment = 0;
  std::uint32_t is_in_log_file = 0;  // 1 if `segment` is in `wal_segments`.
};

enum class SegmentState : std::uint16_t {
  kAbsent,
  kFree,
  kSlot,
  kData,
  kLeaves,
  kTables,
  kJournal
};

struct SegmentEntry {
  static constexpr TableId kTable = TableId::kSegments;
  bool operator==(const SegmentEntry&) const = default;
  [[nodiscard]] std::uint64_t get_key() const { return segment; }
  [[nodiscard]] bool is_valid() const {
    return state <= SegmentState::kJournal && is_fully_written <= 1;
  }

  SegmentNumber segment = 0;
  SegmentState state = SegmentState::kAbsent;
  std::uint16_t is_fully_written = 0;  // 1 if every block has been written.
  std::uint32_t live_bytes = 0;        // A hint.
  std::uint32_t summary_checksum = 0;  // 0 if there is no summary.
  // For kData the summary's tail_lsn; from kLeaves on, the sequence number of the last root that
  // added to the segment.
  std::uint64_t age = 0;
};

struct VolumeEntry {
  static constexpr TableId kTable = TableId::kVolumes;
  // The result has no imported pages.
  static VolumeEntry make_entry(const VolumeRecord& record) {
    return {record.id, record.state, record.page_count, record.sequence, record.name};
  }

  bool operator==(const VolumeEntry&) const = default;
  [[nodiscard]] std::uint64_t get_key() const { return get_volume_index(id); }
  [[nodiscard]] bool is_valid() const {
    return get_key() < kMaxVolumeCount && (is_live() || state == VolumeState::kFree);
  }
  [[nodiscard]] bool is_live() const { return state == VolumeState::kLive; }
  [[nodiscard]] VolumeRecord make_record() const {
    return {id, state, page_count, sequence, name, page_count};
  }

  VolumeId id = 0;
  VolumeState state = VolumeState::kFree;
  std::uint32_t page_count = 0;
  std::uint32_t sequence = 0;
  FixedString<kMaxVolumeNameLength> name;
  std::uint32_t imported_page_count = 0;
  std::uint32_t unconverted_page_count = 0;
  std::uint64_t zeros = 0;
};

struct TermEntry {
  static constexpr TableId kTable = TableId::kTerms;
  static constexpr std::size_t kMaxCount = 128;
  bool operator==(const TermEntry&) const = default;
  [[nodiscard]] std::uint64_t get_key() const { return term; }
  [[nodiscard]] bool is_valid() const { return term >> 56 == 0; }

  std::uint64_t term = 0;
  Lsn first_lsn = 0;
  DirectoryId primary_id{};
};

// The newest group record below the tail.
struct GroupEntry : LoggedGroupRecord {
  static constexpr TableId kTable = TableId::kGroup;
  [[nodiscard]] static std::uint64_t get_key() { return 0; }
  [[nodiscard]] bool is_valid() const { return record.member_count <= kMaxListedMemberCount; }
};

struct DirectoryEntry {
  static constexpr TableId kTable = TableId::kDirectory;
  bool operator==(const DirectoryEntry&) const = default;
  [[nodiscard]] std::uint64_t get_key() const { return leaf_key; }
  [[nodiscard]] bool is_valid() const {
    return leaf_key < kMapKeyEnd && leaf_key % kLeafPageCount == 0 && address % 4096 == 0 &&
           address < RecordLocation::kAddressEnd;
  }

  MapKey leaf_key = 0;
  StoreAddress address = 0;
  std::uint32_t checksum = 0;
  std::uint32_t zeros = 0;
};

static_assert(sizeof(SlotEntry) == 24 && sizeof(SegmentEntry) == 24 && sizeof(VolumeEntry) == 160);
static_assert(sizeof(TermEntry) == 32 && sizeof(GroupEntry) == 1808 &&
              sizeof(DirectoryEntry) == 24);

}  // namespace pagepool
