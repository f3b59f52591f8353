#include "registry/pool_mapping.h"

#include <algorithm>
#include <cerrno>
#include <tuple>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/failpoint.h"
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
      state_(shared.header->mapping),
      role_(role),
      range_(range),
      page_size_bytes_(config_.page_size_bytes) {
  for (std::uint32_t first = 0; first < config_.max_extent_count;
       first = chunks_.back().extents.end) {
    chunks_.push_back({config_.get_chunk_from(first), first});
  }
  std::ignore = set_descriptor_access({0, config_.max_extent_count}, false);
}

std::vector<AttachedChunk> PoolMapping::list_attached_chunks() {
  const std::lock_guard lock(mutex_);
  std::vector<AttachedChunk> attached_chunks;
  for (const Chunk& chunk : chunks_) {
    if (chunk.accessible_end != chunk.extents.end) break;
    attached_chunks.push_back({shared_.header->chunks.segments[attached_chunks.size()].load(),
                               get_extents(chunk.extents).size()});
  }
  return attached_chunks;
}

Status PoolMapping::adopt_chunks(std::span<const AttachedChunk> attached_chunks) {
  const std::lock_guard lock(mutex_);
  const std::uint32_t max_extent_count = state_.bounds.load().min_extent_count;
  std::uint32_t extent_count = 0;
  for (std::size_t index = 0; index < std::min(attached_chunks.size(), chunks_.size()); ++index) {
    Chunk& chunk = chunks_[index];
    if (chunk.extents.end > max_extent_count ||
        attached_chunks[index].segment != shared_.header->chunks.segments[index].load() ||
        attached_chunks[index].size_bytes != get_extents(chunk.extents).size()) {
      break;
    }
    chunk.is_attached = true;
    extent_count = chunk.accessible_end = chunk.extents.end;
  }
  const std::span<std::byte> rest = range_.subspan(extent_count * config_.extent_size_bytes);
  if (!rest.empty()) PAGEPOOL_TRY(unmap_memory(rest));
  return extend_descriptors(extent_count);
}

void PoolMapping::change_one_chunk() {
  const TimePoint observed_end_time = state_.lease_end_time.load();
  if (is_mapping_lease_held(observed_end_time, get_time())) return;
  // The bounds are loaded under the mutex, so a thread never applies older ones than another did.
  const std::lock_guard lock(mutex_);
  const MappingBounds bounds = state_.bounds.load();
  const auto is_too_large = [&] {
    return find_highest_excess_chunk(bounds.max_extent_count) != nullptr ||
           descriptor_extent_count_ > bounds.max_extent_count;
  };
  const auto is_outside_bounds = [&] {
    return is_too_large() || find_lowest_missing_chunk(bounds.min_extent_count) != nullptr;
  };
  if (is_outside_bounds()) {
    const TimePoint end_time = get_time() + kMappingLeaseDuration;
    if (!state_.lease_end_time.compare_and_swap(observed_end_time, end_time)) return;
    PAGEPOOL_FAILPOINT("participant.before_mapping_change");
    const bool is_reduction = is_too_large();
    const Status status = is_reduction ? reduce_by_one_chunk(bounds.max_extent_count)
                                       : extend_by_one_chunk(bounds.min_extent_count);
    state_.lease_end_time.compare_and_swap(end_time, get_time() + state_.lease_pause.load());
    // After a failure, the requests that need the memory try again and report the reason.
    if (!status && !is_reduction) is_access_checked_ = false;
    publish_access();
    if (status && is_outside_bounds()) return;
  }
  applied_sequence_ = bounds.sequence;
}

std::uint32_t PoolMapping::count_required_extents(FrameIndex index) const {
  return std::max<std::uint32_t>(index / config_.get_frame_count(1) + 1,
                                 state_.bounds.load().min_extent_count);
}

bool PoolMapping::map_frame(FrameIndex index, bool may_fail) {
  const std::lock_guard lock(mutex_);
  Chunk& chunk = *std::ranges::find_if(
      chunks_, [extent = index / config_.get_frame_count(1)](const Chunk& candidate) {
        return extent < candidate.extents.end;
      });
  return finish_extension(extend_chunk(chunk, count_required_extents(index)), may_fail);
}

bool PoolMapping::finish_extension(const Status& status, bool may_fail) {
  PAGEPOOL_CHECK(status || may_fail, "{}", status.error().message);
  if (!status) is_access_checked_ = false;
  publish_access();
  return status.has_value();
}

bool PoolMapping::map_descriptors(FrameIndex last_index) {
  const Status status = check_access();
  const std::lock_guard lock(mutex_);
  return finish_extension(status ? extend_descriptors(count_required_extents(last_index)) : status,
                          /*may_fail=*/role_ == Role::kAttached);
}

bool PoolMapping::try_access_lone_descriptor(FrameIndex index) {
  const std::lock_guard lock(mutex_);
  return finish_extension(extend_descriptors(count_required_extents(index)), /*may_fail=*/true);
}

Status PoolMapping::check_access() {
  if (!shared_.maps_all_nodes())
    return make_address_error("page table", shared_.nodes.size_bytes());
  const std::lock_guard lock(mutex_);
  while (!is_access_checked_) {
    const MappingBounds bounds = state_.bounds.load();
    Status status = extend_by_one_chunk(bounds.min_extent_count);
    is_access_checked_ = status && find_lowest_missing_chunk(bounds.min_extent_count) == nullptr;
    publish_access();
    // A shrink does not wait for a process that has not joined, and may have removed a chunk.
    if (!status && state_.bounds.load().sequence == bounds.sequence) return status;
  }
  return {};
}

void PoolMapping::add_slot(SlotIndex slot_index) {
  const std::lock_guard lock(mutex_);
  std::erase_if(slots_, [this](SlotOwner owner) { return !is_current_owner(shared_, owner); });
  slots_.push_back({slot_index, shared_.slots[slot_index].incarnation.load()});
}

template <typename Visitor>
void PoolMapping::visit_inaccessible_pins(const Chunk& chunk, Visitor visit_frame) const {
  for (const SlotOwner owner : slots_) {
    if (!is_current_owner(shared_, owner)) continue;
    visit_slot_pins(shared_, owner.slot_index, config_.get_frame_count(chunk.accessible_end),
                    config_.get_frame_count(chunk.extents.end), visit_frame);
  }
}

void PoolMapping::revoke_unless_pinned() {
  const std::lock_guard lock(mutex_);
  for (Chunk& chunk : chunks_) {
    if (!chunk.is_pinned) continue;
    bool is_pinned = false;
    visit_inaccessible_pins(chunk, [&](FrameIndex /*index*/) { is_pinned = true; });
    if (!is_pinned) std::ignore = reduce_chunk(chunk, chunk.accessible_end);
  }
  publish_access();
}

std::span<std::byte> PoolMapping::get_extents(ExtentRange extents) const {
  const PoolBytes bytes = get_pool_bytes(config_, extents);
  return range_.subspan(bytes.first, bytes.get_size());
}

PoolMapping::Chunk* PoolMapping::find_lowest_missing_chunk(std::uint32_t extent_count) {
  const auto found = std::ranges::find_if(chunks_, [&](const Chunk& chunk) {
    return chunk.accessible_end < std::min(extent_count, chunk.extents.end);
  });
  return found == chunks_.end() ? nullptr : &*found;
}

PoolMapping::Chunk* PoolMapping::find_highest_excess_chunk(std::uint32_t extent_count) {
  const auto found = std::find_if(chunks_.rbegin(), chunks_.rend(), [&](const Chunk& chunk) {
    return chunk.accessible_end > std::max(extent_count, chunk.extents.first) ||
           (chunk.is_attached && !chunk.is_pinned && chunk.extents.first >= extent_count);
  });
  return found == chunks_.rend() ? nullptr : &*found;
}

Status PoolMapping::extend_by_one_chunk(std::uint32_t extent_count) {
  while (Chunk* chunk = find_lowest_missing_chunk(extent_count)) {
    const bool is_added = chunk->accessible_end == chunk->extents.first;
    PAGEPOOL_TRY(extend_chunk(*chunk, extent_count));
    if (is_added) break;
  }
  return {};
}

Status PoolMapping::reduce_by_one_chunk(std::uint32_t extent_count) {
  // A grow can put frames to use while this thread is stopped. Either the load below observes its
  // bounds, or a thread that meets one of those frames observes this store.
  publish_access(extent_count);
  if (state_.bounds.load().max_extent_count > extent_count) return {};
  bool has_removed_chunk = false;
  while (Chunk* chunk = find_highest_excess_chunk(extent_count)) {
    if (chunk->extents.first >= extent_count && std::exchange(has_removed_chunk, true)) return {};
    PAGEPOOL_TRY(reduce_chunk(*chunk, extent_count));
  }
  if (descriptor_extent_count_ <= extent_count) return {};
  return set_descriptor_access(
      {extent_count, std::exchange(descriptor_extent_count_, extent_count)}, false);
}

Status PoolMapping::extend_chunk(Chunk& chunk, std::uint32_t extent_count) {
  PAGEPOOL_TRY(extend_descriptors(extent_count));
  const std::uint32_t end = std::min(extent_count, chunk.extents.end);
  if (end <= chunk.accessible_end) return {};
  if (chunk.is_attached) {
    PAGEPOOL_TRY(set_memory_access(get_extents({chunk.accessible_end, end}), true));
    chunk.accessible_end = end;
    return {};
  }
  if (chunk.extents.end * config_.extent_size_bytes > range_.size())
    return make_address_error("pool", range_.size());
  PAGEPOOL_TRY(attach_segment(shared_.header->chunks.segments[&chunk - chunks_.data()].load(),
                              get_extents(chunk.extents)));
  chunk.is_attached = true;
  chunk.accessible_end = end;
  if (end == chunk.extents.end) return {};
  return set_memory_access(get_extents({end, chunk.extents.end}), false);
}

Status PoolMapping::reduce_chunk(Chunk& chunk, std::uint32_t extent_count) {
  chunk.accessible_end = std::max(extent_count, chunk.extents.first);
  HugePageSet pinned_pages;
  try {
    visit_inaccessible_pins(
        chunk, [&](FrameIndex index) { pinned_pages.insert(get_huge_page_index(config_, index)); });
  } catch (const std::bad_alloc&) {  // The start of a step cannot fail, so the last unpin revokes.
    chunk.is_pinned = true;
    return {};
  }
  chunk.is_pinned = !pinned_pages.empty();
  // A chunk that a pin or a limit keeps attached becomes inaccessible, and a later grow uses it
  // again. So a grow never replaces the mapping of a pinned page.
  if (!chunk.is_pinned && chunk.accessible_end == chunk.extents.first) {
    Status status = unmap_memory(get_extents(chunk.extents));
    chunk.is_attached = !status;
    if (!status) std::ignore = set_memory_access(get_extents(chunk.extents), false);
    return status;
  }
  return visit_unpinned_bytes(
      config_, get_pool_bytes(config_, {chunk.accessible_end, chunk.extents.end}), pinned_pages,
      [this](PoolBytes bytes) {
        return set_memory_access(range_.subspan(bytes.first, bytes.get_size()), false);
      });
}

Status PoolMapping::extend_descriptors(std::uint32_t extent_count) {
  if (extent_count <= descriptor_extent_count_) return {};
  // All descriptors share one kernel lock, so one call covers the whole grow.
  extent_count = std::max<std::uint32_t>(extent_count, state_.bounds.load().max_extent_count);
  PAGEPOOL_TRY(set_descriptor_access({descriptor_extent_count_, extent_count}, true));
  descriptor_extent_count_ = extent_count;
  return {};
}

Status PoolMapping::set_descriptor_access(ExtentRange extents, bool is_accessible) {
  const std::span<std::byte> range = shared_.get_descriptor_memory(
      config_.get_frame_count(extents.first), config_.get_frame_count(extents.end));
  if (role_ != Role::kAttached || range.empty()) return {};
  return set_memory_access(range, is_accessible);
}

void PoolMapping::publish_access(std::uint32_t max_extent_count) {
  const std::uint32_t extent_count = std::min(descriptor_extent_count_, max_extent_count);
  const Chunk* missing = find_lowest_missing_chunk(extent_count);
  accessible_frame_count_ =
      config_.get_frame_count(missing != nullptr ? missing->accessible_end : extent_count);
  accessible_descriptor_count_ = is_access_checked_ ? config_.get_frame_count(extent_count) : 0;
  has_pinned_chunks_ = std::ranges::any_of(chunks_, &Chunk::is_pinned);
}

}  // namespace pagepool
