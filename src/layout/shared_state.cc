#include "layout/shared_state.h"

#include "layout/fingerprint.h"
#include "layout/region_allocator.h"
#include "platform/memory_file.h"

// Tests of an upgrade define this, so that every array of their second build has another offset.
#ifndef PAGEPOOL_LAYOUT_PADDING_BYTES
#define PAGEPOOL_LAYOUT_PADDING_BYTES 0
#endif

namespace pagepool {
namespace {

struct LayoutSizes {
  std::uint64_t segment_bytes;
  std::uint64_t total_bytes;
};

// Sets the arrays of `state` relative to its header.
LayoutSizes assign_arrays(SharedState& state, const InstanceConfig& config) {
  const std::uint32_t max_frame_count = config.get_frame_count(config.max_extent_count);
  RegionAllocator regions(reinterpret_cast<std::byte*>(state.header),
                          sizeof(ControlHeader) + PAGEPOOL_LAYOUT_PADDING_BYTES);
  regions.assign_array(state.slots, config.slot_capacity);
  for (auto& bitmap : state.ready_channels) {
    regions.assign_array(bitmap, divide_rounding_up(config.channel_capacity, 64));
  }
  regions.assign_array(state.access_samples, config.hint_capacity);
  regions.assign_array(state.free_ring, config.hint_capacity);
  regions.assign_array(state.volume_name_hashes, config.volume_capacity);
  regions.assign_array(state.volume_name_buckets, divide_rounding_up(config.volume_capacity, 2));
  regions.assign_array(state.pin_groups, std::uint64_t{config.slot_capacity} * kPinGroupsPerSlot);
  regions.assign_array(state.inherited_pins, config.inherited_pin_count);
  regions.assign_array(state.start_records, config.start_record_count);
  regions.assign_array(state.log_index, config.log_block_count);
  const std::uint64_t record_count =
      config.has_feature(TestFeature::kPackedLog) ? config.log_block_count : 0;
  regions.assign_array(state.log_records, record_count);
  regions.assign_array(state.log_checksums, record_count);
  regions.assign_array(state.superseded_images, divide_rounding_up(config.log_block_count, 64));
  // The segments of the tail and the head are both partial, and must not share an element.
  regions.assign_array(state.log_segment_page_counts,
                       config.log_block_count / kLogSegmentBlockCount + 3);
  constexpr std::uint64_t kMaxRecentWriteCount = 1 << 18;
  regions.assign_array(state.recent_writes,
                       std::min<std::uint64_t>(config.log_block_count, kMaxRecentWriteCount));
  const bool has_segments = config.has_feature(TestFeature::kSegments);
  regions.assign_array(state.log_slots, has_segments ? config.get_log_slot_capacity() : 0);
  regions.assign_array(state.log_slot_ends, state.log_slots.size());
  regions.assign_array(state.volume_records, has_segments ? config.volume_record_capacity + 1 : 0);
  regions.assign_array(state.runs, config.run_capacity);
  regions.assign_array(state.frame_groups, divide_rounding_up(max_frame_count, kFramesPerGroup),
                       kHugePageSizeBytes);
  state.descriptors = {state.frame_groups, max_frame_count};
  state.probation_ring = {state.frame_groups, max_frame_count};
  const std::uint64_t segment_bytes = regions.get_size();
  regions.assign_array(state.held_frames, config.slot_capacity, kHugePageSizeBytes);
  regions.assign_array(state.channels, config.channel_capacity, kHugePageSizeBytes);
  regions.assign_array(state.volumes, config.volume_capacity, kHugePageSizeBytes);
  // A run keeps its elements until the last of its segments is free, on average twice as long.
  regions.assign_array(state.run_segments, 4 * config.spare_segment_capacity, kHugePageSizeBytes);
  regions.assign_array(state.spare_keys,
                       config.spare_segment_capacity * config.get_segment_page_count(),
                       kHugePageSizeBytes);
  regions.assign_array(state.leaf_states, has_segments ? 2 * config.page_table_node_capacity : 0,
                       kHugePageSizeBytes);
  regions.assign_array(state.next_nodes, config.page_table_node_capacity, kHugePageSizeBytes);
  regions.assign_array(state.nodes, config.page_table_node_capacity, kHugePageSizeBytes);
  regions.assign_array(state.location_nodes, has_segments ? config.page_table_node_capacity : 0,
                       kHugePageSizeBytes);
  return {segment_bytes, regions.get_size()};
}

}  // namespace

std::uint64_t SharedState::compute_size(const InstanceConfig& config) {
  SharedState state;
  return assign_arrays(state, config).total_bytes;
}

std::uint64_t SharedState::compute_segment_size(const InstanceConfig& config) {
  SharedState state;
  return assign_arrays(state, config).segment_bytes;
}

SharedState SharedState::initialize(std::span<std::byte> memory, const InstanceConfig& config) {
  SharedState state{.header = reinterpret_cast<ControlHeader*>(memory.data())};
  state.header->magic = kLayoutMagic;
  state.header->layout_fingerprint = get_layout_fingerprint();
  state.header->config = config;
  assign_arrays(state, config);
  return state;
}

Result<SharedState> SharedState::open(std::span<std::byte> memory) {
  SharedState state{.header = reinterpret_cast<ControlHeader*>(memory.data())};
  if (memory.size() < sizeof(ControlHeader) || state.header->magic != kLayoutMagic) {
    return make_error(ErrorCode::kInvalidArgument, "the segment is not a pagepool control segment");
  }
  PAGEPOOL_TRY(
      check_layout_fingerprints(state.header->layout_fingerprint, get_layout_fingerprint()));
  assign_arrays(state, state.header->config);
  return state;
}

std::span<std::byte> SharedState::get_descriptor_memory(FrameIndex first_index,
                                                        FrameIndex end_index) const {
  const auto get_boundary = [this](FrameIndex index) {
    return reinterpret_cast<std::byte*>(frame_groups.data()) +
           round_up(divide_rounding_up(index, kFramesPerGroup) * sizeof(FrameGroup),
                    kHugePageSizeBytes);
  };
  return {get_boundary(first_index), get_boundary(end_index)};
}

std::span<std::byte> SharedState::get_table_memory(GrowingTable table) const {
  const std::span<std::byte> spare_index(
      std::as_writable_bytes(run_segments).data(),
      std::as_writable_bytes(spare_keys).data() + spare_keys.size_bytes());
  const std::array<std::span<std::byte>, kGrowingTableCount> ranges = {
      std::as_writable_bytes(held_frames), std::as_writable_bytes(channels),
      std::as_writable_bytes(volumes),     spare_index,
      std::as_writable_bytes(leaf_states), std::as_writable_bytes(next_nodes),
      std::as_writable_bytes(nodes),       std::as_writable_bytes(location_nodes)};
  return ranges[static_cast<std::size_t>(table)];
}

Status SharedState::extend_table(GrowingTable table, std::uint64_t size_bytes) const {
  const int descriptor = table_descriptors[static_cast<std::size_t>(table)];
  if (descriptor < 0) return {};
  return extend_memory_file(descriptor, size_bytes, get_config().has_strict_overcommit);
}

Status SharedState::extend_volumes(std::uint32_t index) const {
  if (index < header->used_volume_count.load()) return {};
  PAGEPOOL_TRY(extend_table(GrowingTable::kVolumes, volumes.first(index + 1).size_bytes()));
  header->used_volume_count.store_maximum(index + 1);
  return {};
}

Status SharedState::extend_spare_index(std::uint64_t segment_count) const {
  const auto unused_keys =
      spare_keys.subspan(segment_count * get_config().get_segment_page_count());
  return extend_table(
      GrowingTable::kSpareIndex,
      get_table_memory(GrowingTable::kSpareIndex).size() - unused_keys.size_bytes());
}

}  // namespace pagepool
