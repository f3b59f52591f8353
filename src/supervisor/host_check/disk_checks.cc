#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <optional>

#include "base/text.h"
#include "platform/aligned_buffer.h"
#include "platform/clock.h"
#include "platform/memory_limits.h"
#include "platform/text_file.h"
#include "storage/durable_file.h"
#include "supervisor/host_check/host_check.h"

namespace pagepool {
namespace {

constexpr std::uint64_t kProbeFileBytes = 2 * kMiB;
constexpr std::uint64_t kProbeWriteBytes = 8 * kKiB;
constexpr Duration kMaxProbeDuration = std::chrono::seconds(1);
constexpr Duration kMaxMedianLatency = std::chrono::milliseconds(5);
constexpr std::int64_t kMaxCpusPerQueue = 8;  // See journal/decisions/disk-delays.md.

// Returns an unlinked file. open(O_CREAT | O_DIRECT) would leave the file behind when it fails.
Result<File> open_probe_file(const std::string& directory) {
  const std::string path = fmt::format("{}/pagepool-check-host.{}", directory, ::getpid());
  PAGEPOOL_TRY(File::open_path(path, O_WRONLY | O_CREAT | O_EXCL));
  Result<File> file = File::open_path(path, O_WRONLY | O_DIRECT | O_DSYNC);
  PAGEPOOL_TRY(remove_file(path));
  return file;
}

// Overwrites a zero-filled file, as the wal_writer does. Returns the latencies in ascending order.
Result<std::vector<Duration>> measure_durable_writes(const File& file) {
  const AlignedBuffer buffer(kProbeFileBytes);
  std::ranges::fill(buffer.get_bytes(), std::byte{0});
  PAGEPOOL_TRY(file.write_at(0, buffer.get_bytes()));
  std::ranges::fill(buffer.get_bytes(), std::byte{1});
  std::vector<Duration> latencies;
  const TimePoint deadline = get_time() + kMaxProbeDuration;
  for (std::uint64_t offset = 0; offset < kProbeFileBytes; offset += kProbeWriteBytes) {
    const TimePoint start_time = get_time();
    PAGEPOOL_TRY(file.write_at(offset, buffer.get_bytes().first(kProbeWriteBytes)));
    latencies.push_back(get_time() - start_time);
    if (get_time() >= deadline) break;
  }
  std::ranges::sort(latencies);
  return latencies;
}

HostCheck check_sync_latency(const File& file) {
  HostCheck check{.name = "sync_latency", .outcome = CheckOutcome::kFailed};
  struct statfs file_system {};
  if (::fstatfs(file.get_descriptor(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC) {
    check.message = "the directory is on tmpfs, which loses its files at a reboot";
    check.remedy = "use a directory on a disk";
    return check;
  }
  const Result<std::vector<Duration>> latencies = measure_durable_writes(file);
  if (!latencies) {
    check.message = latencies.error().message;
    check.remedy = "free disk space, and check the quota and the kernel log";
    return check;
  }
  const Duration median = (*latencies)[latencies->size() / 2];
  check.outcome = warn_unless(median <= kMaxMedianLatency);
  check.message = fmt::format("median {}, maximum {} in {} durable writes of {}",
                              format_duration(median), format_duration(latencies->back()),
                              latencies->size(), format_size(kProbeWriteBytes));
  check.remedy = "every write waits at least this long; put --wal-dir on a faster or idle disk";
  return check;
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

std::vector<HostCheck> check_host_disk(const DataPaths& paths) {
  const Result<File> file = open_probe_file(paths.data_directory);
  std::vector<HostCheck> checks = {
      {"direct_io", fail_unless(file.has_value()),
       file ? fmt::format("'{}' supports O_DIRECT", paths.data_directory) : file.error().message,
       "give --data-dir an existing, writable directory on a file system with O_DIRECT, such as "
       "ext4 or XFS"}};
  if (file) checks.push_back(check_sync_latency(*file));
  if (const auto check = check_disk_queues(paths.data_directory)) checks.push_back(*check);
  if (!paths.witness_path.empty()) {
    const Status status = check_separate_file_systems(paths);
    checks.push_back({"witness_file", warn_unless(status.has_value()),
                      status ? "on another file system than the data" : status.error().message,
                      "put the data directory and --witness-file on different disks"});
  }
  return checks;
}

}  // namespace pagepool
