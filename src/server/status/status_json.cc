#include "server/status/status_json.h"

#include <fmt/format.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "pool/volume_table.h"
#include "resize/resize_status.h"
#include "server/status/group_status.h"
#include "server/status/status_snapshot.h"
#include "storage/data_paths.h"

namespace pagepool {
namespace {

using nlohmann::ordered_json;

std::string serialize_json(const ordered_json& value) {
  return value.dump(-1, ' ', /*ensure_ascii=*/false, ordered_json::error_handler_t::replace);
}

ordered_json describe_errno(int system_errno) {
  return system_errno == 0 ? ordered_json() : ordered_json(std::strerror(system_errno));
}

const char* get_backing_name(PageBacking backing) {
  constexpr std::array kNames = {"small_pages", "transparent_huge_pages", "hugetlb"};
  return kNames.at(static_cast<std::size_t>(backing));
}

ordered_json build_witness_status(const WitnessState& witness) {
  constexpr std::array kNames = {"ok", "slow", "failing"};
  const WitnessHealth health = witness.health.load();
  ordered_json remedy;
  if (health != WitnessHealth::kOk)
    remedy = health == WitnessHealth::kSlow ? kSlowWitnessRemedy : kFailingWitnessRemedy;
  return {{"state", kNames.at(static_cast<std::size_t>(health))},
          {"delay_ms", to_milliseconds(witness.delay.load())},
          {"remedy", remedy}};
}

ordered_json describe_warm_up(const SharedState& shared) {
  const std::uint64_t page_count = shared.header->warm_up.page_count.load();
  if (page_count == 0) return nullptr;
  const std::uint64_t passed_count =
      std::min(shared.header->warm_up.passed_page_count.load(), page_count);
  return {{"progress_percent", 100 * passed_count / page_count},
          {"remaining_bytes", (page_count - passed_count) * shared.get_config().page_size_bytes}};
}

ordered_json build_status(const SharedState& shared, const ConnectionTable& connections) {
  const InstanceConfig& config = shared.get_config();
  const StatusSnapshot snapshot = take_status_snapshot(shared, connections);
  ordered_json status;
  status["instance_id"] = format_instance_id(config.instance_id);
  status["data_directory"] = config.data_directory.get_text();
  status["version"] = PAGEPOOL_VERSION;
  status["start_epoch"] = config.start_epoch;
  status["start_token"] = config.start_token;
  status.update(ordered_json::parse(format_resize_status(shared)));
  status["warm_up"] = describe_warm_up(shared);
  status["min_pool_bytes"] = config.min_extent_count * config.extent_size_bytes;
  status["max_pool_bytes"] = config.max_extent_count * config.extent_size_bytes;
  status["page_size_bytes"] = config.page_size_bytes;
  status["page_backing"] = get_backing_name(config.pool_backing);
  status["barrier_mode"] =
      config.barrier_mode == BarrierMode::kBlocking ? "blocking" : "concurrent";
  status["drain_mode"] = config.drain_mode == DrainMode::kLog ? "log" : "checkpoint";
  status["process_count"] = snapshot.process_count;
  status["worker_count"] = snapshot.worker_count;
  status["requested_worker_count"] = snapshot.requested_worker_count;
  status["attached_count"] = snapshot.attached_count;
  status["connection_count"] = snapshot.connection_count;
  status["accepted_connection_count"] = snapshot.accepted_connection_count;
  status["connection_buffer_bytes"] = snapshot.connection_buffer_bytes;
  status["kill_count"] = snapshot.kill_count;
  status["restart_count"] = snapshot.restart_count;
  status["hit_count"] = snapshot.hit_count;
  status["miss_count"] = snapshot.miss_count;
  status["log_read_count"] = snapshot.log_read_count;
  status["read_error_count"] = snapshot.read_error_count;
  status["written_page_count"] = snapshot.written_page_count;
  status["reissued_batch_count"] = snapshot.reissued_batch_count;
  status["checkpointed_page_count"] = snapshot.checkpointed_page_count;
  status["failed_checkpoint_count"] = snapshot.failed_checkpoint_count;
  status["dirty_bytes"] = snapshot.dirty_bytes;
  status["durable_lsn"] = snapshot.durable_lsn;
  status["checkpoint_lsn"] = snapshot.checkpoint_lsn;
  status["log_bytes"] = snapshot.log_bytes;
  status["log_used_bytes"] = snapshot.log_used_bytes;
  status["spare_bytes"] = snapshot.spare_bytes;
  status["spare_used_bytes"] = snapshot.spare_used_bytes;
  status["spare_limit_bytes"] = snapshot.spare_limit_bytes;
  status["spare_disk_bytes"] = snapshot.spare_disk_bytes;
  status["sweep_lag_bytes"] = snapshot.sweep_lag_bytes;
  status["disk_available_bytes"] = snapshot.disk_free_bytes;
  status["unreserved_bytes"] = snapshot.unreserved_bytes;
  status["spilled_page_count"] = snapshot.spilled_page_count;
  status["checkpoint_written_bytes"] = snapshot.checkpoint_written_bytes;
  status["disk_written_bytes"] = snapshot.disk_written_bytes;
  if (snapshot.store_bytes != 0) {
    status["store_bytes"] = snapshot.store_bytes;
    status["store_live_bytes"] = snapshot.store_live_bytes;
    status["store_free_bytes"] = snapshot.store_free_bytes;
    status["cleaned_bytes"] = snapshot.cleaned_bytes;
  }
  status["log_headroom_seconds"] =
      snapshot.log_headroom_seconds ? ordered_json(*snapshot.log_headroom_seconds) : ordered_json();
  const ordered_json file_error =
      snapshot.file_error.empty() ? ordered_json() : ordered_json(snapshot.file_error);
  status["file_error"] = file_error;
  status["write_error"] =
      snapshot.has_lost_file ? file_error : describe_errno(snapshot.write_errno);
  status["checkpoint_error"] = describe_errno(snapshot.checkpoint_errno);
  status["commit_cycle"] = get_commit_cycle_name(shared.header->log.commit_cycle.load());
  status["host_witness"] = build_witness_status(shared.header->log.witness);
  status["replication"] = build_replication_status(shared);
  return status;
}

// A document tree of 100,000 rows would take several times as long, during which the worker's
// other connections wait.
template <typename Row, typename RowFormatter>
void append_json_rows(std::string& open_array, const std::vector<Row>& rows,
                      const RowFormatter& format_row) {
  for (const Row& row : rows) {
    if (open_array.size() > 1) open_array += ',';
    open_array += format_row(row);
  }
}

}  // namespace

std::string format_status_json(const SharedState& shared, const ConnectionTable& connections) {
  return serialize_json(build_status(shared, connections));
}

std::string format_status_info(const SharedState& shared, const ConnectionTable& connections,
                               bool is_primary) {
  // Clients choose their handshake by redis_version, wait while loading is not 0, and write only
  // to a server whose role is master.
  std::string text = fmt::format(
      "# Server\r\nredis_version:7.0.0\r\nredis_mode:standalone\r\nloading:0\r\nrole:{}\r\n",
      is_primary ? "master" : "slave");
  const ordered_json status = build_status(shared, connections);
  for (const auto& [name, value] : status.items()) {
    if (value.is_number()) text += fmt::format("{}:{}\r\n", name, value.dump());
    if (value.is_string()) {
      text += fmt::format("{}:{}\r\n", name, escape_control_characters(value.get<std::string>()));
    }
  }
  return text;
}

std::string format_processes_json(const SharedState& shared, const ConnectionTable& connections) {
  std::string text = "[";
  append_json_rows(text, list_processes(shared, connections), [](const ProcessSnapshot& process) {
    return fmt::format(
        R"({{"pid":{},"role":"{}","generation":{},"mapped_generation":{},"slot_count":{}}})",
        process.pid, process.role, process.generation, process.mapped_generation,
        process.slot_count);
  });
  return text + ']';
}

std::optional<std::string> VolumeListFormatter::format_slice(const SharedState& shared) {
  constexpr std::uint32_t kSliceVolumeCount = 1024;
  const auto volumes =
      VolumeTable(shared).list_volumes(next_index_, next_index_ + kSliceVolumeCount);
  const std::uint64_t page_size_bytes = shared.get_config().page_size_bytes;
  append_json_rows(text_, volumes, [&](const VolumeInfo& volume) {
    return fmt::format(R"({{"name":{},"id":{},"page_count":{},"size_bytes":{}}})",
                       serialize_json(volume.name), volume.id, volume.page_count,
                       volume.page_count * page_size_bytes);
  });
  next_index_ += kSliceVolumeCount;
  if (next_index_ < shared.header->used_volume_count.load()) return std::nullopt;
  return std::exchange(*this, {}).text_ + ']';
}

}  // namespace pagepool
