#include "simulation/simulated_memory.h"

#include <sys/mman.h>

#include <cerrno>

#include "platform/aligned_buffer.h"
#include "platform/atomic.h"
#include "platform/commit_limit.h"
#include "platform/cpu_load.h"
#include "platform/memory_file.h"
#include "platform/memory_limits.h"
#include "platform/shared_memory.h"
#include "platform/wait.h"
#include "simulation/scheduler.h"

namespace pagepool {

using simulation::get_pool_memory;
using simulation::get_scheduler;

namespace {

std::optional<std::uint64_t> find_pool_offset(const void* address) {
  const std::span<std::byte> pool = get_pool_memory().range;
  const std::uint64_t offset_bytes =
      reinterpret_cast<std::uintptr_t>(address) - reinterpret_cast<std::uintptr_t>(pool.data());
  return offset_bytes < pool.size() ? std::optional(offset_bytes) : std::nullopt;
}

void check_access(const void* address) {
  const std::optional<std::uint64_t> offset_bytes = find_pool_offset(address);
  if (!offset_bytes) return;
  const simulation::Process& process = get_scheduler().get_current_process();
  SIMULATION_REQUIRE(*offset_bytes < process.accessible_pool_bytes,
                     "pid {} accessed pool offset {}, beyond its mapping", process.pid,
                     *offset_bytes);
  SIMULATION_REQUIRE(get_pool_memory().populated_blocks[*offset_bytes / kBlockSizeBytes],
                     "pid {} accessed pool offset {}, which is released", process.pid,
                     *offset_bytes);
}

void set_populated(std::span<std::byte> range, bool is_populated) {
  get_scheduler().run_system_call([&] {
    sleep_for(
        get_scheduler().draw_duration(std::chrono::microseconds(1), std::chrono::milliseconds(5)));
    if (!is_populated) std::fill(range.begin(), range.end(), std::byte{0});
    if (const std::optional<std::uint64_t> offset_bytes = find_pool_offset(range.data())) {
      for (std::size_t index = 0; index < range.size() / kBlockSizeBytes; ++index) {
        get_pool_memory().populated_blocks.at(*offset_bytes / kBlockSizeBytes + index) =
            is_populated;
      }
    }
  });
}

}  // namespace

simulation::PoolMemory& simulation::get_pool_memory() {
  static PoolMemory memory;
  return memory;
}

std::span<std::byte> simulation::allocate_segment(std::size_t size_bytes) {
  void* address =
      ::mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  SIMULATION_REQUIRE(address != MAP_FAILED, "cannot map {} bytes", size_bytes);
  return {static_cast<std::byte*>(address), size_bytes};
}

// Copies in two halves, so that a missing validation shows as a torn page.
void copy_shared_bytes(void* destination, const void* source, std::size_t size_bytes) {
  for (const auto& [first_index, end_index] :
       {std::pair{std::size_t{0}, size_bytes / 2}, std::pair{size_bytes / 2, size_bytes}}) {
    get_scheduler().reach_preemption_point(__builtin_return_address(0));
    check_access(destination);
    check_access(source);
    std::memcpy(static_cast<std::byte*>(destination) + first_index,
                static_cast<const std::byte*>(source) + first_index, end_index - first_index);
  }
}

AlignedBuffer allocate_huge_buffer(std::size_t min_size_bytes) {
  return AlignedBuffer(min_size_bytes);
}

Status request_huge_pages(std::span<std::byte> /*range*/) { return {}; }

Result<std::uint64_t> populate_memory(std::span<std::byte> range, PageBacking /*backing*/) {
  if (const std::optional<std::uint64_t> offset_bytes = find_pool_offset(range.data())) {
    if (*offset_bytes + range.size() >
        get_scheduler().get_current_process().accessible_pool_bytes) {
      return make_system_error(EINVAL, "cannot allocate inaccessible memory");
    }
    if (get_scheduler().draw_boolean(get_scheduler().fault_rates.memory_failure_probability)) {
      set_populated(range.first(round_down(range.size() / 2, kBlockSizeBytes)), true);
      return make_system_error(ENOMEM, "cannot allocate shared memory");
    }
  }
  set_populated(range, true);
  return 0;
}

Status release_memory(std::span<std::byte> range) {
  set_populated(range, false);
  return {};
}

Status drop_page_table_entries(std::span<std::byte> /*range*/) { return {}; }

Status set_memory_access(std::span<std::byte> range, bool is_accessible) {
  reach_preemption_point();
  if (const std::optional<std::uint64_t> offset_bytes = find_pool_offset(range.data())) {
    auto& accessible_bytes = get_scheduler().get_current_process().accessible_pool_bytes;
    accessible_bytes = is_accessible ? *offset_bytes + range.size()
                                     : std::min<std::uint64_t>(accessible_bytes, *offset_bytes);
  }
  return {};
}

// All processes share one address space, so a chunk is a range of it that is attached everywhere.
Result<SegmentIdentity> create_segment(std::span<std::byte> range, PageBacking /*backing*/,
                                       std::optional<std::uint32_t> /*group_id*/) {
  if (get_scheduler().draw_boolean(get_scheduler().fault_rates.memory_failure_probability)) {
    return make_system_error(ENOSPC, "cannot create a shared memory segment");
  }
  return SegmentIdentity{static_cast<int>(find_pool_offset(range.data()).value() / range.size()),
                         /*creator_pid=*/1};
}

Status attach_segments(std::span<const SegmentIdentity> segments, std::span<std::byte> range) {
  reach_preemption_point();
  int chunk_index =
      static_cast<int>(find_pool_offset(range.data()).value() / (range.size() / segments.size()));
  for (const SegmentIdentity segment : segments) {
    SIMULATION_REQUIRE(segment.creator_pid != 0 && segment.id == chunk_index,
                       "chunk {} was attached before its creation", chunk_index);
    ++chunk_index;
  }
  return {};
}

Status unmap_memory(std::span<std::byte> /*range*/) { return {}; }

Status lock_segment(SegmentIdentity /*segment*/) { return {}; }

// Nothing is swapped or allocated outside a resize, so the coordinator attaches no single chunk.
std::vector<SegmentUsage> list_segment_usage() { return {}; }

SegmentUsage sum_segment_usage() { return {}; }

Result<SharedSegment> SharedSegment::attach(const SegmentInfo& segment) {
  return make_system_error(EIDRM, "cannot attach segment {}", segment.identity.id);
}

AddressRange::~AddressRange() = default;

Status extend_memory_file(int /*descriptor*/, std::uint64_t /*size_bytes*/, bool /*preallocates*/) {
  return {};
}

std::optional<CommitLimit> read_commit_limit(const std::string& /*root_directory*/) {
  return std::nullopt;
}

Status check_commit_headroom(std::uint64_t /*size_bytes*/, const std::string& /*root_directory*/) {
  return {};
}

void wake_parent_process() {}

Result<MemoryLimits> read_memory_limits(const std::string& /*root_directory*/) {
  return MemoryLimits{.host_available_bytes = kTiB};
}

std::uint32_t count_usable_cpus() { return 8; }

IdleCpuMeter::IdleCpuMeter(TimePoint now, std::string root_directory)
    : root_directory_(std::move(root_directory)), sample_time_(now) {}

Duration IdleCpuMeter::take_idle_time(TimePoint now) {
  return now - std::exchange(sample_time_, now);
}

Duration get_thread_cpu_time() { return {}; }

}  // namespace pagepool
