#include "platform/cpu_load.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <iterator>
#include <numeric>
#include <sstream>
#include <utility>

#include "platform/kernel_files.h"

namespace pagepool {
namespace {

Duration read_total_idle_time(const std::string& root_directory) {
  cpu_set_t cpus;
  // The call fails only on a host with more CPUs than the set has bits.
  const bool has_mask = ::sched_getaffinity(0, sizeof(cpus), &cpus) == 0;
  const std::string text = read_optional_file(root_directory + "/proc/stat");
  std::int64_t idle_tick_count = 0;
  for (const std::string_view line : split_text(text, '\n')) {
    if (!line.starts_with("cpu") || line.starts_with("cpu ")) continue;
    std::istringstream fields{std::string(line.substr(3))};
    unsigned cpu_index = 0;
    std::array<std::int64_t, 5> tick_counts{};  // user, nice, system, idle, iowait
    fields >> cpu_index;
    for (std::int64_t& tick_count : tick_counts) fields >> tick_count;
    if (!has_mask || CPU_ISSET(cpu_index, &cpus))
      idle_tick_count += tick_counts[3] + tick_counts[4];
  }
  return Duration(std::chrono::seconds(1)) / ::sysconf(_SC_CLK_TCK) * idle_tick_count;
}

Duration read_cgroup_cpu_time(const std::string& directory, bool is_version_1) {
  if (is_version_1) return Duration(read_number(directory + "/cpuacct.usage").value_or(0));
  return std::chrono::microseconds(
      find_number(read_optional_file(directory + "/cpu.stat"), "usage_usec ").value_or(0));
}

// Returns whether the calling thread's mask has changed. The kernel refuses an empty one.
bool change_affinity(std::size_t cpu_index, bool is_allowed) {
  cpu_set_t cpus;
  if (::sched_getaffinity(0, sizeof(cpus), &cpus) != 0) return false;
  if ((CPU_ISSET(cpu_index, &cpus) != 0) == is_allowed) return false;
  CPU_CLR(cpu_index, &cpus);
  if (is_allowed) CPU_SET(cpu_index, &cpus);
  return ::sched_setaffinity(0, sizeof(cpus), &cpus) == 0;
}

}  // namespace

IdleCpuMeter::IdleCpuMeter(TimePoint now, std::string root_directory)
    : root_directory_(std::move(root_directory)),
      sample_time_(now),
      total_idle_time_(read_total_idle_time(root_directory_)) {
  const CgroupChain chain = find_cgroup_chain(root_directory_, "cpu");
  is_cgroup_version_1_ = chain.is_version_1;
  for (const std::string& directory : chain.directories) quotas_.push_back({directory});
  read_quotas();
}

void IdleCpuMeter::read_quotas() {
  for (Quota& quota : quotas_) {
    std::istringstream fields(is_cgroup_version_1_
                                  ? read_optional_file(quota.directory + "/cpu.cfs_quota_us") +
                                        read_optional_file(quota.directory + "/cpu.cfs_period_us")
                                  : read_optional_file(quota.directory + "/cpu.max"));
    std::int64_t limit_us = 0;  // "max" or -1 without a quota.
    std::int64_t period_us = 0;
    fields >> limit_us >> period_us;
    const bool was_set = quota.is_set();
    quota.limit = std::chrono::microseconds(limit_us);
    quota.period = std::chrono::microseconds(period_us);
    if (quota.is_set() && !was_set) {
      quota.usage = read_cgroup_cpu_time(quota.directory, is_cgroup_version_1_);
      quota.excess_usage = Duration::zero();
    }
  }
}

Duration IdleCpuMeter::take_idle_time(TimePoint now) {
  const Duration elapsed_time = now - std::exchange(sample_time_, now);
  const Duration previous_total =
      std::exchange(total_idle_time_, read_total_idle_time(root_directory_));
  // The total decreases if a CPU leaves the mask.
  Duration idle_time = std::max(total_idle_time_ - previous_total, Duration::zero());
  for (Quota& quota : quotas_) {
    if (!quota.is_set()) continue;
    const Duration previous_usage =
        std::exchange(quota.usage, read_cgroup_cpu_time(quota.directory, is_cgroup_version_1_));
    const Duration allowed_time =
        std::chrono::round<Duration>(elapsed_time * (1.0 * quota.limit / quota.period));
    const Duration unused_time = allowed_time - (quota.usage - previous_usage) - quota.excess_usage;
    quota.excess_usage = std::clamp(-unused_time, Duration::zero(), quota.limit);
    idle_time = std::clamp(unused_time, Duration::zero(), idle_time);
  }
  read_quotas();
  return idle_time;
}

ScopedDiskCpuExclusion::ScopedDiskCpuExclusion(const std::string& root_directory) {
  const std::string text = read_optional_file(root_directory + "/proc/softirqs");
  constexpr std::string_view kKey = "BLOCK:";
  const std::size_t offset = text.find(kKey);
  if (offset == std::string::npos) return;
  std::istringstream fields(text.substr(offset + kKey.size()));
  const std::vector<std::uint64_t> counts(std::istream_iterator<std::uint64_t>(fields), {});
  const auto largest = std::ranges::max_element(counts);
  if (counts.empty() || 2 * *largest <= std::reduce(counts.begin(), counts.end())) return;
  const std::size_t cpu_index = largest - counts.begin();
  if (change_affinity(cpu_index, /*is_allowed=*/false)) excluded_cpu_index_ = cpu_index;
}

ScopedDiskCpuExclusion::~ScopedDiskCpuExclusion() {
  if (excluded_cpu_index_) change_affinity(*excluded_cpu_index_, /*is_allowed=*/true);
}

Duration read_cpu_stall_time(const std::string& root_directory) {
  const std::string text = read_optional_file(root_directory + "/proc/pressure/cpu");
  constexpr std::string_view kKey = "total=";
  const std::size_t offset = std::min(text.find(kKey), text.size());
  return std::chrono::microseconds(find_number(text.substr(offset), kKey).value_or(0));
}

}  // namespace pagepool
