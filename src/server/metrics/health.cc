#include "server/metrics/health.h"

#include <sys/statvfs.h>

#include <algorithm>
#include <cstring>
#include <map>

#include "access/disk_queue.h"
#include "server/metrics/metrics_writer.h"

namespace pagepool {
namespace {

// The bound on a request's delay, which needs the supervisor's watchdog.
constexpr Duration kMaxSupervisorDelay = std::chrono::seconds(2);

Duration get_supervisor_delay(const ServerState& server) {
  const TimePoint last_check_time = server.last_check_time.load();
  return get_time() - last_check_time;
}

std::uint64_t count_pending_writes(const SharedState& shared) {
  std::uint64_t write_count = 0;
  for (const Channel& channel : shared.channels.first(shared.header->used_channel_count.load())) {
    const std::uint64_t completed_count = channel.completed_count.load();
    write_count += channel.submitted_count.load() - completed_count;
  }
  return write_count;
}

void write_disk_metrics(MetricsWriter& writer, const DataPaths& paths) {
  std::map<std::string_view, struct statvfs> file_systems;
  for (const auto& [labels, path] : {std::pair(R"({directory="data"})", paths.data_directory),
                                     std::pair(R"({directory="wal"})", paths.log_directory)}) {
    // The file monitor reports a missing directory.
    if (::statvfs(path.c_str(), &file_systems[labels]) != 0) file_systems.erase(labels);
  }
  writer.begin_metric("disk_bytes", "Size of the file system.");
  for (const auto& [labels, status] : file_systems) {
    writer.add_sample(labels, status.f_blocks * status.f_frsize);
  }
  writer.begin_metric("disk_available_bytes", "Free space of the file system.");
  for (const auto& [labels, status] : file_systems) {
    writer.add_sample(labels, status.f_bavail * status.f_frsize);
  }
}

}  // namespace

std::optional<std::string> find_health_problem(const SharedState& shared,
                                               const ServerState& server) {
  if (const int write_errno = shared.header->log.write_errno.load(); write_errno != 0) {
    return fmt::format("writes have stopped: {}", std::strerror(write_errno));
  }
  const FileStatus& files = shared.header->log.files;
  // The listener needs no password, so it must not name the volume or the path.
  if (!files.describe_current_error().empty()) {
    return fmt::format("{}a file of the instance has changed; see file_error in 'pagepool status'",
                       files.stops_writes() ? "writes have stopped: " : "");
  }
  if (const Duration delay = get_supervisor_delay(server); delay > kMaxSupervisorDelay) {
    return fmt::format("the supervisor, pid {}, has not run for {}, so no client can connect",
                       shared.get_config().supervisor_pid, format_duration(delay));
  }
  if (server.has_crash_loop.load()) return "a server process keeps failing; see the log";
  return std::nullopt;
}

std::string format_health_metrics(const SharedState& shared, const ServerState& server,
                                  const DataPaths& paths) {
  MetricsWriter writer;
  writer.begin_metric("supervisor_delay_seconds", "Time since the supervisor last ran.");
  writer.add_sample("", to_seconds(get_supervisor_delay(server)));
  writer.begin_metric("file_error", "1 while a file of the instance is missing or changed.");
  writer.add_sample("", shared.header->log.files.describe_current_error().empty() ? 0 : 1);
  const WitnessState& witness = shared.header->log.witness;
  writer.begin_metric("host_witness_slow", "1 while the state directory delays writes.");
  writer.add_sample("", witness.health.load() == WitnessHealth::kSlow ? 1 : 0);
  writer.begin_metric("host_witness_failing", "1 while the host witness cannot be written.");
  writer.add_sample("", witness.health.load() == WitnessHealth::kFailing ? 1 : 0);
  writer.begin_metric("host_witness_delay_seconds", "Recent mean wait for the host witness alone.");
  writer.add_sample("", to_seconds(witness.delay.load()));
  writer.begin_metric("refused_clients_total", "Clients refused at a descriptor or channel limit.");
  writer.add_sample("", server.refused_client_count.load());
  writer.begin_metric("pending_writes", "Submitted writes without a result.");
  writer.add_sample("", count_pending_writes(shared));
  writer.begin_metric("pending_disk_reads", "Page reads that wait for the disk.");
  std::uint64_t read_count = DiskQueue(shared).count_reads();
  for (const ProcessSlot& slot : shared.get_used_slots())
    read_count += slot.overdue_read_count.load();
  writer.add_sample("", read_count);
  writer.begin_metric("disk_read_limit", "Reads that all processes may have at the disk.");
  writer.add_sample("", DiskQueue(shared).get_limit());
  writer.begin_metric("disk_sharing", "1 while a saturated disk is divided among the clients.");
  const DiskQueueState& queue = shared.header->disk_queue;
  writer.add_sample(
      "", queue.read_shares.unit_time.load() + queue.write_shares.unit_time.load() != Duration()
              ? 1
              : 0);
  write_disk_metrics(writer, paths);
  return writer.take_text();
}

}  // namespace pagepool
