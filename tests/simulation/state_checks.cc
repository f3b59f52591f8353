#include "simulation/state_checks.h"

#include <set>

#include "pool/page_table.h"
#include "pool/pins.h"
#include "pool/stopped_pool.h"
#include "registry/channels.h"
#include "resize/resize_status.h"
#include "resize/retained_memory.h"
#include "simulation/simulated_memory.h"

namespace pagepool::simulation {
namespace {

void check_frames(const SharedState& shared) {
  const ScopedAtomicSection section;
  const FrameIndex frame_count = shared.header->allocator.allocation_limit.load();
  for (FrameIndex index = 0; index < frame_count; ++index) {
    const FrameState state = shared.descriptors[index].status.load().state;
    SIMULATION_REQUIRE(state == FrameState::kFree || state == FrameState::kResident,
                       "frame {} leaked in state {}", index, static_cast<int>(state));
  }
  SIMULATION_REQUIRE(list_pins(shared, 0, shared.descriptors.size()).empty(), "a pin leaked");
  for (const ProcessSlot& slot : shared.slots) {
    SIMULATION_REQUIRE(slot.state.load() == SlotState::kFree || slot.liveness.is_held(),
                       "the slot of pid {} leaked", slot.pid.load());
  }
}

// Each node is in one tree or in a queue, or is the unused one of a NodeUser.
void check_nodes(const SharedState& shared) {
  const ScopedAtomicSection section;
  std::set<NodeIndex> indexes;
  const auto add_node = [&](NodeIndex index) {
    SIMULATION_REQUIRE(indexes.insert(index).second, "page table node {} is used twice", index);
  };
  NodeSupply& supply = shared.header->node_supply;
  for (NodeQueue& queue : supply.queues) {
    for (NodeIndex index = queue.head.load();; index = get_next_node(shared, queue, index).load()) {
      if (index != 0) {
        add_node(index);
        for (const Atomic<PageEntry>& entry : shared.nodes[index].leaf.entries) {
          SIMULATION_REQUIRE(entry.load() == PageEntry(), "free node {} is not empty", index);
        }
      }
      if (index == queue.tail.load()) break;
    }
  }
  for (const VolumeSlot& volume : shared.get_used_volumes()) {  // Each has at most one leaf.
    NodeIndex index = volume.roots[0].load();
    for (int level = 0; level < 3 && index != 0; ++level) {
      add_node(index);
      index = shared.nodes[index].branch.children[0].load();
    }
  }
  const NodeClaim claim = supply.last_claim.load();
  for (const NodeUser user : {NodeUser::kWriter, NodeUser::kLoader}) {
    const NodeUserState& state = supply.users[static_cast<std::size_t>(user)];
    const NodeIndex index = claim.user == user ? claim.index : state.last_claimed.load();
    if (index > state.last_linked.load()) add_node(index);
  }
  for (NodeIndex index = 1; index <= claim.index; ++index) {
    SIMULATION_REQUIRE(indexes.contains(index), "page table node {} leaked", index);
  }
}

bool is_frame_populated(const SharedState& shared, FrameIndex index) {
  const InstanceConfig& config = shared.get_config();
  const std::uint32_t chunk_index = config.get_chunk_index(index / config.get_frame_count(1));
  const FrameIndex first_index =
      config.get_frame_count(config.get_chunk_extents(chunk_index).first);
  return is_chunk_populated(shared.header->chunks.segments[chunk_index].load(),
                            std::uint64_t{index - first_index} * kPageSizeBytes);
}

bool is_frame_retained(const SharedState& shared, FrameIndex index) {
  const InstanceConfig& config = shared.get_config();
  const FrameIndex frames_per_extent = config.get_frame_count(1);
  const std::uint32_t mask =
      shared.header->resize.retained_memory.huge_page_masks[index / frames_per_extent].load();
  return (mask >> get_huge_page_index(config, index % frames_per_extent) & 1) != 0;
}

HugePageSet scan_pinned_huge_pages(const SharedState& shared) {
  HugePageSet pages;
  for (SlotIndex slot_index = 0; slot_index < shared.get_used_slots().size(); ++slot_index) {
    if (!shared.slots[slot_index].liveness.is_held()) continue;
    visit_slot_pins(shared, slot_index, 0, shared.descriptors.size(), [&](FrameIndex index) {
      pages.insert(get_huge_page_index(shared.get_config(), index));
    });
  }
  // An inherited pin outlasts its unpin, and so its chunk, until the coordinator's next check.
  std::vector<FrameIndex> earlier_pins;
  const auto predecessors = attach_stopped_pools(shared.header->takeover.get_predecessors());
  for (const StoppedPool& pool : *predecessors) pool.append_pinned_frames(earlier_pins);
  for (const FrameIndex index : list_inherited_pins(shared, 0, shared.descriptors.size())) {
    if (std::ranges::count(earlier_pins, index) != 0)
      pages.insert(get_huge_page_index(shared.get_config(), index));
  }
  return pages;
}

}  // namespace

bool has_unpinned_retained_memory(const SharedState& shared) {
  const ScopedAtomicSection section;
  const InstanceConfig& config = shared.get_config();
  const HugePageSet pinned_pages = scan_pinned_huge_pages(shared);
  for (FrameIndex index =
           config.get_frame_count(shared.header->barrier.committed.load().extent_count);
       index < shared.descriptors.size(); ++index) {
    if (is_frame_retained(shared, index) &&
        !pinned_pages.contains(get_huge_page_index(config, index)))
      return true;
  }
  return false;
}

bool has_retained_memory(const SharedState& shared) {
  const ScopedAtomicSection section;
  return count_retained_bytes(shared, shared.header->barrier.committed.load().extent_count) != 0;
}

void check_committed_size(Workload& workload) {
  const ScopedAtomicSection section;
  const std::uint64_t generation = workload.shared.header->barrier.committed.load().generation;
  const std::uint64_t extent_count = workload.shared.header->barrier.committed.load().extent_count;
  auto& extent_counts = workload.extent_counts;
  const std::uint64_t last_generation =
      extent_counts.empty() ? generation : extent_counts.rbegin()->first;
  SIMULATION_REQUIRE(generation - last_generation <= 1, "P2: generation {} follows generation {}",
                     generation, last_generation);
  SIMULATION_REQUIRE(
      extent_counts.try_emplace(generation, extent_count).first->second == extent_count,
      "P2: generation {} has two sizes", generation);
}

void check_settled_pool(const SharedState& shared, bool is_committed) {
  const ScopedAtomicSection section;
  const CommittedSize committed = shared.header->barrier.committed.load();
  const FrameIndex frame_count = shared.get_config().get_frame_count(committed.extent_count);
  SIMULATION_REQUIRE(shared.header->allocator.allocation_limit.load() == frame_count,
                     "P5: the allocation limit is not the committed size");
  const MappingBounds bounds = shared.header->mapping.bounds.load();
  SIMULATION_REQUIRE(shared.header->mapping.usable_extent_count.load() == committed.extent_count &&
                         bounds.min_extent_count == committed.extent_count &&
                         bounds.max_extent_count == committed.extent_count,
                     "P5: the usable size or a mapping bound is not the committed size");
  const HugePageSet pinned_pages = scan_pinned_huge_pages(shared);
  const bool may_retain_memory =
      get_scheduler().counters["pin calls"] != 0 || !shared.inherited_pins.empty();
  for (FrameIndex index = 0; index < shared.descriptors.size(); ++index) {
    const bool is_retained = index >= frame_count && is_frame_retained(shared, index);
    SIMULATION_REQUIRE(
        index < frame_count ||
            !pinned_pages.contains(get_huge_page_index(shared.get_config(), index)) ||
            (is_retained && is_frame_populated(shared, index)),
        "P3: frame {} is in a pinned huge page that is not retained", index);
    if (is_retained) ++get_scheduler().counters["frames retained for pins"];
    SIMULATION_REQUIRE(is_retained ? may_retain_memory
                                   : is_frame_populated(shared, index) == (index < frame_count),
                       "P5: frame {} has the wrong backing in a pool of {} frames", index,
                       frame_count);
    SIMULATION_REQUIRE(index >= frame_count ||
                           shared.descriptors[index].status.load().state != FrameState::kRetired,
                       "P5: frame {} of {} is still retired", index, frame_count);
  }
  for (const ProcessSlot& slot : shared.get_used_slots()) {
    const bool is_live = slot.state.load() == SlotState::kActive && slot.liveness.is_held();
    // A process that is still joining is not listed, and uses no frame before it has arrived.
    const std::uint64_t generation = slot.arrived_generation.load();
    SIMULATION_REQUIRE(
        !is_committed || !is_live || generation == 0 || generation == committed.generation,
        "P2: pid {} is on generation {} instead of {}", slot.pid.load(), generation,
        std::uint64_t{committed.generation});
  }
}

void check_for_leaks(const SharedState& shared) {
  check_frames(shared);
  check_nodes(shared);
  for (const SegmentIdentity chunk : list_populated_chunks()) {
    SIMULATION_REQUIRE(std::ranges::any_of(shared.header->chunks.segments,
                                           [=](const auto& own) { return own.load() == chunk; }),
                       "chunk {} of an earlier start leaked", chunk.id);
  }
}

std::string describe_state(const SharedState& shared) {
  if (shared.header == nullptr) return "the instance has never started";
  const ScopedAtomicSection section;
  const LogState& log = shared.header->log;
  std::string text =
      fmt::format("{}\ntail_lsn={} published_lsn={} oldest_in_flight_lsn={} batches={}/{}\n",
                  format_resize_status(shared), log.tail_lsn.load(), log.published_lsn.load(),
                  log.oldest_in_flight_lsn.load(), log.published_batch_count.load(),
                  log.recorded_batch_count.load());
  if (const StoreState& store = shared.header->store; store.applied_sequence.load() != 0) {
    text += fmt::format(
        "sequence={}/{} assigned_end_lsn={} control_end_lsn={} page_end_lsn={} free_bytes={} "
        "size_bytes={} replacements={}/{} write_errno={} checkpoint_errno={}\n",
        store.applied_sequence.load(), store.recorded_root.load().sequence,
        store.assigned_end_lsn.load(), store.space.control_end_lsn.load(),
        store.space.page_end_lsn.load(), store.space.free_bytes.load(),
        store.space.size_bytes.load(), store.replacement.completed_number.load(),
        store.replacement.requested_number.load(), log.write_errno.load(),
        log.checkpoint_errno.load());
  }
  for (const Process& process : get_scheduler().get_processes()) {
    if (!process.has_exited()) text += fmt::format("process {}: {}\n", process.pid, process.name);
  }
  for (SlotIndex index = 0; index < shared.get_used_slots().size(); ++index) {
    const ProcessSlot& slot = shared.slots[index];
    if (slot.state.load() == SlotState::kFree) continue;
    text += fmt::format("slot {}: pid={} state={} step_count={}\n", index, slot.pid.load(),
                        static_cast<int>(slot.state.load()), slot.step_count.load());
  }
  for (ChannelIndex index = 0; index < shared.header->used_channel_count.load(); ++index) {
    const Channel& channel = shared.channels[index];
    text +=
        fmt::format("channel {}: slot={} writes={}/{} is_control_request_pending={}\n", index,
                    channel.owner_slot_index.load(), channel.completed_count.load(),
                    channel.submitted_count.load(), is_control_request_pending(channel.mailbox));
  }
  return text;
}

}  // namespace pagepool::simulation
