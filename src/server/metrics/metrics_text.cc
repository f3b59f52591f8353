#include "server/metrics/metrics_text.h"

#include <nlohmann/json.hpp>

#include "resize/outcome.h"
#include "server/metrics/group_metrics.h"
#include "server/metrics/latency_metrics.h"
#include "server/metrics/metrics_writer.h"
#include "server/status/status_json.h"

namespace pagepool {
namespace {

// A field of POOL.STATUS as a metric, which is a counter if its name ends in "_total".
struct StatusMetric {
  const char* field;
  std::string_view name;
  std::string_view help;
};

constexpr StatusMetric kStatusMetrics[] = {
    {"start_epoch", "start_epoch", "Increases at each start of the instance."},
    {"generation", "generation", "Committed generation of the pool."},
    {"pool_bytes", "pool_bytes", "Committed size of the pool."},
    {"requested_pool_bytes", "requested_pool_bytes",
     "Size to which the pool grows back after memory pressure."},
    {"memory_reserve_bytes", "memory_reserve_bytes",
     "Memory that the pool keeps available by shrinking."},
    {"min_pool_bytes", "min_pool_bytes", "Lower limit of a resize."},
    {"max_pool_bytes", "max_pool_bytes", "Upper limit of a resize."},
    {"release_pending_bytes", "release_pending_bytes", "Removed memory not yet returned."},
    {"required_memory_bytes", "required_memory_bytes", "Frames, descriptors and page tables."},
    {"small_page_bytes", "small_page_bytes", "Part of the pool without huge pages."},
    {"available_memory_bytes", "available_memory_bytes", "Memory that a grow could use."},
    {"memory_pressure_percent", "memory_pressure_percent",
     "Share of time that tasks waited for memory."},
    {"process_count", "processes", "Server and attached processes."},
    {"worker_count", "workers", "Running workers."},
    {"requested_worker_count", "requested_workers", "Configured number of workers."},
    {"attached_count", "attached_processes", "Processes that use the library."},
    {"connection_count", "connections", "Open RESP connections."},
    {"accepted_connection_count", "accepted_connections_total", "Accepted RESP connections."},
    {"connection_buffer_bytes", "connection_buffer_bytes", "Memory of connection buffers."},
    {"kill_count", "kills_total", "Processes killed for a stall or a pin."},
    {"restart_count", "restarts_total", "Server processes replaced after an unrequested exit."},
    {"hit_count", "hits_total", "Page reads served from the pool."},
    {"miss_count", "misses_total", "Page reads served from disk."},
    {"log_read_count", "log_reads_total", "Misses served from the log."},
    {"read_error_count", "read_errors_total", "Page reads that failed."},
    {"written_page_count", "written_pages_total", "Pages written durably."},
    {"reissued_batch_count", "reissued_batches_total", "Log writes that were issued again."},
    {"checkpointed_page_count", "checkpointed_pages_total", "Pages copied to volume files."},
    {"failed_checkpoint_count", "failed_checkpoints_total", "Checkpoint rounds that failed."},
    {"dirty_bytes", "dirty_bytes", "Pages whose newest version is only in the log."},
    {"durable_lsn", "durable_lsn", "End of the durable log."},
    {"checkpoint_lsn", "checkpoint_lsn", "Start of the log."},
    {"log_bytes", "log_bytes", "Size of the log."},
    {"log_used_bytes", "log_used_bytes", "Part of the log in use."},
    {"spare_bytes", "spare_bytes", "Disk space allocated for sorted runs."},
    {"spare_used_bytes", "spare_used_bytes", "Part of the spare file in use."},
    {"spare_limit_bytes", "spare_limit_bytes", "Size to which the spare file may grow now."},
    {"spare_disk_bytes", "spare_disk_bytes",
     "Disk space that the spare file and its index occupy."},
    {"sweep_lag_bytes", "sweep_lag_bytes",
     "Checkpointed log whose pages may not be in volume files."},
    {"unreserved_bytes", "unreserved_bytes", "Size of the data whose next write needs free space."},
    {"spilled_page_count", "spilled_pages_total", "Pages copied to sorted runs."},
    {"checkpoint_written_bytes", "checkpoint_written_bytes_total", "Bytes that checkpoints wrote."},
    {"disk_written_bytes", "disk_written_bytes_total", "Bytes that the log and checkpoints wrote."},
    {"store_bytes", "store_bytes", "Size of the store's segments."},
    {"store_live_bytes", "store_live_bytes", "Part of the store that holds current pages."},
    {"store_free_bytes", "store_free_bytes", "Size of the store's free segments."},
    {"cleaned_bytes", "cleaned_bytes_total", "Size of the segments that the cleaner filled."},
    {"log_headroom_seconds", "log_headroom_seconds",
     "Time that the free log lasts at the current write rate."},
};

void write_status_metrics(MetricsWriter& writer, const nlohmann::json& status) {
  std::string labels;
  for (const char* field :
       {"instance_id", "version", "page_backing", "barrier_mode", "drain_mode"}) {
    labels += fmt::format("{}{}={}", labels.empty() ? '{' : ',', field, status.at(field).dump());
  }
  writer.begin_metric("info", "Identity and modes of the instance.");
  writer.add_sample(labels + '}', 1);
  for (const StatusMetric& metric : kStatusMetrics) {
    if (!status.contains(metric.field) || status.at(metric.field).is_null()) continue;
    writer.begin_metric(metric.name, metric.help);
    writer.add_sample("", status.at(metric.field).dump());
  }
  writer.begin_metric("writes_stopped", "1 if writes fail because the log cannot be written.");
  writer.add_sample("", status.at("write_error").is_null() ? 0 : 1);
}

void write_resize_metrics(MetricsWriter& writer, const ResizeState& state) {
  const ResizeStatistics statistics = state.statistics.load();
  writer.begin_metric("resizes_total", "Finished resizes.");
  writer.add_sample(R"({outcome="committed"})", statistics.committed_count);
  writer.add_sample(R"({outcome="refused"})", statistics.refused_count);
  writer.add_sample(R"({outcome="rolled_back"})", statistics.rolled_back_count);
  writer.begin_metric("memory_pressure_shrinks_total", "Shrinks that memory pressure has caused.");
  writer.add_sample("", statistics.pressure_shrink_count);

  const auto add_phase_samples = [&](const auto& get_value) {
    for (std::size_t index = 1; index < kResizePhaseCount; ++index) {
      const std::string_view name = get_phase_name(static_cast<ResizePhase>(index));
      writer.add_sample(fmt::format(R"({{phase="{}"}})", name), get_value(index));
    }
  };
  writer.begin_metric("resize_phase_seconds_total", "Time that finished resizes spent in a phase.");
  add_phase_samples(
      [&](std::size_t index) { return to_seconds(statistics.phase_durations[index]); });
  const ResizeOperation operation = state.operation.load();
  writer.begin_metric("resize_phase", "1 for the phase of the resize in progress.");
  add_phase_samples([&](std::size_t index) {
    return static_cast<ResizePhase>(index) == operation.phase ? 1 : 0;
  });
  writer.begin_metric("resize_elapsed_seconds", "Age of the resize in progress, or 0.");
  writer.add_sample("", operation.phase == ResizePhase::kIdle
                            ? 0
                            : to_seconds(get_time() - operation.start_time));
}

}  // namespace

std::string format_metrics(const SharedState& shared, const ConnectionTable& connections) {
  MetricsWriter writer;
  write_status_metrics(writer, nlohmann::json::parse(format_status_json(shared, connections)));
  writer.begin_metric("stalled_processes", "Processes that have work and do not advance.");
  writer.add_sample("", connections.server->stalled_process_count.load());
  writer.begin_metric("crash_loop", "1 while a server process keeps failing.");
  writer.add_sample("", connections.server->has_crash_loop.load() ? 1 : 0);
  write_resize_metrics(writer, shared.header->resize);
  write_latency_metrics(writer, shared);
  write_group_metrics(writer, shared);
  return writer.take_text();
}

}  // namespace pagepool
