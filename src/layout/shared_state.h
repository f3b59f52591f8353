#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "layout/barrier_state.h"
#include "layout/channel.h"
#include "layout/chunk_table.h"
#include "layout/deferred_state.h"
#include "layout/disk_queue_state.h"
#include "layout/frame_table.h"
#include "layout/group_state.h"
#include "layout/instance_config.h"
#include "layout/latency_state.h"
#include "layout/log_state.h"
#include "layout/mapping_state.h"
#include "layout/member_state.h"
#include "layout/pacing_state.h"
#include "layout/page_table_node.h"
#include "layout/process_slot.h"
#include "layout/resize_state.h"
#include "layout/restart_state.h"
#include "layout/spare_state.h"
#include "layout/stable_header.h"
#include "layout/store_state.h"
#include "layout/stream_state.h"
#include "layout/takeover_state.h"
#include "layout/volume.h"
#include "layout/warm_up_state.h"

namespace pagepool {

inline constexpr std::uint64_t kLayoutMagic = 0x6c6f6f7065676170;  // "pagepool"

struct alignas(64) ServiceWaiter : Waiter {};

// Hints from which the miss ratio curve is estimated.
struct AccessSampling {
  // An access is sampled if its PageKeyHash is below this. Written by the coordinator.
  alignas(64) Atomic<std::uint64_t, Owner::kCoordinator> hash_threshold;
  alignas(64) Atomic<std::uint64_t> sample_count;
};

// The start of the control segment.
struct ControlHeader {
  std::uint64_t magic;  // These four fields keep their offsets in every layout.
  std::uint32_t layout_fingerprint;
  StableHeader stable;
  StableLogHeader stable_log;
  InstanceConfig config;

  alignas(64) LivenessLock supervisor_liveness;
  // Set by recovery and cleared by the supervisor. Until then the services run no step.
  Atomic<bool, Owner::kSupervisor> is_format_upgrade_pending;
  RestartState restart;
  // The segment of locks/lock_table.h. Zeros until a process of any start has needed it.
  Atomic<SegmentIdentity, Owner::kSupervisor> lock_table;
  Atomic<TimePoint> supervisor_resume_time;  // See SupervisorResumer. The supervisor clears it.
  // Upper bounds of the indexes that were ever used. They never decrease.
  alignas(64) Atomic<std::uint32_t, Owner::kSupervisor> used_slot_count;
  Atomic<std::uint32_t, Owner::kSupervisor> used_channel_count;
  Atomic<std::uint32_t> used_volume_count;
  Atomic<std::uint32_t> used_pin_group_count;
  NodeSupply node_supply;
  // The supervisor's measure_unix_time_offset() at its last check of the processes.
  alignas(64) Atomic<Duration, Owner::kSupervisor> unix_time_offset;

  DiskQueueState disk_queue;
  BarrierState barrier;
  MappingState mapping;
  AllocatorState allocator;
  AccessSampling sampling;
  PacingState pacing;
  WarmUpState warm_up;
  std::array<ServiceWaiter, kServiceCount> service_waiters;
  VolumeOperationState volume_operation;
  ChunkTable chunks;
  TakeoverState takeover;
  ResizeState resize;
  LogState log;
  DeferredState deferred;
  SpareState spare;
  StoreState store;
  StreamState stream;
  LatencyState latency;
  GroupState group;
  MemberState member;
};

// The arrays whose capacities are far beyond their usual use. Each is a memory file that ends after
// the elements that were ever used; an access to another element raises SIGBUS.
enum class GrowingTable : std::uint8_t {
  kHeldFrames,
  kChannels,
  kVolumes,
  kSpareIndex,
  kLeafStates,
  kNextNodes,
  kNodes,
  kLocationNodes
};
inline constexpr std::size_t kGrowingTableCount = 8;
using TableDescriptors = std::array<int, kGrowingTableCount>;

// This process's view of the control segment and of the growing tables, whose addresses follow it.
// They hold everything shared except the frames and the connections.
struct SharedState {
  [[nodiscard]] static std::uint64_t compute_size(const InstanceConfig& config);
  // Returns the size without the growing tables.
  [[nodiscard]] static std::uint64_t compute_segment_size(const InstanceConfig& config);
  // Writes the header into `memory`, which is compute_size(config) zero bytes.
  [[nodiscard]] static SharedState initialize(std::span<std::byte> memory,
                                              const InstanceConfig& config);
  // Fails if `memory` is not a control segment with this build's layout.
  static Result<SharedState> open(std::span<std::byte> memory);

  [[nodiscard]] const InstanceConfig& get_config() const { return header->config; }
  [[nodiscard]] std::span<ProcessSlot> get_used_slots() const {
    return slots.first(header->used_slot_count.load());
  }
  [[nodiscard]] std::span<VolumeSlot> get_used_volumes() const {
    return {volumes.data(), header->used_volume_count.load()};
  }
  [[nodiscard]] Waiter& get_waiter(ServiceId service) const {
    return header->service_waiters[static_cast<std::size_t>(service)];
  }
  // Returns the whole huge pages that only a pool of `end_index` frames needs of `frame_groups`,
  // beyond those of a pool of `first_index` frames.
  [[nodiscard]] std::span<std::byte> get_descriptor_memory(FrameIndex first_index,
                                                           FrameIndex end_index) const;

  [[nodiscard]] std::span<std::byte> get_table_memory(GrowingTable table) const;
  // Makes the first `size_bytes` of `table` usable in every process.
  Status extend_table(GrowingTable table, std::uint64_t size_bytes) const;
  // Makes `index`, which is below the capacity of `volumes`, part of get_used_volumes().
  Status extend_volumes(std::uint32_t index) const;
  // Makes `run_segments` usable, and the `spare_keys` of `segment_count` segments, which follow it.
  Status extend_spare_index(std::uint64_t segment_count) const;
  // False, from then on, in an attached process whose `nodes` or `location_nodes` their table has
  // outgrown. The pages of other nodes appear unwritten to it.
  [[nodiscard]] bool maps_all_nodes() const {
    return nodes.size() == next_nodes.size() ||
           std::max(header->node_supply.last_claim.load().index,
                    header->store.last_location_node.load()) +
                   1 <
               nodes.size();
  }

  ControlHeader* header = nullptr;
  std::span<ProcessSlot> slots;
  std::span<HeldFrames> held_frames;               // By slot index.
  std::span<PinGroup> pin_groups;                  // By group index * slot_capacity + slot index.
  std::span<Atomic<InheritedPin>> inherited_pins;  // Ordered by frame index.
  // The starts from which the data directory descends, oldest first. The last is this one.
  std::span<StartRecord> start_records;
  std::span<Channel> channels;
  // Hints, per service: one bit for each channel that may have a new request.
  std::array<std::span<Atomic<std::uint64_t>>, kServiceCount> ready_channels;
  std::span<VolumeSlot> volumes;
  std::span<VolumeNameHashes> volume_name_hashes;
  std::span<VolumeNameBucket> volume_name_buckets;
  std::span<Atomic<PageKey>> log_index;
  // Both are parallel to `log_index`, and are empty unless the log is packed.
  std::span<Atomic<IndexedRecord>> log_records;
  std::span<Atomic<std::uint32_t>> log_checksums;
  std::span<SlotEnd> log_slot_ends;  // Parallel to `log_slots`. See LogIndex::get_slot_end().
  std::span<Atomic<std::uint64_t>> superseded_images;  // One bit per element of `log_index`.
  std::span<Atomic<std::int32_t>> log_segment_page_counts;
  std::span<Atomic<std::uint64_t>> recent_writes;  // See RecentWrites.
  std::span<Run> runs;
  std::span<RunSegment> run_segments;
  std::span<Atomic<SweepKey, Owner::kCheckpointer>>
      spare_keys;                                   // Of the image in each page of the spare file.
  std::span<Atomic<std::uint64_t>> access_samples;  // PageKeyHash; bit 0 is set for a write.
  std::span<Atomic<FrameIndex>> free_ring;
  std::span<FrameGroup> frame_groups;
  FrameArray<&FrameGroup::descriptors> descriptors;
  FrameArray<&FrameGroup::probation_ring> probation_ring;
  std::span<Atomic<NodeIndex>> next_nodes;  // By node index: its successor in NodeSupply.
  std::span<PageTableNode> nodes;
  // These are empty in an instance without segments.
  std::span<LocationNode> location_nodes;  // As many as `nodes`.
  std::span<PublishedValue<LogSlot, Owner::kCheckpointer>> log_slots;
  std::span<LoggedVolumeRecord> volume_records;
  std::span<Atomic<std::uint32_t>> leaf_states;  // See pool/loaded_leaves.h.
  // -1 in a process that extends no table, and for a table that is not in a file.
  TableDescriptors table_descriptors{-1, -1, -1, -1, -1, -1, -1, -1};
};

}  // namespace pagepool
