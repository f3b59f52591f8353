#include "platform/memory_limits.h"

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <array>

#include "platform/file_descriptor.h"
#include "platform/kernel_files.h"
#include "platform/shared_memory.h"
#include "platform/text_file.h"

namespace pagepool {
namespace {

struct MemoryCgroups {
  std::string cache_key;
  CgroupChain memory;
  CgroupChain hugetlb;
};

// /proc/self/mountinfo has thousands of lines on a host with containers, so it is parsed again only
// after this process has moved to another cgroup.
const MemoryCgroups& find_memory_cgroups(const std::string& root_directory) {
  thread_local MemoryCgroups cgroups;
  std::string cache_key = root_directory + read_optional_file(root_directory + "/proc/self/cgroup");
  if (cache_key != cgroups.cache_key) {
    cgroups = {std::move(cache_key), find_cgroup_chain(root_directory, "memory"),
               find_cgroup_chain(root_directory, "hugetlb")};
  }
  return cgroups;
}

// Parses a list such as "0-2,5".
std::vector<std::uint32_t> parse_node_list(std::string_view text) {
  std::vector<std::uint32_t> nodes;
  for (const std::string_view range : split_text(text, ',')) {
    const auto first_node = find_number<std::uint32_t>(range, "");
    // Without a hyphen, npos + 1 is 0.
    const auto last_node = find_number<std::uint32_t>(range.substr(range.find('-') + 1), "");
    if (!first_node || !last_node) continue;
    for (std::uint32_t node = *first_node; node <= *last_node; ++node) nodes.push_back(node);
  }
  return nodes;
}

// Returns the effective cpuset.mems, or an empty list on a kernel without cpusets.
std::vector<std::uint32_t> read_cpuset_nodes(const std::string& root_directory) {
  constexpr std::string_view kKey = "Mems_allowed_list:";
  const std::string status = read_optional_file(root_directory + "/proc/self/status");
  for (const std::string_view line : split_text(status, '\n')) {
    if (line.starts_with(kKey)) return parse_node_list(line.substr(kKey.size()));
  }
  return {};
}

// Returns the nodes of an MPOL_BIND policy, or an empty list: every other policy falls back to
// other nodes. Unlike get_mempolicy(), numa_maps resolves relative node numbers, and the default
// seccomp profile of a container allows it.
std::vector<std::uint32_t> read_policy_nodes(const std::string& root_directory) {
  // The kernel walks the page tables of each mapping that is read, so this reads only the first
  // line, such as "55d0c0a00000 bind=static:0-1 file=...". It also has the policy of the process.
  std::array<char, 128> buffer{};
  const FileDescriptor file(
      ::open((root_directory + "/proc/self/numa_maps").c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid() || ::read(file.get(), buffer.data(), buffer.size() - 1) < 0) return {};
  const auto fields = split_text(buffer.data(), ' ');
  if (fields.size() < 2 || !fields[1].starts_with("bind")) return {};
  return parse_node_list(fields[1].substr(fields[1].find(':') + 1));
}

std::vector<std::uint32_t> find_excluded_nodes(const std::string& root_directory) {
  std::vector<std::uint32_t> nodes =
      parse_node_list(read_optional_file(root_directory + "/sys/devices/system/node/has_memory"));
  if (nodes.size() < 2) return {};
  const std::array restrictions = {read_cpuset_nodes(root_directory),
                                   read_policy_nodes(root_directory)};
  std::erase_if(nodes, [&](std::uint32_t node) {
    return std::ranges::all_of(restrictions, [node](const auto& allowed_nodes) {
      return allowed_nodes.empty() || std::ranges::count(allowed_nodes, node) != 0;
    });
  });
  return nodes;
}

std::string get_node_directory(const std::string& root_directory, std::uint32_t node) {
  return fmt::format("{}/sys/devices/system/node/node{}", root_directory, node);
}

// Returns an upper bound of the node's part of MemAvailable: the kernel's reserves are included.
std::uint64_t read_node_available_bytes(const std::string& root_directory, std::uint32_t node) {
  const std::string meminfo =
      read_optional_file(get_node_directory(root_directory, node) + "/meminfo");
  std::uint64_t available_kib = 0;
  for (const char* name : {"MemFree", "Active(file)", "Inactive(file)", "KReclaimable"}) {
    available_kib += find_number(meminfo, fmt::format("Node {} {}:", node, name)).value_or(0);
  }
  return available_kib * kKiB;
}

std::uint64_t find_meminfo_bytes(std::string_view meminfo, std::string_view key) {
  return find_number(meminfo, key).value_or(0) * kKiB;
}

// Version 1 does not say how much of a cgroup's kernel memory caches directories and inodes. That
// is at least what exceeds all other kernel memory of the host.
std::uint64_t read_reclaimable_kernel_bytes(const std::string& directory,
                                            std::string_view meminfo) {
  std::uint64_t size_bytes = read_number(directory + "/memory.kmem.usage_in_bytes").value_or(0);
  for (const char* key :
       {"SUnreclaim:", "KernelStack:", "PageTables:", "SecPageTables:", "VmallocUsed:", "Percpu:"})
    size_bytes = subtract_saturating(size_bytes, find_meminfo_bytes(meminfo, key));
  return std::min(size_bytes, find_meminfo_bytes(meminfo, "SReclaimable:"));
}

std::optional<MemoryScope> read_cgroup_scope(const std::string& directory, bool is_version_1,
                                             std::string_view meminfo) {
  // Version 1 shows the absence of a limit as almost 2^63. Above memory.high, version 2 throttles.
  constexpr std::uint64_t kUnlimitedBytes = std::uint64_t{1} << 62;
  const auto read_limit = [&](const char* name) {
    return read_number(directory + name).value_or(kUnlimitedBytes);
  };
  std::uint64_t limit_bytes = is_version_1
                                  ? read_limit("/memory.limit_in_bytes")
                                  : std::min(read_limit("/memory.max"), read_limit("/memory.high"));
  if (!is_version_1 && limit_bytes >= kUnlimitedBytes) return std::nullopt;
  const std::string statistics = read_optional_file(directory + "/memory.stat");
  // Only version 1 reports the limits of ancestors, also of those outside the mounted subtree.
  limit_bytes = std::min(
      limit_bytes, find_number(statistics, "hierarchical_memory_limit ").value_or(kUnlimitedBytes));
  if (limit_bytes >= kUnlimitedBytes) return std::nullopt;
  const std::uint64_t used_bytes =
      read_number(directory + (is_version_1 ? "/memory.usage_in_bytes" : "/memory.current"))
          .value_or(0);
  const std::string prefix = is_version_1 ? "total_" : "";
  const auto find_statistic = [&](const char* key) {
    return find_number(statistics, prefix + key).value_or(0);
  };
  // The file lists hold the reclaimable page cache. Shared memory is on the anonymous lists.
  const std::uint64_t reclaimable_bytes =
      find_statistic("inactive_file ") + find_statistic("active_file ") +
      (is_version_1 ? read_reclaimable_kernel_bytes(directory, meminfo)
                    : find_statistic("slab_reclaimable "));
  return MemoryScope{.total_bytes = limit_bytes,
                     .available_bytes = subtract_saturating(
                         limit_bytes, subtract_saturating(used_bytes, reclaimable_bytes)),
                     .free_bytes = subtract_saturating(limit_bytes, used_bytes),
                     .anonymous_bytes = find_statistic(is_version_1 ? "rss " : "anon "),
                     .major_fault_count = find_statistic("pgmajfault ")};
}

void read_hugetlb_limits(const std::string& root_directory, const CgroupChain& chain,
                         MemoryLimits& limits) {
  const auto read_bytes = [&](const char* name) {
    return kHugePageSizeBytes *
           read_number(root_directory + "/sys/kernel/mm/hugepages/hugepages-2048kB/" + name)
               .value_or(0);
  };
  limits.hugetlb_free_bytes =
      subtract_saturating(read_bytes("free_hugepages"), read_bytes("resv_hugepages"));
  for (const std::uint32_t node : limits.excluded_numa_nodes) {
    const auto page_count = read_number(get_node_directory(root_directory, node) +
                                        "/hugepages/hugepages-2048kB/free_hugepages");
    limits.hugetlb_free_bytes =
        subtract_saturating(limits.hugetlb_free_bytes, page_count.value_or(0) * kHugePageSizeBytes);
  }
  limits.hugetlb_surplus_bytes = read_bytes("surplus_hugepages");
  limits.hugetlb_available_bytes =
      limits.hugetlb_free_bytes +
      subtract_saturating(read_bytes("nr_overcommit_hugepages"), limits.hugetlb_surplus_bytes);
  for (const std::string& directory : chain.directories) {
    const std::string prefix = directory + "/hugetlb.2MB.";
    const auto limit_bytes = read_number(prefix + (chain.is_version_1 ? "limit_in_bytes" : "max"));
    if (!limit_bytes) continue;
    const auto used_bytes =
        read_number(prefix + (chain.is_version_1 ? "usage_in_bytes" : "current"));
    limits.hugetlb_available_bytes = std::min(
        limits.hugetlb_available_bytes, subtract_saturating(*limit_bytes, used_bytes.value_or(0)));
  }
  limits.hugetlb_free_bytes = std::min(limits.hugetlb_free_bytes, limits.hugetlb_available_bytes);
}

// The first line of `pressure_path` is "some avg10=1.50 avg60=0.40 avg300=0.10 total=123456".
void add_scope(MemoryScope scope, const std::string& pressure_path, MemoryLimits& limits) {
  const std::string text = read_optional_file(pressure_path);
  limits.pressure_percent =
      std::max(limits.pressure_percent, find_number<double>(text, "some avg10="));
  const std::string_view total =
      std::string_view(text).substr(std::min(text.find("total="), text.size()));
  scope.stall_time = std::chrono::microseconds(find_number(total, "total=").value_or(0));
  limits.scopes.push_back(scope);
}

}  // namespace

Result<MemoryLimits> read_memory_limits(const std::string& root_directory) {
  const std::string meminfo_path = root_directory + "/proc/meminfo";
  PAGEPOOL_ASSIGN(const std::string meminfo, read_text_file(meminfo_path));
  const std::optional<std::uint64_t> available_kib = find_number(meminfo, "MemAvailable:");
  if (!available_kib) return make_error(ErrorCode::kIo, "{} has no MemAvailable", meminfo_path);
  MemoryLimits limits{.host_available_bytes = *available_kib * kKiB,
                      .excluded_numa_nodes = find_excluded_nodes(root_directory)};
  for (const std::uint32_t node : limits.excluded_numa_nodes) {
    limits.host_available_bytes = subtract_saturating(
        limits.host_available_bytes, read_node_available_bytes(root_directory, node));
  }
  add_scope(
      {.total_bytes = find_meminfo_bytes(meminfo, "MemTotal:"),
       .available_bytes = limits.host_available_bytes,
       .free_bytes = std::min(find_meminfo_bytes(meminfo, "MemFree:"), limits.host_available_bytes),
       .anonymous_bytes = find_meminfo_bytes(meminfo, "AnonPages:"),
       .major_fault_count =
           find_number(read_optional_file(root_directory + "/proc/vmstat"), "pgmajfault ")
               .value_or(0)},
      root_directory + "/proc/pressure/memory", limits);

  const MemoryCgroups& cgroups = find_memory_cgroups(root_directory);
  limits.is_cgroup_hidden = cgroups.memory.is_hidden;
  for (const std::string& directory : cgroups.memory.directories) {
    const auto scope = read_cgroup_scope(directory, cgroups.memory.is_version_1, meminfo);
    if (!scope && cgroups.memory.is_version_1) break;  // No ancestor has a limit either.
    if (!scope) continue;
    limits.cgroup_available_bytes =
        std::min(scope->available_bytes, limits.cgroup_available_bytes.value_or(UINT64_MAX));
    add_scope(*scope, directory + "/memory.pressure", limits);
  }
  read_hugetlb_limits(root_directory, cgroups.hugetlb, limits);
  return limits;
}

std::uint32_t count_usable_cpus() {
  cpu_set_t cpus;
  // The call fails only on a host with more CPUs than the set has bits.
  return ::sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : CPU_SETSIZE;
}

}  // namespace pagepool
