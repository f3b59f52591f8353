#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/batch_origin.h"
#include "base/group_record.h"
#include "base/page_key.h"
#include "base/volume_record.h"
#include "platform/aligned_buffer.h"
#include "storage/data_paths.h"
#include "storage/encoding.h"

namespace pagepool {

inline constexpr std::uint32_t kMaxBatchPageCount = 1024;
inline constexpr std::uint32_t kImagesChecksumFormatVersion = 2;
inline constexpr std::uint32_t kPackedFormatVersion = 4;
inline constexpr std::size_t kGroupRecordSizeBytes = sizeof(GroupRecord);
// An encoded header is split into fragments. Block i holds fragment i in each of its halves, so
// the position of the second copy does not depend on any field of the first.
inline constexpr std::size_t kFragmentSizeBytes = kBlockSizeBytes / 2;

struct LogPageRecord {
  bool operator==(const LogPageRecord&) const = default;

  PageKey key;
  std::uint32_t checksum;  // Of the plain page.
  // Only in a packed batch. 0 if the page has no record, because a later one has the same key.
  std::uint32_t record_size_bytes = 0;
};

// A batch is its header blocks followed by the LSNs of one page per element of `pages`. It never
// wraps around the ring: a filler, whose next_lsn is the end of the ring, takes the remainder. Such
// a batch can also skip blocks elsewhere.
struct BatchHeader {
  bool operator==(const BatchHeader&) const = default;
  [[nodiscard]] bool has_images_checksum() const {
    return format_version == kImagesChecksumFormatVersion && !pages.empty();
  }
  [[nodiscard]] bool is_packed() const { return format_version == kPackedFormatVersion; }
  // Whether it only skips the LSNs from `lsn` to `next_lsn`.
  [[nodiscard]] bool is_filler() const {
    return pages.empty() && !volume_record && group_record.empty();
  }
  [[nodiscard]] bool has_record(std::size_t page_index) const {
    return !is_packed() || pages[page_index].record_size_bytes != 0;
  }

  InstanceId instance_id{};
  std::uint64_t epoch = 0;
  Lsn lsn = 0;
  Lsn next_lsn = 0;
  Lsn durable_lsn = 0;  // The log was durable below this LSN when the batch was formed.
  std::uint32_t previous_checksum = 0;
  std::vector<LogPageRecord> pages;
  std::optional<VolumeRecord> volume_record;  // Only in a batch without pages.
  // The release that wrote version 1 did not log volume operations.
  std::uint32_t format_version = kNewestFormatVersion;
  std::uint32_t images_checksum = 0;  // Only if has_images_checksum().

  // Only a packed batch has the rest.
  Lsn committed_lsn = 0;  // Known to be committed when the batch was formed.
  BatchOrigin origin;
  // Empty, or kGroupRecordSizeBytes in a batch without pages and without a volume record.
  std::vector<std::byte> group_record;
};

// A random value that each header of one log has from `first_lsn` on. No client can read it, so no
// page image passes for such a header.
struct HeaderTag {
  [[nodiscard]] std::uint64_t get_value(Lsn lsn) const { return lsn >= first_lsn ? value : 0; }

  std::uint64_t value = 0;  // 0 for no tag.
  Lsn first_lsn = 0;
};

struct DecodedBatch {
  BatchHeader header;
  std::uint32_t checksum = 0;
};

// Requires that `header` has one.
[[nodiscard]] inline LoggedGroupRecord load_group_record(const BatchHeader& header) {
  return {load_record<GroupRecord>(header.group_record), header.origin.term, header.lsn};
}

[[nodiscard]] inline bool is_valid_volume_record(const VolumeRecord& record) {
  if (record.is_live()) return record.id != get_volume_index(record.id);
  return record.state == VolumeState::kFree && record.page_count == 0;
}

}  // namespace pagepool
