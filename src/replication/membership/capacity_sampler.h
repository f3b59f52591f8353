#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "layout/shared_state.h"
#include "platform/background_task.h"
#include "platform/file.h"

namespace pagepool {

// Measures StandbySpace::capacity_bytes. No call blocks. It must live until the process ends.
class CapacitySampler {
 public:
  CapacitySampler(const SharedState& shared, std::string data_directory)
      : shared_(shared), data_directory_(std::move(data_directory)) {}

  void run_step(TimePoint now);
  // Returns nothing before the first sample, or if the file system reports no size.
  [[nodiscard]] std::optional<std::uint64_t> get_capacity_bytes() const { return capacity_bytes_; }

 private:
  const SharedState& shared_;
  std::string data_directory_;
  BackgroundTask task_;
  DiskSpace space_;                     // The task uses it while it is pending.
  std::uint64_t operation_number_ = 0;  // Of the last volume operation before the task.
  TimePoint next_sample_time_;
  std::optional<std::uint64_t> capacity_bytes_;
};

}  // namespace pagepool
