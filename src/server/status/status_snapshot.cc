#include "server/status/status_snapshot.h"

#include <algorithm>
#include <unordered_map>

#include "pool/log_index.h"
#include "pool/run_table.h"

namespace pagepool {
namespace {

// A process that is still joining has mapped nothing, and its slot shows no generation of its own.
bool is_running(const ProcessSlot& slot) {
  return slot.state.load() == SlotState::kActive && slot.liveness.is_held() &&
         slot.pid.load() != 0 && slot.mapped_generation.load() != 0 &&
         slot.arrived_generation.load() != 0;
}

void read_log_state(const SharedState& shared, StatusSnapshot& status) {
  const InstanceConfig& config = shared.get_config();
  const LogState& log = shared.header->log;
  status.written_page_count = log.written_page_count.load();
  status.reissued_batch_count = log.reissued_batch_count.load();
  status.checkpointed_page_count = log.checkpointed_page_count.load();
  status.failed_checkpoint_count = log.failed_checkpoint_count.load();
  status.has_lost_file = log.files.stops_writes();
  status.file_error = log.files.describe_current_error();
  status.write_errno = log.write_errno.load();
  status.checkpoint_errno = log.checkpoint_errno.load();
  status.dirty_bytes = LogIndex(shared).count_dirty_pages() * config.page_size_bytes;
  status.checkpoint_lsn = log.tail_lsn.load();  // First, so that it is at most `durable_lsn`.
  status.durable_lsn = log.published_lsn.load();
  const std::uint64_t used_block_count =
      std::min(status.durable_lsn - status.checkpoint_lsn, config.log_block_count);
  status.log_bytes = config.log_block_count * kBlockSizeBytes;
  status.log_used_bytes = used_block_count * kBlockSizeBytes;
  const SpareState& spare = shared.header->spare;
  status.spare_bytes = spare.allocated_bytes.load();
  status.spare_used_bytes = spare.used_bytes.load();
  status.spare_limit_bytes = spare.limit_bytes.load();
  status.spare_disk_bytes = spare.disk_bytes.load();
  const Lsn merged_lsn = std::min(RunTable(shared).get_merged_lsn(), status.checkpoint_lsn);
  status.sweep_lag_bytes = (status.checkpoint_lsn - merged_lsn) * kBlockSizeBytes;
  status.disk_free_bytes = spare.disk_free_bytes.load();
  status.unreserved_bytes = spare.unreserved_bytes.load();
  status.spilled_page_count = spare.spilled_page_count.load();
  const StoreSpaceState& store = shared.header->store.space;
  status.checkpoint_written_bytes = spare.written_bytes.load() + store.written_bytes.load();
  status.disk_written_bytes = status.checkpoint_written_bytes + log.written_bytes.load();
  status.store_bytes = store.size_bytes.load();
  status.store_live_bytes = store.live_bytes.load();
  status.store_free_bytes = store.free_bytes.load();
  status.cleaned_bytes = store.cleaned_bytes.load();
  if (const std::uint64_t block_rate = log.block_rate.load(); block_rate != 0) {
    const std::uint64_t max_count =
        config.get_writable_block_count() - config.get_round_block_count();
    status.log_headroom_seconds =
        static_cast<double>(max_count - std::min(max_count, used_block_count)) / block_rate;
  }
}

}  // namespace

StatusSnapshot take_status_snapshot(const SharedState& shared, const ConnectionTable& connections) {
  const ServerState& server = *connections.server;
  const CommittedSize committed = shared.header->barrier.committed.load();
  StatusSnapshot status{
      .generation = committed.generation,
      .pool_bytes = committed.extent_count * shared.get_config().extent_size_bytes,
      .requested_worker_count = server.requested_worker_count.load(),
      .connection_count = server.connection_count.load(),
      .accepted_connection_count = server.accepted_connection_count.load(),
      .kill_count = server.kill_count.load(),
      .restart_count = server.restart_count.load()};
  for (const ProcessSnapshot& process : list_processes(shared, connections)) {
    ++status.process_count;
    if (process.role == get_role_name(Role::kWorker)) ++status.worker_count;
    if (process.role == get_role_name(Role::kAttached)) ++status.attached_count;
  }
  for (const ProcessSlot& slot : shared.get_used_slots()) {
    status.hit_count += slot.hit_count.load();
    status.miss_count += slot.miss_count.load();
    status.log_read_count += slot.log_read_count.load();
    status.read_error_count += slot.read_error_count.load();
  }
  for (const auto& record : connections.records.first(shared.header->used_channel_count.load())) {
    status.connection_buffer_bytes += record.get_buffer_bytes();
  }
  read_log_state(shared, status);
  return status;
}

std::vector<ProcessSnapshot> list_processes(const SharedState& shared,
                                            const ConnectionTable& connections) {
  // Loaded first: every process that is active afterwards has arrived at this generation.
  const std::uint64_t generation = shared.header->barrier.committed.load().generation;
  std::vector<ProcessSnapshot> processes;
  std::unordered_map<int, std::size_t> indexes_by_pid;
  const auto add_process = [&](int pid, std::string_view role) -> ProcessSnapshot& {
    const auto [entry, is_new] = indexes_by_pid.try_emplace(pid, processes.size());
    if (is_new) processes.push_back({pid, std::string(role), generation, generation});
    return processes[entry->second];
  };
  add_process(shared.get_config().supervisor_pid, "supervisor");
  for (const AuxiliaryProcess& process : connections.server->auxiliary_processes) {
    if (const int pid = process.pid.load(); pid != 0) add_process(pid, process.role.get_text());
  }
  for (const ProcessSlot& slot : shared.get_used_slots()) {
    const std::uint32_t incarnation = slot.incarnation.load();
    if (!is_running(slot)) continue;
    const int pid = slot.pid.load();
    const Role role = slot.role.load();
    const std::uint64_t arrived_generation = slot.arrived_generation.load();
    // The next generation can still be rolled back, and then be committed with another size.
    const std::uint64_t mapped_generation =
        std::min<std::uint64_t>(slot.mapped_generation.load(), generation);
    if (slot.incarnation.load() != incarnation) continue;
    ProcessSnapshot& process = add_process(pid, get_role_name(role));
    process.generation = std::min(process.generation, arrived_generation);
    // The handles of one process share a mapping, which the most recent one determines.
    process.mapped_generation = process.slot_count++ == 0
                                    ? mapped_generation
                                    : std::max(process.mapped_generation, mapped_generation);
  }
  return processes;
}

std::uint32_t count_workers(const SharedState& shared) {
  return std::ranges::count_if(shared.get_used_slots(), [](const ProcessSlot& slot) {
    return slot.role.load() == Role::kWorker && is_running(slot);
  });
}

}  // namespace pagepool
