#include "storage/page_locator.h"

#include "base/checksum.h"
#include "platform/aligned_buffer.h"

namespace pagepool {

const char* describe_image_source(ImageSource source) {
  if (source == ImageSource::kLog) return "log";
  return source == ImageSource::kSpare ? "spare file" : "volume file";
}

bool decode_image(const ImageLocation& location, PageVersion version, std::span<std::byte> page) {
  return location.size_bytes == page.size() && version.lsn != kDamagedLsn &&
         matches_page_checksum(page, version.checksum);
}

ImageLocation PageLocator::locate_image(PageKey key, Lsn lsn) const {
  if (lsn >= get_tail_lsn())
    return {ImageSource::kLog, lsn % log_block_count_ * kBlockSizeBytes, page_size_bytes_};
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
