// The sizes of docs/capacity.md, from the functions with which the server chooses them.

#include <limits>
#include <numeric>

#include "checkpoint/spare_sizing.h"
#include "layout/page_table_node.h"
#include "layout/spare_state.h"
#include "sizing/memory_budget.h"
#include "storage/checksum_file.h"
#include "supervisor/host_check/host_check.h"
#include "supervisor/pool_setup.h"

namespace pagepool {
namespace {

// Half of the log is free under load, and then outlasts a disk wait of 30 s.
constexpr std::uint64_t kLoggedSeconds = 60;

struct DiskPlan {
  std::uint64_t page_count;
  std::uint64_t data_bytes;
  std::uint64_t written_bytes_per_second;  // By the clients.
  std::uint64_t advised_log_bytes;
  std::uint64_t log_bytes;
  std::uint64_t spare_cell_count;  // If the disk has room.
};

DiskPlan plan_disk(const ServerOptions& options, const PlannedLoad& load) {
  const InstanceConfig& config = options.config;
  DiskPlan plan{.data_bytes = load.data_bytes.value()};
  plan.page_count = divide_rounding_up(plan.data_bytes, config.page_size_bytes);
  plan.written_bytes_per_second = load.written_pages_per_second * config.page_size_bytes;
  plan.advised_log_bytes = plan.written_bytes_per_second * kLoggedSeconds;
  plan.log_bytes = options.instance.log_size_bytes.value_or(
      std::max(round_up(plan.advised_log_bytes, kGiB), kDefaultLogSizeBytes));
  const std::uint64_t spare_bytes =
      config.spare_bytes.value_or(choose_default_spare_bytes(plan.data_bytes));
  plan.spare_cell_count = std::min(spare_bytes, kMaxSpareBytes) / kSpareSegmentBytes;
  return plan;
}

HostCheck check_total_memory(const InstanceConfig& config, const MemoryLimits& limits,
                             std::uint64_t pool_bytes, std::uint32_t process_count,
                             const DiskPlan& plan) {
  std::uint64_t index_bytes =
      divide_rounding_up(plan.page_count, kPagesPerLeaf) * sizeof(PageTableLeaf) +
      plan.spare_cell_count * config.get_segment_page_count() * sizeof(SweepKey) +
      plan.log_bytes / kBlockSizeBytes * sizeof(PageKey);
  index_bytes += estimate_page_tables(config.metadata_backing, index_bytes, process_count);
  const std::uint64_t pool_memory_bytes =
      estimate_pool_memory(config, pool_bytes / kExtentSizeBytes, process_count);
  const std::uint64_t sort_bytes = estimate_sort_memory(config, plan.spare_cell_count, pool_bytes);
  const std::uint64_t private_bytes = estimate_private_memory(process_count);
  const std::uint64_t used_bytes = pool_memory_bytes + index_bytes + sort_bytes + private_bytes;
  const std::uint64_t total_bytes =
      std::max(add_memory_reserve(used_bytes), used_bytes + get_memory_reserve(config, limits));
  const std::uint64_t available_bytes =
      limits.get_available_bytes() + (config.pool_backing == PageBacking::kHugetlb
                                          ? std::min(pool_bytes, limits.hugetlb_free_bytes)
                                          : 0);
  return {"total_memory", fail_unless(total_bytes <= available_bytes),
          fmt::format(
              "{}: the pool {}, indexes {}, sorting {}, processes {}, and a reserve; {} available",
              format_size(total_bytes), format_size(pool_memory_bytes), format_size(index_bytes),
              format_size(sort_bytes), format_size(private_bytes), format_size(available_bytes)),
          "add memory, raise the cgroup's limit, or reduce --pool-size"};
}

HostCheck check_log_size(const DiskPlan& plan) {
  return {"wal_size", warn_unless(plan.log_bytes >= plan.advised_log_bytes),
          plan.written_bytes_per_second == 0
              ? fmt::format("{}; --write-rate sizes it", format_size(plan.log_bytes))
              : fmt::format("--wal-size {} holds {} s of writes", format_size(plan.log_bytes),
                            plan.log_bytes / plan.written_bytes_per_second),
          fmt::format("use --wal-size {}GiB, so that writes outlast a stalled checkpoint",
                      divide_rounding_up(plan.advised_log_bytes, kGiB))};
}

bool fits_spare_space(const DiskPlan& plan, std::uint64_t allowed_cell_count) {
  return allowed_cell_count + kMinSpareSegmentCount > plan.spare_cell_count;
}

// The smallest otherwise empty file system that holds `required_bytes` and allows the planned
// spare space.
std::uint64_t find_min_file_system_bytes(const InstanceConfig& config, const DiskPlan& plan,
                                         std::uint64_t required_bytes) {
  std::uint64_t low_bytes = required_bytes;
  std::uint64_t high_bytes = std::numeric_limits<std::uint64_t>::max();
  while (low_bytes < high_bytes) {
    const std::uint64_t total_bytes = std::midpoint(low_bytes, high_bytes);
    const DiskSpace space{.free_bytes = total_bytes - required_bytes, .total_bytes = total_bytes};
    if (fits_spare_space(plan, choose_spare_limit(config, plan.data_bytes, space))) {
      high_bytes = total_bytes;
    } else {
      low_bytes = total_bytes + 1;
    }
  }
  return low_bytes;
}

HostCheck check_disk_space(InstanceConfig config, DiskSpace space, const DiskPlan& plan) {
  const std::uint64_t free_bytes = space.free_bytes;
  constexpr std::uint32_t kPagesPerVolume = 1 << 17;  // Only the files' headers depend on it.
  const std::uint64_t volume_bytes =
      plan.data_bytes + plan.page_count * get_checksum_file_size(kPagesPerVolume) / kPagesPerVolume;
  const std::uint64_t required_bytes = volume_bytes + plan.log_bytes;
  const std::uint64_t spare_bytes = plan.spare_cell_count == 0
                                        ? 0
                                        : plan.spare_cell_count * kSpareSegmentBytes +
                                              choose_index_size(config, plan.spare_cell_count);
  space.free_bytes -= std::min(free_bytes, required_bytes);
  config.spare_segment_capacity = plan.spare_cell_count;
  const std::uint64_t cell_count = choose_spare_limit(config, plan.data_bytes, space);
  return {"disk_space",
          required_bytes > free_bytes ? CheckOutcome::kFailed
                                      : warn_unless(fits_spare_space(plan, cell_count)),
          fmt::format(
              "{}: volumes {}, the log {}, spare space {}, and what that leaves free; {} available",
              format_size(find_min_file_system_bytes(config, plan, required_bytes)),
              format_size(volume_bytes), format_size(plan.log_bytes), format_size(spare_bytes),
              format_size(free_bytes)),
          fmt::format("use a larger disk; this one allows {} of spare space",
                      format_size(cell_count * kSpareSegmentBytes))};
}

// Each page is written to the log and to a run. A cycle of the sweep rewrites all data, and merges
// twice the spare size. Skewed writes need less.
HostCheck describe_disk_traffic(const DiskPlan& plan) {
  const auto rate = static_cast<double>(plan.written_bytes_per_second);
  const double sweep_ratio = static_cast<double>(plan.data_bytes) /
                             static_cast<double>(2 * plan.spare_cell_count * kSpareSegmentBytes);
  constexpr double kSecondsPerDay = 86400;
  return {"disk_traffic", CheckOutcome::kOk,
          fmt::format(
              "with sorted runs, at most {:.0f} MB/s written ({:.1f} TB a day), and {:.0f} MB/s "
              "read besides the misses; the disk's bandwidth is not measured",
              rate * (2 + sweep_ratio) / 1e6, rate * (2 + sweep_ratio) * kSecondsPerDay / 1e12,
              rate * (1 + sweep_ratio) / 1e6)};
}

}  // namespace

std::vector<HostCheck> check_host_capacity(const ServerOptions& options,
                                           const InstanceConfig& config, const MemoryLimits& limits,
                                           const PlannedLoad& load) {
  const DiskPlan plan = plan_disk(options, load);
  std::vector checks{check_total_memory(config, limits, get_configured_pool_bytes(options),
                                        load.process_count, plan),
                     check_log_size(plan)};
  // check_host_disk() reports a missing directory.
  if (const auto directory = File::open_path(options.instance.paths.data_directory, O_RDONLY)) {
    checks.push_back(
        check_disk_space(config, directory->get_disk_space().value_or(DiskSpace{}), plan));
  }
  if (plan.written_bytes_per_second != 0 && plan.spare_cell_count != 0) {
    checks.push_back(describe_disk_traffic(plan));
  }
  return checks;
}

}  // namespace pagepool
