#include "access/disk_read.h"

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

bool DiskRead::try_append_fetch(const Fetch& fetch, std::uint64_t page_size_bytes) {
  const std::uint32_t index = page_count + skipped_count;
  const std::uint64_t offset_bytes = index * page_size_bytes;
  if (!is_next_page(*this, fetch.key) || fetch.location.source != location.source ||
      fetch.location.offset_bytes != location.offset_bytes + offset_bytes) {
    return false;
  }
  location.size_bytes = offset_bytes + fetch.location.size_bytes;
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
