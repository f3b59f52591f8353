#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "platform/clock.h"
#include "platform/memory_limits.h"

namespace pagepool {

// Measures the CPU time that this process could have used without taking it from another one.
class IdleCpuMeter {
 public:
  // Reads /proc and cgroup v1 or v2. Tests pass a `root_directory` that contains them.
  explicit IdleCpuMeter(TimePoint now, std::string root_directory = "");

  // Returns the idle time of the CPUs in the affinity mask since the last call, or the unused part
  // of a cgroup's CPU quota if that is less. The kernel reports each CPU in units of 10 ms.
  Duration take_idle_time(TimePoint now);

  // Returns the number of usable CPUs, or the smallest quota if that is less.
  [[nodiscard]] double get_cpu_count() const {
    double count = count_usable_cpus();
    for (const Quota& quota : quotas_) {
      if (quota.is_set()) count = std::min(count, 1.0 * quota.limit / quota.period);
    }
    return count;
  }

 private:
  struct Quota {
    [[nodiscard]] bool is_set() const { return limit.count() > 0 && period.count() > 0; }

    std::string directory;
    Duration limit{};  // CPU time per period.
    Duration period{};
    Duration usage{};
    Duration excess_usage{};  // A cgroup may use all of `limit` early in a period.
  };

  // A quota can be set, changed or removed at any time.
  void read_quotas();

  std::string root_directory_;
  bool is_cgroup_version_1_ = false;
  std::vector<Quota> quotas_;
  TimePoint sample_time_;
  Duration total_idle_time_{};
};

// Returns how long runnable threads have waited for a CPU since the host started, as a mean over
// the busy CPUs. It is zero if the kernel has no pressure stall information.
[[nodiscard]] Duration read_cpu_stall_time(const std::string& root_directory = "");

// A disk with one queue completes all requests on one CPU, where the kernel's threads would wait
// behind a long system call. If one CPU has completed most of the host's disk requests, the
// calling thread does not run on it while this object exists, unless it may use no other CPU.
class ScopedDiskCpuExclusion {
 public:
  explicit ScopedDiskCpuExclusion(const std::string& root_directory = "");
  ScopedDiskCpuExclusion(const ScopedDiskCpuExclusion&) = delete;
  ScopedDiskCpuExclusion& operator=(const ScopedDiskCpuExclusion&) = delete;
  ~ScopedDiskCpuExclusion();

 private:
  std::optional<std::size_t> excluded_cpu_index_;
};

}  // namespace pagepool
