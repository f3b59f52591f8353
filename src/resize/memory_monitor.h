#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "platform/background_task.h"
#include "registry/participant.h"

namespace pagepool {

// Keeps the pool's memory as the last resize left it. It gives up the chunks beyond the pool, frees
// memory there that is no longer pinned or was allocated again, and records and restores huge pages
// that are missing.
//
// An attached process maps the range that a shrink removed until its next call. If it calls
// mlockall(MCL_CURRENT) before that, the kernel allocates the range again, and nothing can stop it.
class MemoryMonitor {
 public:
  explicit MemoryMonitor(Participant& participant);

  // Requires that no resize is in progress, and that no thread of an earlier coordinator is left.
  void run_step();

 private:
  void inspect_segments(std::uint32_t extent_count);
  void release_unpinned_memory(std::uint32_t extent_count);
  Status release_excess_frames(std::uint32_t chunk_index, ExtentRange extents,
                               const SegmentUsage& usage);
  void record_swapped_frames(ExtentRange extents, std::uint64_t swapped_bytes);
  void restore_huge_pages(std::uint32_t extent_count);

  Participant& participant_;
  const SharedState& shared_;
  const InstanceConfig& config_;
  TimePoint next_inspection_time_;
  TimePoint next_release_time_;
  Duration release_retry_delay_{};
  SegmentUsage inspected_total_{};
  // By chunk index: a usage that a release did not change. With hugetlb, some kernels report 512
  // times the true usage, so an excess is only a reason to try once.
  std::map<std::uint32_t, SegmentUsage> irreducible_usages_;
  std::uint64_t min_control_bytes_ = 0;  // Since the last release of unused descriptors.
  bool has_swapped_frames_ = false;

  TimePoint next_restoration_time_;
  BackgroundTask restoration_;
  std::uint32_t restored_extent_ = 0;
  std::shared_ptr<std::uint64_t> small_page_bytes_ = std::make_shared<std::uint64_t>();
};

}  // namespace pagepool
