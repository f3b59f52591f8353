#include "storage/page_locator.h"

#include <vector>

#include "base/checksum.h"
#include "storage/page_record.h"

namespace pagepool {

const char* describe_image_source(ImageSource source) {
  if (source == ImageSource::kLog) return "log";
  if (source == ImageSource::kStore) return "store";
  return source == ImageSource::kSpare ? "spare file" : "volume file";
}

bool decode_image(const ImageLocation& location, PageVersion version, std::span<std::byte> page) {
  if (version.lsn == kDamagedLsn || location.size_bytes > page.size()) return false;
  if (location.size_bytes == page.size()) return matches_page_checksum(page, version.checksum);
  const std::vector<std::byte> record(page.begin(), page.begin() + location.size_bytes);
  return !decode_record(record, version.checksum, page).empty();
}

ImageLocation PageLocator::locate_image(PageKey key, Lsn lsn) const {
  if (lsn >= get_tail_lsn()) {
    const LogExtent extent = get_log_extent(lsn);
    return {ImageSource::kLog, extent.position_bytes % (log_block_count_ * kBlockSizeBytes),
            extent.size_bytes};
  }
  if (const std::optional<std::uint64_t> offset_bytes = find_run_image(key, lsn))
    return {ImageSource::kSpare, *offset_bytes, page_size_bytes_};
  return {ImageSource::kVolume, std::uint64_t{key.page_number} * page_size_bytes_,
          page_size_bytes_};
}

// An image only moves from the log towards its volume file, so it never returns to a location.
bool PageLocator::has_image_moved(PageKey key, Lsn lsn, const ImageLocation& location) const {
  return location.source != ImageSource::kVolume && location != locate_image(key, lsn);
}

}  // namespace pagepool
