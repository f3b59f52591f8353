#include <sys/resource.h>

#include "access/page_fetcher.h"
#include "base/text.h"
#include "platform/text_file.h"
#include "sizing/memory_budget.h"
#include "supervisor/attached_handles.h"
#include "supervisor/host_check/host_check.h"
#include "supervisor/instance_memory.h"
#include "supervisor/pool_setup.h"
#include "supervisor/resource_limits.h"

namespace pagepool {
namespace {

// Two pages each for the submission entries and the rings, which some kernels count as locked.
constexpr std::uint64_t kLockedBytesPerRing = 16 * kKiB;
constexpr std::uint64_t kServiceRingCount = 8;

Result<std::uint64_t> read_sysctl(const std::string& name) {
  PAGEPOOL_ASSIGN(const std::string text, read_text_file("/proc/sys/" + name));
  return parse_unsigned(trim_whitespace(text));
}

std::uint64_t get_hard_limit(int resource) {
  rlimit limit{};
  ::getrlimit(resource, &limit);
  return limit.rlim_max;
}

HostCheck check_huge_pages(const Status& choice, PageBacking backing) {
  if (!choice) {
    return {"huge_pages", CheckOutcome::kFailed, choice.error().message,
            "provide the pages, or use --huge-pages auto"};
  }
  const char* message =
      backing == PageBacking::kSmallPages
          ? "unavailable; each process needs up to 2 MiB of page tables per GiB of pool"
      : backing == PageBacking::kHugetlb ? "hugetlb pages"
                                         : "transparent huge pages";
  return {"huge_pages", warn_unless(backing != PageBacking::kSmallPages), message,
          "set vm.nr_overcommit_hugepages to the pool size / 2 MiB and vm.hugetlb_shm_group to the "
          "server's group id, or use Linux 6.1 or later with transparent huge pages"};
}

HostCheck check_memory(const InstanceConfig& config, const MemoryLimits& limits,
                       std::uint32_t extent_count, std::uint32_t process_count) {
  const Status status = check_pool_memory(config, limits, extent_count, process_count);
  const std::string summary = fmt::format(
      "{} with page tables for {} processes; the host has {} available, and the cgroup {}",
      format_size(estimate_pool_memory(config, extent_count, process_count)), process_count,
      format_size(limits.host_available_bytes),
      limits.cgroup_available_bytes ? format_size(*limits.cgroup_available_bytes) : "no limit");
  return {"memory", fail_unless(status.has_value()), status ? summary : status.error().message,
          "the pool of a running server counts as used; in systemd, the cgroup's limits are "
          "MemoryMax and MemoryHigh"};
}

HostCheck check_shared_memory(const Result<InstanceMemory>& memory, const InstanceConfig& config) {
  return {"shared_memory", fail_unless(memory.has_value()),
          memory ? fmt::format("the segments can be created, with addresses for a pool of {}",
                               format_size(config.max_extent_count * kExtentSizeBytes))
                 : memory.error().message,
          "raise the limit that the message names, such as ulimit -v or kernel.shmmax, or reduce "
          "--pool-size or --max-pool-size"};
}

HostCheck check_swap(const Result<InstanceMemory>& memory) {
  const Status status = memory ? memory->check_swap_protection() : Status();
  return {"swap", warn_unless(status.has_value()),
          !status  ? status.error().message
          : memory ? "the pool cannot be swapped out"
                   : "not checked without shared memory",
          "set ulimit -Hl (LimitMEMLOCK in systemd) to unlimited"};
}

HostCheck check_descriptors(std::uint32_t worker_count, std::uint32_t process_count) {
  // An attached process costs the supervisor more descriptors than a connection does.
  constexpr std::uint64_t kDescriptorsPerHandle = AttachedHandles::kDescriptorsPerHandle;
  const std::uint32_t attached_count = process_count - worker_count;
  const bool is_met =
      raise_resource_limits(worker_count) &&
      count_possible_workers(attached_count * kDescriptorsPerHandle) >= worker_count;
  return {"descriptors", fail_unless(is_met),
          fmt::format("the hard limit is {} for {} workers and {} attached processes",
                      get_hard_limit(RLIMIT_NOFILE), worker_count, attached_count),
          fmt::format("raise ulimit -Hn (LimitNOFILE in systemd) to {} plus one per connection",
                      2 * kReservedDescriptorCount + process_count * kDescriptorsPerHandle)};
}

HostCheck check_locked_memory(std::uint32_t process_count) {
  const std::uint64_t limit_bytes = get_hard_limit(RLIMIT_MEMLOCK);
  const std::uint64_t required_bytes = (process_count + kServiceRingCount) * kLockedBytesPerRing;
  return {"locked_memory", warn_unless(limit_bytes >= required_bytes),
          fmt::format("io_uring may lock {}; the hard limit is {}", format_size(required_bytes),
                      limit_bytes == RLIM_INFINITY ? "unlimited" : format_size(limit_bytes)),
          "raise ulimit -Hl (LimitMEMLOCK in systemd) for processes outside pagepool.service; a "
          "process without a ring uses Linux AIO"};
}

HostCheck check_io_uring() {
  const auto engine = create_io_uring_engine(kMaxFetchCount);
  return {"io_uring", warn_unless(engine.has_value()),
          engine ? "available" : engine.error().message,
          "set kernel.io_uring_disabled to 0 and allow io_uring in the seccomp profile; until "
          "then the server uses Linux AIO"};
}

Result<std::uint64_t> count_available_aio_requests() {
  PAGEPOOL_ASSIGN(const std::uint64_t limit, read_sysctl("fs/aio-max-nr"));
  PAGEPOOL_ASSIGN(const std::uint64_t used_count, read_sysctl("fs/aio-nr"));
  PAGEPOOL_TRY(create_aio_engine(kMaxFetchCount));
  return limit - std::min(limit, used_count);
}

HostCheck check_aio(std::uint32_t process_count) {
  const Result<std::uint64_t> available_count = count_available_aio_requests();
  const std::uint64_t required_count = std::uint64_t{process_count} * kMaxFetchCount;
  const bool is_met = available_count.value_or(0) >= required_count;
  return {"aio", warn_unless(is_met),
          available_count
              ? fmt::format("{} requests are required without io_uring; {} are available",
                            required_count, *available_count)
              : available_count.error().message,
          fmt::format("raise fs.aio-max-nr by {}; a process with neither uses slower, blocking I/O",
                      required_count)};
}

}  // namespace

Result<std::vector<HostCheck>> check_host_resources(const ServerOptions& options,
                                                    const PlannedLoad& load) {
  const std::uint32_t process_count = load.process_count;
  InstanceConfig config = options.config;
  PAGEPOOL_ASSIGN(const MemoryLimits limits, read_memory_limits());
  const std::uint64_t pool_bytes = get_configured_pool_bytes(options);
  const std::uint32_t extent_count = pool_bytes / kExtentSizeBytes;
  // These are the steps of a start, in its order. The first raises the resource limits.
  const HostCheck descriptors = check_descriptors(options.worker_count, process_count);
  const Status backing_choice = configure_memory(options, limits, pool_bytes, config);
  const HostCheck memory_size = check_memory(config, limits, extent_count, process_count);
  // The chunks of a pool that cannot fit could use up the host's segment ids.
  const Result<InstanceMemory> memory = InstanceMemory::create(
      config, memory_size.outcome == CheckOutcome::kOk ? pool_bytes : kExtentSizeBytes);
  std::vector checks{check_huge_pages(backing_choice, config.pool_backing),
                     memory_size,
                     check_shared_memory(memory, config),
                     check_swap(memory),
                     descriptors,
                     check_locked_memory(process_count),
                     check_io_uring(),
                     check_aio(process_count)};
  if (load.data_bytes) {
    std::ranges::move(check_host_capacity(options, config, limits, load),
                      std::back_inserter(checks));
  }
  return checks;
}

}  // namespace pagepool
