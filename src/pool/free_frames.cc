#include "pool/free_frames.h"

#include <algorithm>

#include "pool/pins.h"

namespace pagepool {
namespace {

// Bounds the latency of one allocation; the next one continues the scan.
constexpr FrameIndex kMaxScannedFrameCount = 4096;

std::optional<FrameIndex> scan_for_free_frame(const SharedState& shared, FrameIndex frame_count) {
  AllocatorState& allocator = shared.header->allocator;
  while (true) {
    const FrameIndex first_position = allocator.free_scan_index.load();
    if (allocator.allocation_limit.load() != frame_count) return std::nullopt;
    const FrameIndex end_position = std::min(frame_count, first_position + kMaxScannedFrameCount);
    if (first_position >= end_position) return std::nullopt;
    std::optional<FrameIndex> free_index;
    FrameIndex position = first_position;
    while (position < end_position && !free_index) {
      const FrameIndex index = get_interleaved_index(position++, frame_count);
      if (shared.descriptors[index].status.load().state == FrameState::kFree) free_index = index;
    }
    if (allocator.free_scan_index.compare_and_swap(first_position, position)) return free_index;
  }
}

// Makes the scan visit every frame from `first_index` on.
void rewind_free_scan(AllocatorState& allocator, FrameIndex first_index) {
  allocator.free_scan_index.store_minimum(first_index - first_index % kInterleavedFrameCount);
}

}  // namespace

void free_frame(const SharedState& shared, FrameReference frame, FrameState expected_state) {
  Atomic<FrameStatus>& status = shared.descriptors[frame.index].status;
  const FrameStatus observed = status.load();
  if (observed.state != expected_state || observed.version != frame.version ||
      !status.compare_and_swap(observed, {FrameState::kFree, 0, frame.version})) {
    return;
  }
  AllocatorState& allocator = shared.header->allocator;
  const std::uint64_t push_count = allocator.free_push_count.load();
  if (push_count - allocator.free_pop_count.load() >= shared.free_ring.size()) {
    rewind_free_scan(allocator, frame.index);
    return;
  }
  shared.free_ring[push_count % shared.free_ring.size()].store_release(frame.index);
  allocator.free_push_count.compare_and_swap(push_count, push_count + 1);
}

std::optional<FrameIndex> take_free_frame_hint(const SharedState& shared, FrameIndex frame_count) {
  AllocatorState& allocator = shared.header->allocator;
  while (true) {
    const std::uint64_t pop_count = allocator.free_pop_count.load();
    if (allocator.free_push_count.load() == pop_count) break;
    const FrameIndex index = shared.free_ring[pop_count % shared.free_ring.size()].load();
    if (allocator.free_pop_count.compare_and_swap(pop_count, pop_count + 1)) return index;
  }
  return scan_for_free_frame(shared, frame_count);
}

void initialize_frames(const SharedState& shared, FrameIndex first_index, FrameIndex end_index,
                       std::uint64_t seed) {
  // Multiples of the golden ratio keep the versions of nearby seeds far apart.
  const auto version = static_cast<std::uint32_t>(seed * 0x9e3779b9);
  for (FrameIndex index = first_index; index < end_index; ++index) {
    FrameDescriptor& descriptor = shared.descriptors[index];
    descriptor.key.store_release({});
    descriptor.usage_count.store_release(0);
    descriptor.may_be_pinned.store_release(false);
    descriptor.is_unverified.store_release(false);
    descriptor.status.store_release({FrameState::kFree, 0, version});
  }
  for (const Pin& pin : list_pins(shared, first_index, end_index))
    shared.descriptors[pin.frame_index].may_be_pinned.store(true);
  for (const FrameIndex index : list_inherited_pins(shared, first_index, end_index))
    shared.descriptors[index].may_be_pinned.store(true);
}

void set_allocation_limit(const SharedState& shared, FrameIndex frame_count) {
  AllocatorState& allocator = shared.header->allocator;
  const FrameIndex old_frame_count = allocator.allocation_limit.load();
  if (frame_count > old_frame_count) rewind_free_scan(allocator, old_frame_count);
  // The probation ring survives the increments of a grow while it has twice the elements it needs.
  if (frame_count < old_frame_count || frame_count / 5 >= allocator.probation_ring_size.load()) {
    // A new size invalidates the ring. Requests would otherwise skip each stale element.
    allocator.probation_tail.store_maximum(allocator.probation_cursor.load());
    allocator.probation_ring_size.store(frame_count);
  }
  allocator.allocation_limit.store(frame_count);
}

}  // namespace pagepool
