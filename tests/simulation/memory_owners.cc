#include "simulation/memory_owners.h"

#include "simulation/scheduler.h"
#include "simulation/simulated_memory.h"

namespace pagepool::simulation {
namespace {

struct OwnedRange {
  std::uint64_t first_offset_bytes;
  const char* field_name;
  std::string_view owner_name;
};

// By segment id, and then by the offset after the range's end.
std::map<int, std::map<std::uint64_t, OwnedRange>> owned_ranges;

template <typename T>
std::span<const std::byte> get_field_bytes(const T& field) {
  return std::as_bytes(std::span(&field, 1));
}

template <typename T>
std::span<const std::byte> get_field_bytes(const std::span<T>& elements) {
  return std::as_bytes(elements);
}

void add_owned_range(std::string_view owner_name, const char* field_name,
                     std::span<const std::byte> bytes) {
  if (bytes.empty()) return;
  const auto [segment_id, offset_bytes] = locate_memory(bytes.data());
  SIMULATION_REQUIRE(segment_id >= 0, "{} is not in the control segment", field_name);
  owned_ranges[segment_id][offset_bytes + bytes.size()] = {offset_bytes, field_name, owner_name};
}

void check_store(const void* address) {
  const auto [segment_id, offset_bytes] = locate_memory(address);
  const auto& ranges = owned_ranges[segment_id];
  const auto entry = ranges.upper_bound(offset_bytes);
  if (entry == ranges.end() || entry->second.first_offset_bytes > offset_bytes) return;
  const std::string& name = get_scheduler().get_current_process().name;
  SIMULATION_REQUIRE(name == entry->second.owner_name, "{} stored to {}, which the {} owns", name,
                     entry->second.field_name, entry->second.owner_name);
}

}  // namespace

#define ADD_OWNED_FIELD(owner_name, field) \
  add_owned_range(owner_name, #field, get_field_bytes(field))

void enforce_memory_owners(const SharedState& shared) {
  const ControlHeader& header = *shared.header;
  const LogPositions& log_positions = header.log;
  ADD_OWNED_FIELD("wal_writer", log_positions);
  ADD_OWNED_FIELD("wal_writer", header.log.write_errno);
  ADD_OWNED_FIELD("wal_writer", header.log.oldest_in_flight_lsn);
  ADD_OWNED_FIELD("wal_writer", header.log.recorded_batch_count);
  ADD_OWNED_FIELD("wal_writer", header.log.durable_batch_count);
  ADD_OWNED_FIELD("wal_writer", header.log.published_batch_count);
  ADD_OWNED_FIELD("wal_writer", header.volume_operation.completed_number);
  ADD_OWNED_FIELD("wal_writer", shared.volume_name_hashes);
  ADD_OWNED_FIELD("checkpointer", header.log.tail_lsn);
  ADD_OWNED_FIELD("checkpointer", header.log.checkpointed_lsn);
  ADD_OWNED_FIELD("checkpointer", header.log.checkpoint_errno);
  ADD_OWNED_FIELD("checkpointer", header.spare);
  ADD_OWNED_FIELD("checkpointer", header.volume_operation.is_active);
  ADD_OWNED_FIELD("checkpointer", header.volume_operation.submitted_number);
  ADD_OWNED_FIELD("checkpointer", shared.runs);
  ADD_OWNED_FIELD("coordinator", header.barrier);
  ADD_OWNED_FIELD("coordinator", header.chunks.request);
  ADD_OWNED_FIELD("coordinator", header.resize.operation);
  ADD_OWNED_FIELD("coordinator", header.resize.history);
  ADD_OWNED_FIELD("supervisor", header.used_slot_count);
  ADD_OWNED_FIELD("supervisor", header.used_channel_count);
  ADD_OWNED_FIELD("supervisor", header.chunks.held_count);
  ADD_OWNED_FIELD("supervisor", header.chunks.segments);
  ADD_OWNED_FIELD("supervisor", header.resize.kills);
  for (const ProcessSlot& slot : shared.slots) {
    ADD_OWNED_FIELD("supervisor", slot.role);
    ADD_OWNED_FIELD("supervisor", slot.pid);
    ADD_OWNED_FIELD("supervisor", slot.incarnation);
  }
}

}  // namespace pagepool::simulation

void pagepool::reach_atomic_store(const void* address) {
  simulation::get_scheduler().reach_preemption_point(__builtin_return_address(0));
  simulation::check_store(address);
}
