#include "platform/memory_limits.h"

#include <sched.h>

#include <charconv>
#include <string_view>
#include <vector>

#include "base/text.h"
#include "platform/shared_memory.h"
#include "platform/text_file.h"

namespace pagepool {
namespace {

std::vector<std::string_view> split_text(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  while (!text.empty()) {
    parts.push_back(text.substr(0, text.find(separator)));
    text.remove_prefix(std::min(text.size(), parts.back().size() + 1));
  }
  return parts;
}

bool contains_item(std::string_view comma_separated_list, std::string_view item) {
  return std::ranges::count(split_text(comma_separated_list, ','), item) != 0;
}

// Returns the number that follows `key` at the start of a line. "max" is not a number.
template <typename Number = std::uint64_t>
std::optional<Number> find_number(std::string_view text, std::string_view key) {
  for (std::string_view line : split_text(text, '\n')) {
    if (!line.starts_with(key)) continue;
    line = trim_whitespace(line.substr(key.size()));
    Number number{};
    if (std::from_chars(line.begin(), line.end(), number).ec == std::errc()) return number;
  }
  return std::nullopt;
}

// A kernel without a feature, or a cgroup without a controller, lacks the file.
std::string read_optional_file(const std::string& path) {
  return read_text_file(path).value_or("");
}

std::optional<std::uint64_t> read_number(const std::string& path) {
  return find_number(read_optional_file(path), "");
}

std::uint64_t subtract_saturating(std::uint64_t left, std::uint64_t right) {
  return left - std::min(left, right);
}

// This process's cgroup for one controller, and its visible ancestors.
struct CgroupChain {
  bool is_version_1 = false;
  std::vector<std::string> directories;  // Innermost first.
};

CgroupChain find_cgroup_chain(const std::string& root_directory, std::string_view memberships,
                              std::string_view mounts, std::string_view controller) {
  CgroupChain chain;
  std::string_view path;
  for (const std::string_view line : split_text(memberships, '\n')) {  // id:controllers:path
    const auto fields = split_text(line, ':');
    if (fields.size() < 3 || chain.is_version_1) continue;
    chain.is_version_1 = contains_item(fields[1], controller);
    if (chain.is_version_1 || fields[1].empty()) path = {fields[2].begin(), line.end()};
  }
  for (const std::string_view line : split_text(mounts, '\n')) {
    // id parent device root mount_point options [tags] - type source super_options
    const auto fields = split_text(line, ' ');
    if (fields.size() < 10) continue;
    const std::string_view type = fields[fields.size() - 3];
    const std::string_view mount_root = fields[3] == "/" ? "" : fields[3];
    const bool has_controller = chain.is_version_1
                                    ? type == "cgroup" && contains_item(fields.back(), controller)
                                    : type == "cgroup2";
    if (!has_controller || !path.starts_with(mount_root)) continue;
    std::string directory = root_directory + std::string(fields[4]);
    chain.directories = {directory};
    for (const std::string_view name : split_text(path.substr(mount_root.size()), '/')) {
      if (name.empty()) continue;
      directory.append("/").append(name);
      chain.directories.insert(chain.directories.begin(), directory);
    }
    break;
  }
  return chain;
}

std::optional<std::uint64_t> read_memory_headroom(const std::string& directory, bool is_version_1) {
  // Version 1 shows the absence of a limit as almost 2^63. Above memory.high, version 2 throttles.
  constexpr std::uint64_t kUnlimitedBytes = std::uint64_t{1} << 62;
  const auto read_limit = [&](const char* name) {
    return read_number(directory + name).value_or(kUnlimitedBytes);
  };
  const std::uint64_t limit_bytes =
      is_version_1 ? read_limit("/memory.limit_in_bytes")
                   : std::min(read_limit("/memory.max"), read_limit("/memory.high"));
  if (limit_bytes >= kUnlimitedBytes) return std::nullopt;
  std::uint64_t used_bytes =
      read_number(directory + (is_version_1 ? "/memory.usage_in_bytes" : "/memory.current"))
          .value_or(0);
  // The file lists hold the reclaimable page cache. Shared memory is on the anonymous lists.
  const std::string statistics = read_optional_file(directory + "/memory.stat");
  const std::string prefix = is_version_1 ? "total_" : "";
  for (const char* key : {"inactive_file ", "active_file "}) {
    used_bytes = subtract_saturating(used_bytes, find_number(statistics, prefix + key).value_or(0));
  }
  return subtract_saturating(limit_bytes, used_bytes);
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
  limits.hugetlb_available_bytes =
      limits.hugetlb_free_bytes +
      subtract_saturating(read_bytes("nr_overcommit_hugepages"), read_bytes("surplus_hugepages"));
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

std::optional<double> read_pressure(const std::string& path) {
  return find_number<double>(read_optional_file(path), "some avg10=");
}

}  // namespace

Result<MemoryLimits> read_memory_limits(const std::string& root_directory) {
  const std::string meminfo_path = root_directory + "/proc/meminfo";
  PAGEPOOL_ASSIGN(const std::string meminfo, read_text_file(meminfo_path));
  const std::optional<std::uint64_t> available_kib = find_number(meminfo, "MemAvailable:");
  if (!available_kib) return make_error(ErrorCode::kIo, "{} has no MemAvailable", meminfo_path);
  MemoryLimits limits{.host_available_bytes = *available_kib * kKiB,
                      .pressure_percent = read_pressure(root_directory + "/proc/pressure/memory")};

  const std::string memberships = read_optional_file(root_directory + "/proc/self/cgroup");
  const std::string mounts = read_optional_file(root_directory + "/proc/self/mountinfo");
  const CgroupChain chain = find_cgroup_chain(root_directory, memberships, mounts, "memory");
  for (const std::string& directory : chain.directories) {
    const auto headroom_bytes = read_memory_headroom(directory, chain.is_version_1);
    if (!headroom_bytes) continue;
    limits.cgroup_available_bytes =
        std::min(*headroom_bytes, limits.cgroup_available_bytes.value_or(UINT64_MAX));
    limits.pressure_percent =
        std::max(limits.pressure_percent, read_pressure(directory + "/memory.pressure"));
  }
  read_hugetlb_limits(root_directory,
                      find_cgroup_chain(root_directory, memberships, mounts, "hugetlb"), limits);
  return limits;
}

std::uint32_t count_usable_cpus() {
  cpu_set_t cpus;
  // The call fails only on a host with more CPUs than the set has bits.
  return ::sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : CPU_SETSIZE;
}

}  // namespace pagepool
