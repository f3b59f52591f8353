#include "layout/control_memory.h"

#include "platform/memory_file.h"

namespace pagepool {
namespace {

constexpr std::array<const char*, kGrowingTableCount> kTableNames = {
    "held-frames", "channels",   "volumes",    "spare-index",
    "leaf-states", "next-nodes", "page-table", "locations"};

Result<InstanceConfig> read_instance_config(const SegmentInfo& control_segment) {
  PAGEPOOL_ASSIGN(const SharedSegment segment, SharedSegment::attach(control_segment));
  PAGEPOOL_ASSIGN(const SharedState state, SharedState::open(segment.get_range()));
  return state.get_config();
}

}  // namespace

Result<ControlMemory> ControlMemory::create(const InstanceConfig& config) {
  PAGEPOOL_ASSIGN(AddressRange addresses, AddressRange::reserve(SharedState::compute_size(config)));
  const std::span<std::byte> range = addresses.get_range();
  PAGEPOOL_ASSIGN(const SegmentIdentity segment,
                  create_segment(range.first(SharedState::compute_segment_size(config)),
                                 config.metadata_backing, config.access_group_id));
  ControlMemory memory(std::move(addresses), segment.id, SharedState::initialize(range, config));
  memory.state_.header->config.control_segment = segment;
  write_stable_header(memory.state_);
  for (std::size_t index = 0; index < kGrowingTableCount; ++index) {
    PAGEPOOL_ASSIGN(memory.table_files_.emplace_back(), create_memory_file(kTableNames[index]));
    memory.state_.table_descriptors[index] = memory.table_files_.back().get();
  }
  PAGEPOOL_TRY(memory.map_tables(memory.state_.table_descriptors));
  // A record that is still all zeros refers to channel 0.
  PAGEPOOL_TRY(memory.state_.extend_table(GrowingTable::kChannels, sizeof(Channel)));
  return memory;
}

Result<ControlMemory> ControlMemory::attach(int segment_id,
                                            const TableDescriptors& table_descriptors,
                                            bool is_attached_process) {
  PAGEPOOL_ASSIGN(const SegmentInfo segment, query_segment(segment_id));
  PAGEPOOL_ASSIGN(const InstanceConfig config, read_instance_config(segment));
  const std::uint64_t size_bytes = SharedState::compute_size(config);
  // The two kinds of nodes are the last tables. Each needs at least one huge page.
  const bool has_locations = config.has_feature(TestFeature::kSegments);
  const std::uint64_t node_bytes =
      sizeof(PageTableNode) + (has_locations ? sizeof(LocationNode) : 0);
  const std::uint64_t optional_bytes = is_attached_process
                                           ? config.page_table_node_capacity * node_bytes -
                                                 (has_locations ? 2 : 1) * kHugePageSizeBytes
                                           : 0;
  PAGEPOOL_ASSIGN(AddressRange addresses,
                  AddressRange::reserve_between(size_bytes - optional_bytes, size_bytes));
  const std::span<std::byte> range = addresses.get_range();
  PAGEPOOL_TRY(attach_segment(segment.identity, range.first(segment.size_bytes)));
  PAGEPOOL_ASSIGN(SharedState state, SharedState::open(range.first(segment.size_bytes)));
  if (range.size() < size_bytes) {
    const std::uint64_t missing_bytes =
        size_bytes - range.size() + (has_locations ? kHugePageSizeBytes : 0);
    state.nodes =
        state.nodes.first(state.nodes.size() - divide_rounding_up(missing_bytes, node_bytes));
    std::byte* const nodes_end = std::as_writable_bytes(state.nodes).data() +
                                 round_up(state.nodes.size_bytes(), kHugePageSizeBytes);
    if (has_locations)
      state.location_nodes = {reinterpret_cast<LocationNode*>(nodes_end), state.nodes.size()};
  }
  if (!is_attached_process) state.table_descriptors = table_descriptors;
  ControlMemory memory(std::move(addresses), segment_id, state);
  PAGEPOOL_TRY(memory.map_tables(table_descriptors));
  return memory;
}

Status ControlMemory::map_tables(const TableDescriptors& table_descriptors) {
  for (std::size_t index = 0; index < kGrowingTableCount; ++index) {
    const std::span<std::byte> range = state_.get_table_memory(static_cast<GrowingTable>(index));
    if (!range.empty()) PAGEPOOL_TRY(map_memory_file(table_descriptors[index], range));
  }
  return {};
}

}  // namespace pagepool
