#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace pagepool {

// The host, or a cgroup of this process that has a limit.
struct MemoryScope {
  std::uint64_t total_bytes = 0;
  std::uint64_t available_bytes = 0;  // Free or reclaimable without swapping.
  std::uint64_t free_bytes = 0;
  std::uint64_t anonymous_bytes = 0;  // It excludes shared memory, and so every pool.
  // Both only increase, and are 0 if the kernel does not report them.
  Duration stall_time{};                // In which a task waited for memory.
  std::uint64_t major_fault_count = 0;  // Page faults that read a file or the swap space.
};

// How much more memory this process can allocate.
struct MemoryLimits {
  [[nodiscard]] std::uint64_t get_available_bytes() const {
    return std::min(host_available_bytes, cgroup_available_bytes.value_or(UINT64_MAX));
  }

  // Free or reclaimable without swapping, on the NUMA nodes from which this process may allocate.
  std::uint64_t host_available_bytes = 0;
  // The least headroom of this process's cgroup and its ancestors, if any of them has a limit.
  std::optional<std::uint64_t> cgroup_available_bytes;
  // 2 MiB hugetlb pages that are allocated and unused; they are not in `host_available_bytes`.
  std::uint64_t hugetlb_free_bytes = 0;
  // Those, and the surplus pages that vm.nr_overcommit_hugepages still allows, within the cgroup's
  // hugetlb limit.
  std::uint64_t hugetlb_available_bytes = 0;
  // The share of the last 10 s in which a task waited for memory, if the kernel reports it.
  std::optional<double> pressure_percent;
  // The NUMA nodes with memory that cpuset.mems or the memory policy excludes.
  std::vector<std::uint32_t> excluded_numa_nodes;
  // No mounted file system shows the cgroup, so it may have a limit that is not included above.
  bool is_cgroup_hidden = false;
  // The only hugetlb pages that become ordinary memory when they are released.
  std::uint64_t hugetlb_surplus_bytes = 0;
  std::vector<MemoryScope> scopes;  // The host comes first.
};

// Reads /proc and /sys, for cgroup v1 or v2. Tests pass a `root_directory` that contains both.
Result<MemoryLimits> read_memory_limits(const std::string& root_directory = "");

// Returns the number of CPUs on which this process may run, which bounds parallel population.
[[nodiscard]] std::uint32_t count_usable_cpus();

}  // namespace pagepool
