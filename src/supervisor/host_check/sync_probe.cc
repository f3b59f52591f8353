#include "supervisor/host_check/sync_probe.h"

#include <unistd.h>

#include <algorithm>
#include <vector>

#include "platform/aligned_buffer.h"
#include "platform/clock.h"

namespace pagepool {
namespace {

constexpr std::uint64_t kProbeFileBytes = 2 * kMiB;
constexpr Duration kMaxProbeDuration = std::chrono::seconds(1);

}  // namespace

// open(O_CREAT | O_DIRECT) would leave the file behind when it fails.
Result<File> open_probe_file(const std::string& directory, int flags) {
  const std::string path = fmt::format("{}/pagepool-check-host.{}", directory, ::getpid());
  PAGEPOOL_TRY(File::open_path(path, O_WRONLY | O_CREAT | O_EXCL));
  Result<File> file = File::open_path(path, O_WRONLY | flags);
  PAGEPOOL_TRY(remove_file(path));
  return file;
}

Result<SyncLatency> measure_sync_latency(const File& file, std::uint64_t write_bytes) {
  const AlignedBuffer buffer(kProbeFileBytes);
  std::ranges::fill(buffer.get_bytes(), std::byte{0});
  PAGEPOOL_TRY(file.write_at(0, buffer.get_bytes()));
  PAGEPOOL_TRY(file.sync_data());
  std::ranges::fill(buffer.get_bytes(), std::byte{1});
  std::vector<Duration> latencies;
  const TimePoint deadline = get_time() + kMaxProbeDuration;
  for (std::uint64_t offset = 0; offset < kProbeFileBytes; offset += write_bytes) {
    const TimePoint start_time = get_time();
    PAGEPOOL_TRY(file.write_at(offset, buffer.get_bytes().first(write_bytes)));
    PAGEPOOL_TRY(file.sync_data());
    latencies.push_back(get_time() - start_time);
    if (get_time() >= deadline) break;
  }
  std::ranges::sort(latencies);
  const Duration median = latencies[latencies.size() / 2];
  return SyncLatency{median, fmt::format("median {}, maximum {} in {} durable writes of {}",
                                         format_duration(median), format_duration(latencies.back()),
                                         latencies.size(), format_size(write_bytes))};
}

}  // namespace pagepool
