#include "registry/pool_mapping.h"

#include <algorithm>
#include <cerrno>
#include <tuple>
#include <utility>
#include <vector>

#include "base/check.h"
#include "platform/clock.h"

namespace pagepool {
namespace {

// Bounds the one call that crosses from an unused range into one with an entry for every huge page.
constexpr std::uint32_t kMaxUnmapExtentCount = 8;
// With hugetlb, a call drops shared page tables of 1 GiB each, and mostly costs its one TLB flush.
constexpr std::uint64_t kHugetlbUnmapBytes = 8 * kGiB;

Failure make_address_error(const char* name, std::uint64_t reserved_bytes) {
  return make_system_error(
      ENOMEM,
      "the {} has outgrown the {} of addresses that this process could reserve for it "
      "(limits: ulimit -v, Valgrind); raise the limit, detach every handle and attach again",
      name, format_size(reserved_bytes));
}

}  // namespace

PoolMapping::PoolMapping(const SharedState& shared, std::span<std::byte> range, Role role)
    : shared_(shared),
      config_(shared.get_config()),
      role_(role),
      range_(range),
      extent_size_bytes_(config_.extent_size_bytes),
      page_size_bytes_(config_.page_size_bytes) {
  std::ignore = set_descriptor_access(0, config_.max_extent_count, false);
}

void PoolMapping::apply_barrier(bool waits_for_commit) {
  // The sizes are loaded under the mutex, so a thread never applies an older one than another did.
  const std::lock_guard lock(mutex_);
  const Barrier barrier = shared_.header->barrier.current.load();
  std::uint32_t extent_count = barrier.extent_count;
  if (waits_for_commit) {
    // A grow can commit while this thread is stopped. Either the load below observes that, or a
    // thread that meets one of the grow's frames observes this store.
    accessible_frame_count_ =
        config_.get_frame_count(std::min(extent_count, accessible_extent_count_));
    extent_count = std::max<std::uint32_t>(extent_count,
                                           shared_.header->barrier.committed.load().extent_count);
  }
  // An access to a frame that this could not map tries again, and reports the failure.
  std::ignore = set_accessible_extent_count(extent_count);
  // After a rollback, extents whose entries were dropped are in use again.
  if (barrier.kind == BarrierKind::kNone) {
    touched_extent_count_ =
        std::max(touched_extent_count_.load(),
                 std::min<std::uint32_t>(barrier.extent_count, accessible_extent_count_));
  }
}

Status PoolMapping::extend_access(std::uint32_t extent_count) {
  const std::lock_guard lock(mutex_);
  return set_accessible_extent_count(std::max(extent_count, accessible_extent_count_));
}

bool PoolMapping::extend_to_frame(FrameIndex index, bool may_fail) {
  const Status status = extend_access(index / config_.get_frame_count(1) + 1);
  PAGEPOOL_CHECK(status || may_fail, "{}", status.error().message);
  return status.has_value();
}

Status PoolMapping::check_access() {
  if (!shared_.maps_all_nodes())
    return make_address_error("page table", shared_.nodes.size_bytes());
  while (true) {
    const CommittedSize size = shared_.header->barrier.committed.load();
    Status status = extend_access(size.extent_count);
    // A shrink does not wait for a process that has not joined, and may have removed a chunk.
    if (status || shared_.header->barrier.committed.load() == size) return status;
  }
}

Status PoolMapping::attach_chunks(std::uint32_t extent_count) {
  const std::lock_guard lock(mutex_);
  return attach_missing_chunks(extent_count);
}

void PoolMapping::detach_inaccessible_chunks() {
  const std::lock_guard lock(mutex_);
  detach_chunks_beyond(accessible_extent_count_);
}

void PoolMapping::unmap_drained_extents() {
  const std::lock_guard lock(mutex_);
  const std::uint64_t retained_extent_count =
      std::uint64_t{shared_.header->allocator.allocation_limit.load()} * page_size_bytes_ /
      extent_size_bytes_;
  const std::uint64_t alignment =
      config_.pool_backing == PageBacking::kHugetlb ? kHugetlbUnmapBytes / extent_size_bytes_ : 1;
  TimePoint call_time = get_time();
  const TimePoint deadline = call_time + kUnmapSlice;
  // Each call interrupts other CPUs, so the calls grow while they find few entries.
  std::uint32_t call_extent_count = 1;
  while (touched_extent_count_ > retained_extent_count) {
    call_extent_count =
        std::min({call_extent_count, touched_extent_count_.load(), kMaxUnmapExtentCount});
    const std::uint32_t first_extent = std::max(
        retained_extent_count, round_down(touched_extent_count_ - call_extent_count, alignment));
    // This fails in a process that has called mlockall. The release then drops the entries instead.
    std::ignore = drop_page_table_entries(get_extents(first_extent, touched_extent_count_));
    touched_extent_count_ = first_extent;
    const TimePoint now = get_time();
    const Duration duration = now - std::exchange(call_time, now);
    if (now + duration / 2 >= deadline) break;
    if (now + 2 * duration <= deadline && config_.pool_backing != PageBacking::kSmallPages)
      call_extent_count *= 2;
  }
}

std::span<std::byte> PoolMapping::get_chunks(std::uint32_t first_index,
                                             std::uint32_t end_index) const {
  const std::uint32_t extents_per_chunk = config_.get_extents_per_chunk();
  return get_extents(first_index * extents_per_chunk, end_index * extents_per_chunk);
}

Status PoolMapping::set_accessible_extent_count(std::uint32_t extent_count) {
  const std::uint32_t old_extent_count = accessible_extent_count_;
  accessible_frame_count_ = config_.get_frame_count(std::min(extent_count, old_extent_count));
  if (extent_count == old_extent_count) return {};
  if (extent_count < old_extent_count) {
    accessible_extent_count_ = extent_count;
    if (role_ != Role::kCoordinator) detach_chunks_beyond(extent_count);
    PAGEPOOL_TRY(set_memory_access(get_extents(extent_count, old_extent_count), false));
    return set_descriptor_access(extent_count, old_extent_count, false);
  }
  PAGEPOOL_TRY(attach_missing_chunks(extent_count));
  PAGEPOOL_TRY(set_memory_access(get_extents(old_extent_count, extent_count), true));
  PAGEPOOL_TRY(set_descriptor_access(old_extent_count, extent_count, true));
  accessible_extent_count_ = extent_count;
  accessible_frame_count_ = config_.get_frame_count(extent_count);
  touched_extent_count_ = std::max(touched_extent_count_.load(), extent_count);
  return {};
}

Status PoolMapping::set_descriptor_access(std::uint32_t first_extent, std::uint32_t end_extent,
                                          bool is_accessible) {
  if (role_ != Role::kAttached) return {};
  return set_memory_access(shared_.get_descriptor_memory(config_.get_frame_count(first_extent),
                                                         config_.get_frame_count(end_extent)),
                           is_accessible);
}

Status PoolMapping::attach_missing_chunks(std::uint32_t extent_count) {
  const std::uint32_t chunk_count = config_.get_chunk_count(extent_count);
  if (chunk_count <= attached_chunk_count_) return {};
  if (config_.get_pool_range_bytes(extent_count) > range_.size())
    return make_address_error("pool", range_.size());
  std::vector<SegmentIdentity> segments;
  for (std::uint32_t index = attached_chunk_count_; index < chunk_count; ++index) {
    segments.push_back(shared_.header->chunks.segments[index].load());
  }
  const std::span<std::byte> range = get_chunks(attached_chunk_count_, chunk_count);
  PAGEPOOL_TRY(attach_segments(segments, range));
  attached_chunk_count_ = chunk_count;
  return set_memory_access(range, false);
}

void PoolMapping::detach_chunks_beyond(std::uint32_t extent_count) {
  const std::uint32_t chunk_count = config_.get_chunk_count(extent_count);
  // Chunks that a limit keeps attached become inaccessible, and a later grow uses them again.
  if (chunk_count < attached_chunk_count_ &&
      unmap_memory(get_chunks(chunk_count, attached_chunk_count_))) {
    attached_chunk_count_ = chunk_count;
  }
}

}  // namespace pagepool
