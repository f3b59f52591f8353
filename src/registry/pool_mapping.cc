#include "registry/pool_mapping.h"

#include <algorithm>
#include <tuple>

#include "base/check.h"

namespace pagepool {

PoolMapping::PoolMapping(const SharedState& shared, std::span<std::byte> range)
    : barrier_(shared.header->barrier),
      range_(range),
      extent_size_bytes_(shared.get_config().extent_size_bytes),
      page_size_bytes_(shared.get_config().page_size_bytes),
      accessible_bytes_(shared.get_config().max_extent_count * extent_size_bytes_) {
  set_accessible_extent_count(0);
}

void PoolMapping::apply_barrier(bool waits_for_commit) {
  // The sizes are loaded under the mutex, so a thread never applies an older one than another did.
  const std::lock_guard lock(mutex_);
  std::uint32_t extent_count = barrier_.current.load().extent_count;
  if (waits_for_commit) {
    extent_count = std::max<std::uint32_t>(extent_count, barrier_.committed.load().extent_count);
  }
  set_accessible_extent_count(extent_count);
}

void PoolMapping::extend_access(std::uint32_t extent_count) {
  const std::lock_guard lock(mutex_);
  set_accessible_extent_count(std::max(extent_count, get_accessible_extent_count()));
}

void PoolMapping::unmap_removed_extents(std::uint32_t extent_count) {
  const std::lock_guard lock(mutex_);
  const std::uint32_t end_extent = touched_extent_count_;
  extent_count = std::min(extent_count, end_extent - get_accessible_extent_count());
  if (extent_count == 0) return;
  // This fails in a process that has called mlockall. The release then drops the entries instead.
  std::ignore = drop_page_table_entries(get_extents(end_extent - extent_count, end_extent));
  touched_extent_count_ = end_extent - extent_count;
}

void PoolMapping::set_accessible_extent_count(std::uint32_t extent_count) {
  const std::uint32_t old_extent_count = get_accessible_extent_count();
  if (extent_count == old_extent_count) return;
  const auto [first_extent, end_extent] = std::minmax(old_extent_count, extent_count);
  const Status status =
      set_memory_access(get_extents(first_extent, end_extent), extent_count > old_extent_count);
  // Moving the boundary between two existing mappings allocates nothing.
  PAGEPOOL_CHECK(status, "{}", status.error().message);
  accessible_bytes_ = extent_count * extent_size_bytes_;
  touched_extent_count_ = std::max(touched_extent_count_.load(), extent_count);
}

}  // namespace pagepool
