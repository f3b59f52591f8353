#pragma once

#include <cstddef>
#include <deque>
#include <optional>

#include "base/units.h"

namespace pagepool {

struct DiskSample {
  Duration duration{};
  double cost = 0;  // Of the requests that ended.
  std::optional<Duration>
      delay;  // Of a request at the disk and in the DiskQueue, if there was one.
  bool has_several_flows = false;  // Otherwise pacing would help nobody.
};

// Finds the rate at which a disk saturates, and permits a little less. The permitted rate then
// rises, at first quickly, and more slowly each time that the disk saturates at the same rate.
class DiskCapacity {
 public:
  // The disk is saturated if `window_size` samples in a row exceed twice its usual delay by
  // `allowed_delay`, or by twice that while there is no limit.
  DiskCapacity(std::size_t window_size, Duration allowed_delay)
      : window_size_(window_size), allowed_delay_(allowed_delay) {}

  // Returns true if the disk has a queue that must drain.
  bool add_sample(const DiskSample& sample);

  // In cost per second. Returns nothing if there is no limit.
  [[nodiscard]] std::optional<double> get_permitted_rate() const;

 private:
  [[nodiscard]] double compute_window_rate() const;

  std::size_t window_size_;
  Duration allowed_delay_;
  std::deque<DiskSample> window_;
  Duration base_delay_{};  // Only a limit can show that a delay is no queue.
  double recent_peak_rate_ = 0;
  std::size_t delayed_count_ = 0;  // Of the last samples, in a row.
  Duration delayed_time_{};        // The same, but a decision does not reset it.
  Duration remaining_noise_time_{};
  // The rest is valid while `capacity_` is not 0.
  double capacity_ = 0;
  Duration elapsed_time_{};     // Since `capacity_` was measured.
  Duration recovery_time_{};    // After which the permitted rate reaches it.
  Duration saturated_delay_{};  // When the disk was last found saturated.
  bool has_drained_ = false;
};

}  // namespace pagepool
