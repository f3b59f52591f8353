#include "sizing/memory_budget.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "layout/frame.h"
#include "storage/store_shares.h"

namespace pagepool {
namespace {

// Left for processes that start, connections that open, and errors in the kernel's estimate.
constexpr std::uint64_t kMinReserveBytes = 64 * kMiB;
constexpr std::uint64_t kReserveDivisor = 64;
constexpr std::uint64_t kUsualMemoryReserveBytes = 512 * kMiB;
constexpr std::uint64_t kMinRegrowthReserveBytes = 16 * kMiB;

// See journal/decisions/metadata-memory.md.
constexpr std::uint64_t kPrivateBytesPerProcess = 300 * kKiB;
constexpr std::uint64_t kCheckpointTransferBytes = 24 * kMiB;
constexpr std::uint64_t kMinJournalMemoryBytes = 26 * kMiB;  // With the reads of write-back.

std::string describe_excluded_nodes(const MemoryLimits& limits) {
  if (limits.excluded_numa_nodes.empty()) return "";
  return fmt::format(" (cpuset.mems or the memory policy excludes NUMA node {})",
                     fmt::join(limits.excluded_numa_nodes, ","));
}

}  // namespace

std::uint64_t estimate_page_tables(PageBacking backing, std::uint64_t size_bytes,
                                   std::uint32_t process_count) {
  constexpr std::uint64_t kEntryBytes = 8;
  const std::uint64_t bytes_per_entry =
      backing == PageBacking::kSmallPages ? 4 * kKiB : kHugePageSizeBytes;
  const std::uint64_t copy_count = backing == PageBacking::kHugetlb ? 1 : process_count;
  return size_bytes / bytes_per_entry * kEntryBytes * copy_count;
}

std::uint64_t add_memory_reserve(std::uint64_t size_bytes) {
  return size_bytes + kMinReserveBytes + size_bytes / kReserveDivisor;
}

std::uint64_t get_memory_reserve(const InstanceConfig& config, const MemoryLimits& limits) {
  if (config.memory_reserve_bytes || limits.scopes.empty())
    return config.memory_reserve_bytes.value_or(0);
  // From 32 GiB on, this is what check-host adds to the memory of a pool.
  const std::uint64_t total_bytes =
      std::ranges::min(limits.scopes, {}, &MemoryScope::total_bytes).total_bytes;
  return std::clamp(kUsualMemoryReserveBytes, total_bytes / kReserveDivisor, total_bytes / 16);
}

// With S segments, 2S/R runs of R segments are live, and a batch of R/2 segments reads from each.
// As in any two-pass sort, memory grows with the square root: this R gives reads of a quarter
// segment.
std::uint32_t choose_run_size(const InstanceConfig& config, std::uint64_t segment_count,
                              std::uint64_t pool_bytes, std::uint64_t available_memory_bytes) {
  const auto ideal_count = static_cast<std::uint64_t>(2 * std::sqrt(segment_count));
  const std::uint64_t memory_count =
      std::min(pool_bytes / 8, available_memory_bytes / 4) / config.spare_segment_bytes;
  return std::max<std::uint64_t>(std::min({ideal_count, segment_count / 4, memory_count}), 1);
}

std::uint64_t estimate_sort_memory(const InstanceConfig& config, std::uint64_t segment_count,
                                   std::uint64_t pool_bytes) {
  if (config.has_feature(TestFeature::kSegments)) {
    const StoreSettings settings{config.geometry, config.log_block_count, config.has_log_directory};
    // Write-back holds two segments, and the journal its smallest limit.
    return compute_store_buffer_bytes(settings, pool_bytes) +
           2 * config.geometry.get_segment_size_bytes() + kMinJournalMemoryBytes -
           kCheckpointTransferBytes;
  }
  return choose_run_size(config, segment_count, pool_bytes) * config.spare_segment_bytes * 3 / 2;
}

std::uint64_t estimate_private_memory(std::uint32_t process_count) {
  return process_count * kPrivateBytesPerProcess + kCheckpointTransferBytes;
}

std::uint64_t estimate_pool_memory(const InstanceConfig& config, std::uint32_t extent_count,
                                   std::uint32_t process_count) {
  const std::uint64_t frame_bytes = extent_count * config.extent_size_bytes;
  // The addend is a frame's element of the probation ring.
  const std::uint64_t descriptor_bytes =
      config.get_frame_count(extent_count) * (sizeof(FrameDescriptor) + sizeof(FrameIndex));
  return frame_bytes + estimate_page_tables(config.pool_backing, frame_bytes, process_count) +
         descriptor_bytes +
         estimate_page_tables(config.metadata_backing, descriptor_bytes, process_count);
}

std::uint64_t get_available_pool_memory(const InstanceConfig& config, const MemoryLimits& limits) {
  if (config.pool_backing != PageBacking::kHugetlb) return limits.get_available_bytes();
  return std::min(limits.hugetlb_available_bytes,
                  limits.hugetlb_free_bytes + limits.get_available_bytes());
}

Status check_pool_memory(const InstanceConfig& config, const MemoryLimits& limits,
                         std::uint32_t extent_count, std::uint32_t process_count,
                         const AdmissionTerms& terms) {
  std::uint64_t required_bytes = estimate_pool_memory(config, extent_count, process_count);
  if (config.pool_backing == PageBacking::kHugetlb) {
    const std::uint64_t frame_bytes = extent_count * config.extent_size_bytes;
    if (frame_bytes > limits.hugetlb_available_bytes) {
      return make_error(ErrorCode::kResourceExhausted,
                        "{} of hugetlb pages are required, but {} are available{}; raise "
                        "vm.nr_overcommit_hugepages or the cgroup's hugetlb limit, or request a "
                        "smaller size",
                        format_size(frame_bytes), format_size(limits.hugetlb_available_bytes),
                        describe_excluded_nodes(limits));
    }
    required_bytes -= std::min(frame_bytes, limits.hugetlb_free_bytes);
  }
  const std::uint64_t reserve_bytes = std::max(
      terms.reserve_bytes, terms.is_regrowth ? kMinRegrowthReserveBytes
                                             : add_memory_reserve(required_bytes) - required_bytes);
  required_bytes += terms.auxiliary_bytes + reserve_bytes;
  if (required_bytes <= limits.get_available_bytes()) return {};
  const bool is_cgroup_limit = limits.get_available_bytes() < limits.host_available_bytes;
  return make_error(ErrorCode::kResourceExhausted,
                    "{} of memory are required, including a reserve of {} and page tables for {} "
                    "processes, but the {} has {} available{}; {}{} or request a smaller size",
                    format_size(required_bytes), format_size(reserve_bytes), process_count,
                    is_cgroup_limit ? "cgroup" : "host", format_size(limits.get_available_bytes()),
                    is_cgroup_limit ? "" : describe_excluded_nodes(limits),
                    config.pool_backing == PageBacking::kSmallPages ? "enable huge pages, " : "",
                    is_cgroup_limit ? "raise the cgroup's limit" : "free memory");
}

}  // namespace pagepool
