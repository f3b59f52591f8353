#include "storage/map/leaf.h"

#include <algorithm>

#include "base/checksum.h"
#include "storage/encoding.h"

namespace pagepool {

void Leaf::truncate_pages(std::uint32_t first_index) {
  std::ranges::fill(std::span(versions).subspan(first_index), kUnwrittenLsn);
  std::ranges::fill(std::span(locations).subspan(first_index), RecordLocation{});
  std::ranges::fill(std::span(checksums).subspan(first_index), 0);
}

bool Leaf::is_empty() const {
  return std::ranges::all_of(versions, [](Lsn lsn) { return lsn == kUnwrittenLsn; });
}

std::uint32_t Leaf::compute_checksum() const { return compute_crc32c(get_record_bytes(*this)); }

bool Leaf::matches_entry(const DirectoryEntry& entry) const {
  if (magic != kMagic || format_version != kMapFormatVersion || first_key != entry.leaf_key ||
      compute_checksum() != entry.checksum)
    return false;
  bool is_valid = true;
  for (std::size_t index = 0; index < kLeafPageCount; ++index)
    is_valid &= is_valid_page_state(versions[index], locations[index]);
  return is_valid;
}

}  // namespace pagepool
