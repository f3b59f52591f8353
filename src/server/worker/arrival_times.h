#pragma once

#include <cstdint>
#include <vector>

#include "platform/clock.h"

namespace pagepool {

// Remembers when the buffered input of a connection was received.
class ArrivalTimes {
 public:
  void add_input(std::uint64_t size_bytes, TimePoint now) {
    received_bytes_ += size_bytes;
    if (arrivals_.size() < kMaxArrivalCount) arrivals_.push_back({.time = now});
    arrivals_.back().end_bytes = received_bytes_;
  }

  // Forgets all input but the last `buffered_bytes`.
  void retain_input(std::uint64_t buffered_bytes) {
    std::erase_if(arrivals_, [&](const Arrival& arrival) {
      return arrival.end_bytes + buffered_bytes <= received_bytes_;
    });
  }

  [[nodiscard]] bool is_empty() const { return arrivals_.empty(); }
  [[nodiscard]] TimePoint get_oldest_time() const { return arrivals_.front().time; }

 private:
  // Further input counts as part of the last arrival.
  static constexpr std::size_t kMaxArrivalCount = 64;

  struct Arrival {
    TimePoint time;
    std::uint64_t end_bytes = 0;
  };

  std::uint64_t received_bytes_ = 0;
  std::vector<Arrival> arrivals_;
};

}  // namespace pagepool
