#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <filesystem>
#include <optional>

#include "base/text.h"
#include "platform/file_extents.h"
#include "platform/memory_limits.h"
#include "platform/text_file.h"
#include "storage/durable_file.h"
#include "supervisor/host_check/host_check.h"
#include "supervisor/host_check/sync_probe.h"

namespace pagepool {
namespace {

constexpr std::uint64_t kProbeWriteBytes = 8 * kKiB;
constexpr Duration kMaxMedianLatency = std::chrono::milliseconds(5);
constexpr std::int64_t kMaxCpusPerQueue = 8;  // See journal/decisions/disk-delays.md.

HostCheck check_sync_latency(const File& file, const Result<SyncLatency>& latency) {
  const char* name = "sync_latency";
  if (has_file_system_type(file, TMPFS_MAGIC)) {
    return {name, CheckOutcome::kFailed,
            "the directory is on tmpfs, which loses its files at a reboot",
            "use a directory on a disk"};
  }
  if (!latency) {
    return {name, CheckOutcome::kFailed, latency.error().message,
            "free disk space, and check the quota and the kernel log"};
  }
  return {name, warn_unless(latency->median <= kMaxMedianLatency), latency->description,
          "every write waits at least this long; put --wal-dir on a faster or idle disk"};
}

Result<dev_t> find_device(const std::string& directory) {
  struct stat attributes {};
  if (::stat(directory.c_str(), &attributes) == 0) return attributes.st_dev;
  return make_system_error(errno, "cannot access '{}'", directory);
}

// Returns nothing unless the directory is directly on a disk or a partition.
std::optional<HostCheck> check_disk_queues(const std::string& directory) {
  const dev_t device = find_device(directory).value_or(0);
  std::error_code error;
  std::filesystem::path path = std::filesystem::canonical(
      fmt::format("/sys/dev/block/{}:{}", major(device), minor(device)), error);
  if (error) return std::nullopt;
  if (std::filesystem::exists(path / "partition", error)) path = path.parent_path();
  const std::string setting_path = path / "queue/rq_affinity";
  const Result<std::string> setting = read_text_file(setting_path, kMiB);
  const std::int64_t queue_count =
      std::distance(std::filesystem::directory_iterator(path / "mq", error), {});
  if (!setting || queue_count == 0) return std::nullopt;
  const std::string_view affinity = trim_whitespace(*setting);
  const std::uint32_t cpu_count = count_usable_cpus();
  return HostCheck{
      "disk_queues", warn_unless(affinity == "2" || cpu_count <= queue_count * kMaxCpusPerQueue),
      fmt::format("{} for {} CPUs, with rq_affinity={}", queue_count, cpu_count, affinity),
      fmt::format("one CPU per queue wakes every process that has missed, which limits the miss "
                  "rate; write 2 to {}",
                  setting_path)};
}

Status check_separate_file_systems(const DataPaths& paths) {
  PAGEPOOL_ASSIGN(const dev_t data_device, find_device(paths.data_directory));
  PAGEPOOL_ASSIGN(const dev_t witness_device,
                  find_device(get_parent_directory(paths.witness_path)));
  if (data_device != witness_device) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "on the file system of the data, so a rollback of that disk is not detected");
}

}  // namespace

std::vector<HostCheck> check_host_disk(const DataPaths& paths, SharedFlushPolicy flush_policy) {
  const Result<File> file = open_probe_file(paths.data_directory, O_DIRECT);
  std::vector<HostCheck> checks = {
      {"direct_io", fail_unless(file.has_value()),
       file ? fmt::format("'{}' supports O_DIRECT", paths.data_directory) : file.error().message,
       "give --data-dir an existing, writable directory on a file system with O_DIRECT, such as "
       "ext4 or XFS"}};
  if (!file) return checks;
  const Result<SyncLatency> latency = measure_sync_latency(*file, kProbeWriteBytes);
  checks.push_back(check_sync_latency(*file, latency));
  if (const auto check = check_disk_queues(paths.data_directory)) checks.push_back(*check);
  bool has_separate_witness_file = false;
  if (!paths.witness_path.empty()) {
    const Status status = check_separate_file_systems(paths);
    has_separate_witness_file = status.has_value();
    checks.push_back({"witness_file", warn_unless(has_separate_witness_file),
                      status ? "on another file system than the data" : status.error().message,
                      "put the data directory and --witness-file on different disks"});
  }
  if (latency) {
    std::ranges::move(check_host_state_directory(paths, flush_policy, *file, latency->median,
                                                 has_separate_witness_file),
                      std::back_inserter(checks));
  }
  return checks;
}

}  // namespace pagepool
