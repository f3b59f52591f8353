#include "access/disk_read.h"

#include <algorithm>

namespace pagepool {
namespace {

// Transferring a longer gap takes more time than another request, on a disk with a limit on either.
constexpr std::uint32_t kMaxSkippedPageCount = kMaxMergedPageCount / 2;

bool is_next_page(const DiskRead& read, PageKey key) {
  const std::uint32_t index = read.page_count + read.skipped_count;
  return index < read.max_page_count &&
         key == PageKey{read.first_key.volume_id, read.first_key.page_number + index};
}

}  // namespace

bool DiskRead::try_append_fetch(const Fetch& fetch, std::uint64_t page_size_bytes, bool is_packed) {
  if (!is_next_page(*this, fetch.key) || fetch.location.source != location.source ||
      fetch.location.file_index != location.file_index) {
    return false;
  }
  const std::uint32_t index = page_count + skipped_count;
  const ImageLocation blocks = fetch.location.get_blocks();
  const std::uint64_t first_bytes = std::min(location.offset_bytes, blocks.offset_bytes);
  const std::uint64_t size_bytes = std::max(location.offset_bytes + location.size_bytes,
                                            blocks.offset_bytes + blocks.size_bytes) -
                                   first_bytes;
  const bool is_mergeable =
      is_packed ? size_bytes <= get_max_transfer_size(kMaxMergedPageCount, page_size_bytes) &&
                      size_bytes <= location.size_bytes + blocks.size_bytes +
                                        kMaxSkippedPageCount * page_size_bytes
                : blocks.offset_bytes == location.offset_bytes + index * page_size_bytes;
  if (!is_mergeable) return false;
  location.offset_bytes = first_bytes;
  location.size_bytes = size_bytes;
  fetches[index] = fetch;
  fetches[index].read = this;
  page_count = index + 1;
  skipped_count = 0;
  ++unreleased_count;
  return true;
}

bool DiskRead::try_skip_page(PageKey key) {
  if (!location.is_in_volume_file() || skipped_count == kMaxSkippedPageCount ||
      !is_next_page(*this, key)) {
    return false;
  }
  ++skipped_count;
  return true;
}

}  // namespace pagepool
