#include <linux/magic.h>

#include <filesystem>

#include "layout/commit_state.h"
#include "platform/file_extents.h"
#include "platform/shared_flush.h"
#include "platform/state_directory.h"
#include "supervisor/host_check/host_check.h"
#include "supervisor/host_check/sync_probe.h"

namespace pagepool {
namespace {

struct StateProbe {
  File file;
  SyncLatency latency;
};

// A missing directory is measured where the server would create it.
Result<StateProbe> probe_state_directory(const std::string& path,
                                         const std::string& data_directory) {
  PAGEPOOL_TRY(check_state_directory(path, data_directory));
  PAGEPOOL_ASSIGN(File file, open_probe_file(find_existing_ancestor(path), /*flags=*/0));
  disable_copy_on_write(file);
  PAGEPOOL_ASSIGN(SyncLatency latency, measure_sync_latency(file, kBlockSizeBytes));
  return StateProbe{std::move(file), std::move(latency)};
}

HostCheck check_state_persistence(const std::string& path, const Result<StateProbe>& probe) {
  HostCheck check{"state_dir", CheckOutcome::kWarning, "",
                  "without the host witness a rollback is not detected; put --state-dir on a disk, "
                  "as under /var/lib, and in a container on a mounted volume"};
  if (!probe) {
    check.message = probe.error().message;
    check.remedy = kFailingWitnessRemedy;
  } else if (has_file_system_type(probe->file, TMPFS_MAGIC)) {
    check.message = fmt::format("'{}' is on tmpfs, which loses its files at a reboot", path);
  } else if (has_file_system_type(probe->file, OVERLAYFS_SUPER_MAGIC)) {
    check.message = fmt::format("'{}' is on overlayfs, so a new container lacks its files", path);
  } else if (is_inside_directory(path, "/tmp") ||
             is_inside_directory(path, kTemporaryStateDirectory)) {
    check.message =
        fmt::format("'{}' is temporary: cleaners and PrivateTmp remove its files", path);
  } else {
    check.outcome = CheckOutcome::kOk;
    check.message = fmt::format("'{}' outlasts a reboot", path);
  }
  return check;
}

HostCheck check_state_rollback(bool is_beside_data, bool has_separate_witness_file) {
  const char* name = "state_rollback";
  if (!is_beside_data) return {name, CheckOutcome::kOk, "on another file system than the data"};
  if (has_separate_witness_file) {
    return {name, CheckOutcome::kOk,
            "on the file system of the data, whose rollback --witness-file detects up to 500 ms"};
  }
  return {name, CheckOutcome::kWarning,
          "on the file system of the data: if that returns to a snapshot, the host witness does "
          "too, and after a reboot old pages are served",
          "writes are fastest here, so add --witness-file on another disk, which misses at most "
          "500 ms; or move --state-dir there, which misses nothing but adds a sync to each commit"};
}

HostCheck describe_commit_cycle(CommitCycle cycle) {
  constexpr std::array kDescriptions = {
      "the log, the commit record and the host witness each need a sync",
      "one flush serves the log and the commit record, and the host witness needs a sync",
      "one flush serves the log, the commit record and the host witness"};
  return {"commit_cycle", CheckOutcome::kOk,
          fmt::format("{}: {}", get_commit_cycle_name(cycle),
                      kDescriptions.at(static_cast<std::size_t>(cycle)))};
}

}  // namespace

std::vector<HostCheck> check_host_state_directory(const DataPaths& paths,
                                                  SharedFlushPolicy flush_policy,
                                                  const File& log_probe, Duration log_latency,
                                                  bool has_separate_witness_file) {
  // The default of --data-dir selects only a disk, and often contains the state directory.
  const std::string data_directory = paths.data_directory == "." ? "" : paths.data_directory;
  const std::string path = paths.state_directory.empty()
                               ? choose_state_directory(data_directory)
                               : std::filesystem::absolute(paths.state_directory).string();
  const Result<StateProbe> probe = probe_state_directory(path, data_directory);
  const FileAttributes log = get_file_attributes(log_probe).value_or(FileAttributes());
  const CommitCycle cycle =
      choose_commit_cycle(can_share_flush(log_probe, log, flush_policy),
                          probe && can_share_flush(probe->file, log, flush_policy));
  std::vector<HostCheck> checks = {check_state_persistence(path, probe)};
  if (probe) {
    // The copy's sync runs beside that of the log, so only the difference delays a write.
    checks.push_back({"state_latency",
                      warn_unless(cycle == CommitCycle::kSharedFlush ||
                                  probe->latency.median < log_latency + kMaxWitnessDelay),
                      probe->latency.description,
                      fmt::format("every write waits this long; {}", kSlowWitnessRemedy)});
    const FileAttributes state = get_file_attributes(probe->file).value_or(FileAttributes());
    checks.push_back(
        check_state_rollback(state.device_number == log.device_number, has_separate_witness_file));
  }
  checks.push_back(describe_commit_cycle(cycle));
  return checks;
}

}  // namespace pagepool
