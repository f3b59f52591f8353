#pragma once

#include <array>
#include <cstdint>

#include "base/batch_origin.h"
#include "base/store_root.h"
#include "base/volume_record.h"
#include "layout/page_table_node.h"
#include "layout/single_writer.h"
#include "layout/store_space_state.h"
#include "platform/atomic.h"

// The log-structured store of spec/store-format.md. Recovery and then the checkpointer write all of
// this, unless a comment says otherwise.
namespace pagepool {

// The segment that has the LSNs of one slot of the log.
struct LogSlot {
  bool operator==(const LogSlot&) const = default;

  std::uint64_t slot_number;
  std::uint64_t generation;  // Of the slot table; never 0.
  SegmentNumber segment;
  bool is_in_log_file;  // The segment is one of `wal_segments`.
};

// A node of a volume's tree of locations, which has the shape of its page table.
struct LocationNode {
  union {
    std::array<Atomic<RecordLocation>, kPagesPerLeaf> locations;
    PageTableBranch branch;
  };
  Atomic<NodeIndex> next_free_node;
};

// An element of SharedState::leaf_states. Any other value means that the leaf is unloaded, and is 1
// plus the index of its first adopted frame, or 0.
inline constexpr std::uint32_t kLoadedLeafState = UINT32_MAX;

struct LoggedVolumeRecord {
  Lsn lsn;
  VolumeRecord record;
};

// The last batch of a slot.
struct SlotEnd {
  std::uint32_t header_checksum;
  BatchOrigin origin;
};

// The wal_writer's request to discard the batches from `first_lsn` on, whose slots it no longer
// writes. It stores the LSN and then raises the number, and only while no request is incomplete.
struct SlotReplacement {
  Atomic<Lsn, Owner::kWalWriter> first_lsn;
  Atomic<std::uint64_t, Owner::kWalWriter> requested_number;
  // Stored once the slot table has other segments and generations for the slots from that LSN on.
  Atomic<std::uint64_t, Owner::kCheckpointer> completed_number;
};

struct StoreState {
  // For a segment of any file. Segments share counters, which only causes repeated reads.
  [[nodiscard]] std::uint32_t load_generation(SegmentNumber segment) const {
    return segment_generations[segment % segment_generations.size()].load();
  }
  // Call it when nothing locates a page in `segment` any more, and before that is written again.
  void raise_generation(SegmentNumber segment, CheckpointerView view = {}) {
    auto& generation = segment_generations[segment % segment_generations.size()];
    generation.store(generation.load() + 1, view);
  }

  // The newest commit, which is never abandoned. It is durable, and shared memory reflects it, once
  // `applied_sequence` is its sequence number.
  PublishedValue<StoreRoot, Owner::kCheckpointer> recorded_root;
  Atomic<std::uint64_t, Owner::kCheckpointer> applied_sequence;

  // The end of the last slot that has a segment. It is raised after the store to `log_slots`.
  alignas(64) Atomic<Lsn, Owner::kCheckpointer> assigned_end_lsn;
  // Any process raises this to have the batches below it sealed soon.
  Atomic<Lsn> requested_seal_lsn;
  SlotReplacement replacement;
  // Record n is in SharedState::volume_records[n % size]. See pool/unsealed_volume_records.h.
  Atomic<std::uint64_t, Owner::kCheckpointer> volume_record_count;

  StoreSpaceState space;

  // The nodes of SharedState::location_nodes that are in no tree: those above the first field, and
  // the list from the second.
  alignas(64) Atomic<NodeIndex> last_location_node;
  Atomic<NodeIndex> first_free_location_node;
  NodeMove location_node_move;

  // False once the checkpointer has found every leaf loaded.
  alignas(64) Atomic<bool, Owner::kCheckpointer> may_have_unloaded_leaves;
  // Not 0 while the loader keeps failing. Requests then fail instead of waiting for a leaf.
  Atomic<std::int32_t, Owner::kCheckpointer> load_errno;
  // Hints: 1 plus the key of a leaf for which a request waits, or 0. Any process stores them.
  alignas(64) std::array<Atomic<MapKey>, 256> leaf_requests;
  alignas(64) std::array<Atomic<std::uint32_t, Owner::kCheckpointer>, 4096> segment_generations;
};

}  // namespace pagepool
