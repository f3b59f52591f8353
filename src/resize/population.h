#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "layout/shared_state.h"
#include "pacing/delay_budget.h"
#include "platform/background_task.h"

namespace pagepool {

[[nodiscard]] inline std::span<std::byte> get_descriptor_memory(const SharedState& shared,
                                                                ExtentRange extents) {
  const InstanceConfig& config = shared.get_config();
  return shared.get_descriptor_memory(config.get_frame_count(extents.first),
                                      config.get_frame_count(extents.end));
}

// Returns the allocation limit in extents. The next population starts there.
[[nodiscard]] inline std::uint32_t count_allocatable_extents(const SharedState& shared) {
  return shared.header->allocator.allocation_limit.load() / shared.get_config().get_frame_count(1);
}

// Allocates the memory of a range of extents, frames and descriptors, on background threads. A
// shortage that the kernel reports is an error and never a signal.
class Population {
 public:
  // The supervisor must hold the chunks of `extents`.
  Population(const SharedState& shared, ExtentRange extents, std::uint32_t thread_count,
             bool is_paced);

  // Makes the threads return after their current slice.
  void cancel();

  // Returns the result once all threads have returned.
  [[nodiscard]] std::optional<Status> poll_result();

  // Returns the number of extents of which nothing has been allocated.
  [[nodiscard]] std::uint32_t count_remaining_extents() const;
  [[nodiscard]] std::uint64_t get_small_page_bytes() const;
  [[nodiscard]] DelayBudget& get_budget();
  // Returns how many more of the first extents are complete than at the last call, and records
  // their missing huge pages.
  [[nodiscard]] std::uint32_t take_populated_extents();

 private:
  struct Work;

  std::shared_ptr<Work> work_;
  std::vector<BackgroundTask> tasks_;
  Status result_;
  std::uint32_t taken_extent_count_ = 0;
};

}  // namespace pagepool
