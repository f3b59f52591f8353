#include "registry/pool_mapping.h"

#include <algorithm>
#include <cerrno>
#include <tuple>
#include <utility>
#include <vector>

#include "base/check.h"
#include "registry/pinned_memory.h"

namespace pagepool {
namespace {

bool is_current_owner(const SharedState& shared, SlotOwner owner) {
  return shared.slots[owner.slot_index].incarnation.load() == owner.incarnation;
}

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
  if (shared_.header->barrier.is_revocation_deferred.load())
    extent_count = std::max(extent_count, accessible_extent_count_);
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

void PoolMapping::add_slot(SlotIndex slot_index) {
  const std::lock_guard lock(mutex_);
  std::erase_if(slots_, [this](SlotOwner owner) { return !is_current_owner(shared_, owner); });
  slots_.push_back({slot_index, shared_.slots[slot_index].incarnation.load()});
}

template <typename Visitor>
void PoolMapping::visit_pins_beyond_prefix(Visitor visit_frame) const {
  for (const SlotOwner owner : slots_) {
    if (!is_current_owner(shared_, owner)) continue;
    visit_slot_pins(shared_, owner.slot_index, config_.get_frame_count(accessible_extent_count_),
                    shared_.descriptors.size(), visit_frame);
  }
}

void PoolMapping::revoke_unless_pinned() {
  const std::lock_guard lock(mutex_);
  bool is_pinned = false;
  visit_pins_beyond_prefix([&](FrameIndex /*index*/) { is_pinned = true; });
  if (!is_pinned) std::ignore = revoke_beyond_prefix(accessible_extent_count_);
}

Status PoolMapping::revoke_beyond_prefix(std::uint32_t end_extent) {
  const ExtentRange extents{accessible_extent_count_,
                            std::max(end_extent, pinned_extent_count_.load())};
  HugePageSet pinned_pages;
  std::uint32_t pinned_extent_count = 0;
  try {
    visit_pins_beyond_prefix([&](FrameIndex index) {
      pinned_pages.insert(get_huge_page_index(config_, index));
      pinned_extent_count = std::max(pinned_extent_count, index / config_.get_frame_count(1) + 1);
    });
  } catch (const std::bad_alloc&) {  // The start of a step cannot fail, so the last unpin revokes.
    pinned_extent_count_ = extents.end;
    return {};
  }
  pinned_extent_count_ = pinned_extent_count;
  // A pinned chunk stays attached as a whole, so a grow never replaces the mapping of a pinned
  // page.
  detach_chunks_beyond(std::max(extents.first, pinned_extent_count));
  return visit_unpinned_bytes(
      config_, get_pool_bytes(config_, extents), pinned_pages, [this](PoolBytes bytes) {
        return set_memory_access(range_.subspan(bytes.first, bytes.get_size()), false);
      });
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
    PAGEPOOL_TRY(revoke_beyond_prefix(old_extent_count));
    return set_descriptor_access(extent_count, old_extent_count, false);
  }
  PAGEPOOL_TRY(attach_missing_chunks(extent_count));
  PAGEPOOL_TRY(set_memory_access(get_extents(old_extent_count, extent_count), true));
  PAGEPOOL_TRY(set_descriptor_access(old_extent_count, extent_count, true));
  accessible_extent_count_ = extent_count;
  accessible_frame_count_ = config_.get_frame_count(extent_count);
  if (pinned_extent_count_ <= extent_count) pinned_extent_count_ = 0;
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
