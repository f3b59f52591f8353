#pragma once

#include <bitset>
#include <cstddef>

#include "base/units.h"
#include "layout/commit_state.h"

namespace pagepool {

// Tracks how long durable batches wait for the copy of the host witness alone.
class WitnessDelay {
 public:
  // Call it once for each sync of the copy that a batch has needed.
  void record_delay(Duration delay) {
    average_delay_ += (delay - average_delay_) / 8;
    long_delays_ <<= 1;
    long_delays_[0] = delay >= kMaxWitnessDelay;
    if (long_delays_.count() >= kSampleCount * 3 / 4) is_slow_ = true;
    if (long_delays_.count() <= kSampleCount / 4) is_slow_ = false;
  }

  [[nodiscard]] Duration get_average_delay() const { return average_delay_; }
  [[nodiscard]] bool is_slow() const { return is_slow_; }

 private:
  static constexpr std::size_t kSampleCount = 16;

  Duration average_delay_{};
  std::bitset<kSampleCount> long_delays_;
  bool is_slow_ = false;
};

}  // namespace pagepool
