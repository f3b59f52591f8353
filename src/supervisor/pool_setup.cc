#include "supervisor/pool_setup.h"

#include <algorithm>
#include <bit>

#include "base/log.h"
#include "checkpoint/spare_sizing.h"
#include "platform/clock.h"
#include "platform/commit_limit.h"
#include "sizing/memory_budget.h"
#include "storage/catalog.h"

namespace pagepool {
namespace {

constexpr Duration kMemoryPollInterval = std::chrono::milliseconds(250);

std::uint64_t clamp_pool_bytes(const ServerOptions& options, std::uint64_t size_bytes) {
  return round_down(std::clamp(size_bytes, options.min_pool_bytes, options.max_pool_bytes),
                    kExtentSizeBytes);
}

bool has_transparent_huge_pages() {
  constexpr PageBacking kBacking = PageBacking::kTransparentHugePages;
  const Result<SharedSegment> probe = SharedSegment::create(kHugePageSizeBytes, kBacking);
  return probe && populate_memory(probe->get_range(), kBacking).value_or(1) == 0;
}

Status choose_backing(HugePagePolicy policy, const MemoryLimits& limits, std::uint64_t pool_bytes,
                      InstanceConfig& config) {
  config.pool_backing = config.metadata_backing = PageBacking::kSmallPages;
  config.requires_huge_pages = policy == HugePagePolicy::kRequire;
  if (policy == HugePagePolicy::kOff) return {};
  if (has_transparent_huge_pages()) {
    config.pool_backing = config.metadata_backing = PageBacking::kTransparentHugePages;
  }
  // A shrink returns only surplus hugetlb pages to the kernel, so preallocated ones come last.
  const bool prefers_hugetlb = policy == HugePagePolicy::kHugetlb ||
                               limits.hugetlb_available_bytes > limits.hugetlb_free_bytes ||
                               config.pool_backing == PageBacking::kSmallPages;
  if (prefers_hugetlb && limits.hugetlb_available_bytes >= pool_bytes &&
      SharedSegment::create(kHugePageSizeBytes, PageBacking::kHugetlb)) {
    config.pool_backing = PageBacking::kHugetlb;
  }
  if (policy == HugePagePolicy::kHugetlb && config.pool_backing != PageBacking::kHugetlb) {
    return make_error(
        ErrorCode::kResourceExhausted,
        "--huge-pages hugetlb: the pool needs {}, and {} of hugetlb pages are available; {}",
        format_size(pool_bytes), format_size(limits.hugetlb_available_bytes),
        limits.hugetlb_available_bytes < pool_bytes
            ? "raise vm.nr_hugepages or vm.nr_overcommit_hugepages"
            : "set vm.hugetlb_shm_group to a group of the server's user");
  }
  if (policy == HugePagePolicy::kRequire && config.pool_backing == PageBacking::kSmallPages) {
    return make_error(ErrorCode::kResourceExhausted,
                      "--huge-pages require: neither hugetlb nor transparent huge pages are "
                      "available for {}; set vm.nr_overcommit_hugepages and vm.hugetlb_shm_group",
                      format_size(pool_bytes));
  }
  return {};
}

// The whole size of each segment then counts against the commit limit: the unused part of the last
// chunk, and the descriptors of the largest pool.
void adapt_to_commit_limit(const CommitLimit& limit, InstanceConfig& config) {
  constexpr std::uint64_t kMinChunksPerHost = 64;
  config.has_strict_overcommit = true;
  config.max_chunk_size_bytes =
      std::clamp(std::bit_floor(limit.total_memory_bytes / kMinChunksPerHost), kExtentSizeBytes,
                 kMaxChunkSizeBytes);
  config.max_extent_count =
      std::clamp<std::uint64_t>(limit.total_memory_bytes / kExtentSizeBytes,
                                config.min_extent_count, config.max_extent_count);
}

// Returns the limits as they would be if `chunks` were freed.
Result<MemoryLimits> read_limits_with_chunks(const ExistingChunks& chunks) {
  PAGEPOOL_ASSIGN(MemoryLimits limits, read_memory_limits());
  limits.host_available_bytes += chunks.resident_bytes;
  if (limits.cgroup_available_bytes) *limits.cgroup_available_bytes += chunks.resident_bytes;
  if (chunks.backing == PageBacking::kHugetlb)
    limits.hugetlb_available_bytes += chunks.resident_bytes;
  return limits;
}

// Recovery reports an unreadable catalog.
std::uint64_t sum_volume_bytes(const InstanceOptions& options, const InstanceConfig& config) {
  std::uint64_t stored_bytes = 0;
  if (const auto catalog = Catalog::open_read_only(options.paths, config.instance_id)) {
    for (const CatalogEntry& entry : catalog->list_volumes())
      stored_bytes += std::uint64_t{entry.page_count} * config.page_size_bytes;
  }
  std::uint64_t initial_bytes = 0;
  for (const InitialVolume& volume : options.volumes) initial_bytes += volume.size_bytes;
  return std::max(stored_bytes, initial_bytes);
}

// Also counts what the server's processes allocate once they run.
Status check_total_start_memory(const ServerOptions& options, const InstanceConfig& config,
                                const MemoryLimits& limits, std::uint64_t pool_bytes,
                                std::uint32_t process_count,
                                std::optional<std::uint64_t>& volume_bytes) {
  const auto check_with_spare_size = [&](std::uint64_t default_bytes) {
    const std::uint64_t segment_count =
        config.spare_bytes.value_or(default_bytes) / config.spare_segment_bytes;
    return check_pool_memory(
        config, limits, pool_bytes / kExtentSizeBytes, process_count,
        {.auxiliary_bytes = estimate_private_memory(process_count) +
                            estimate_sort_memory(config, segment_count, pool_bytes)});
  };
  // The catalog can be large, so it is read only if the answer depends on it.
  if (check_with_spare_size(kMaxSpareBytes)) return {};
  if (!volume_bytes) volume_bytes = sum_volume_bytes(options.instance, config);
  return check_with_spare_size(choose_default_spare_bytes(*volume_bytes));
}

}  // namespace

std::uint64_t get_configured_pool_bytes(const ServerOptions& options) {
  return clamp_pool_bytes(options, options.pool_bytes.value_or(kDefaultPoolSizeBytes));
}

Status configure_memory(const ServerOptions& options, const MemoryLimits& limits,
                        std::uint64_t pool_bytes, InstanceConfig& config) {
  config.min_extent_count = options.min_pool_bytes / kExtentSizeBytes;
  config.max_extent_count = options.max_pool_bytes / kExtentSizeBytes;
  config.access_group_id = options.socket_group_id;
  if (const std::optional<CommitLimit> limit = read_commit_limit())
    adapt_to_commit_limit(*limit, config);
  return choose_backing(options.huge_pages, limits, pool_bytes, config);
}

Result<PoolRecord> plan_pool(const ServerOptions& options, const PoolRecord& previous,
                             InstanceConfig& config, const ExistingChunks& chunks) {
  const std::uint64_t configured_bytes = get_configured_pool_bytes(options);
  const bool is_new_size =
      previous.generation == 0 ||
      (options.pool_bytes && configured_bytes != previous.configured_pool_bytes);
  PoolRecord record = previous;
  if (is_new_size) record.pool_bytes = record.configured_pool_bytes = configured_bytes;
  const std::uint64_t requested_bytes =
      is_new_size ? configured_bytes : clamp_pool_bytes(options, record.get_requested_bytes());
  const bool grows_back = options.config.memory_reserve_bytes != 0;
  record.pool_bytes = grows_back ? clamp_pool_bytes(options, record.pool_bytes) : requested_bytes;

  PAGEPOOL_ASSIGN(MemoryLimits limits, read_limits_with_chunks(chunks));
  if (limits.is_cgroup_hidden) {
    log_warning(
        "no mounted cgroup file system contains this process, so a grow cannot check the "
        "cgroup's memory limit; mount one, or set --max-pool-size below that limit");
  }
  // With no other backing to choose, a committed size that does not fit is reduced below.
  const bool may_reduce = options.huge_pages == HugePagePolicy::kHugetlb && !is_new_size;
  PAGEPOOL_TRY(configure_memory(options, limits, may_reduce ? 0 : record.pool_bytes, config));
  const std::uint32_t process_count = options.worker_count + count_running_services(config);
  // A restart has been checked beside the running processes. A size that has served is kept if an
  // automatic shrink can make room for them.
  const bool counts_processes = !options.instance.is_restart && (is_new_size || !grows_back);
  std::optional<std::uint64_t> volume_bytes;
  const auto check_size = [&]() -> Status {
    // A restart allocates nothing for a pool that has served until now.
    if (!options.instance.is_restart || record.pool_bytes > chunks.resident_bytes) {
      PAGEPOOL_TRY(counts_processes
                       ? check_total_start_memory(options, config, limits, record.pool_bytes,
                                                  process_count, volume_bytes)
                       : check_pool_memory(config, limits, record.pool_bytes / kExtentSizeBytes,
                                           process_count));
    }
    return check_commit_headroom(
        InstanceMemory::compute_commit_bytes(config, record.pool_bytes, chunks));
  };
  // The kernel may still be freeing the pool of an instance that was just killed.
  for (std::uint64_t earlier_bytes = 0;
       !check_size() && limits.get_available_bytes() > earlier_bytes + kExtentSizeBytes;) {
    earlier_bytes = limits.get_available_bytes();
    sleep_for(kMemoryPollInterval);
    PAGEPOOL_ASSIGN(limits, read_limits_with_chunks(chunks));
  }
  if (const Status status = check_size(); !status) {
    const std::string problem = fmt::format("cannot allocate a pool of {}: {}",
                                            format_size(record.pool_bytes), status.error().message);
    record.pool_bytes = std::min(record.pool_bytes, configured_bytes);
    while (!check_size()) {
      if (is_new_size || record.pool_bytes <= options.min_pool_bytes) {
        return make_error(ErrorCode::kResourceExhausted, "{}; reduce {}", problem,
                          is_new_size ? "--pool-size" : "--min-pool-size or --workers");
      }
      record.pool_bytes -= kExtentSizeBytes;
    }
    log_warning("{}; starting with {}", problem, format_size(record.pool_bytes));
  }
  record.requested_pool_bytes =
      grows_back && record.pool_bytes < requested_bytes ? requested_bytes : 0;
  config.initial_requested_extent_count = record.requested_pool_bytes / kExtentSizeBytes;
  return record;
}

}  // namespace pagepool
