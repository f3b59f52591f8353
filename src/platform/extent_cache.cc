#include "platform/extent_cache.h"

#include <linux/fiemap.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/statfs.h>

#include <array>

namespace pagepool {
namespace {

// EXT4_IOC_GET_ES_CACHE, which the headers of Linux 6.1 do not export.
constexpr auto kGetCachedExtentsRequest = _IOWR('f', 42, struct fiemap);
// One for each page of a merged read.
constexpr std::uint32_t kMaxCachedExtentCount = 16;

// The query also marks the extents as referenced, so the kernel's next scan does not reclaim them.
bool has_cached_ext4_extents(int descriptor, FileRange range) {
  alignas(fiemap)
      std::array<std::byte, sizeof(fiemap) + kMaxCachedExtentCount * sizeof(fiemap_extent)>
          buffer{};
  auto* query = reinterpret_cast<fiemap*>(buffer.data());
  query->fm_start = range.offset_bytes;
  query->fm_length = range.size_bytes;
  query->fm_extent_count = kMaxCachedExtentCount;
  if (::ioctl(descriptor, kGetCachedExtentsRequest, query) != 0) return false;
  std::uint64_t cached_end_bytes = range.offset_bytes;
  for (const fiemap_extent& extent : std::span(&query->fm_extents[0], query->fm_mapped_extents)) {
    if (extent.fe_logical > cached_end_bytes) break;
    cached_end_bytes = extent.fe_logical + extent.fe_length;
  }
  return cached_end_bytes >= range.get_end_bytes();
}

}  // namespace

ExtentCache::ExtentCache(const File& file) {
  struct statfs file_system {};
  if (::fstatfs(file.get_descriptor(), &file_system) == 0) file_system_type_ = file_system.f_type;
}

bool ExtentCache::may_block(int descriptor, FileRange range) const {
  if (file_system_type_ == EXT4_SUPER_MAGIC) return !has_cached_ext4_extents(descriptor, range);
  return file_system_type_ != XFS_SUPER_MAGIC;
}

}  // namespace pagepool
