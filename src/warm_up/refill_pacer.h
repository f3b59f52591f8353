#pragma once

#include <cstdint>

#include "platform/clock.h"

namespace pagepool {

// Counters that wrap around.
struct ClientIoCounts {
  bool operator==(const ClientIoCounts&) const = default;

  std::uint32_t read_count = 0;
  std::uint32_t write_count = 0;
};

// Keeps the rate of a refill below what saturates the disk. A limit on the depth cannot do that: a
// throttled disk serves any depth at once until its quota is used up, and then stops the clients'
// reads too. Costs are those of DiskShares. See journal/decisions/refill.md.
class RefillPacer {
 public:
  RefillPacer(TimePoint now, ClientIoCounts client_counts)
      : due_time_(now), client_counts_(client_counts), interval_start_time_(now) {}

  // Returns zero if a read may start.
  [[nodiscard]] Duration get_delay(TimePoint now, ClientIoCounts client_counts);
  void charge_cost(std::uint32_t cost);
  void record_latency(Duration latency);

 private:
  void finish_interval(double seconds, ClientIoCounts client_counts);

  double rate_ = 4000;
  double saturating_rate_ = 0;  // At the last delay.
  TimePoint due_time_;
  Duration min_latency_ = Duration::max();
  std::uint32_t delay_history_ = 0;  // Bit n: the nth last interval had a delayed read.
  ClientIoCounts client_counts_;

  TimePoint interval_start_time_;
  std::uint64_t interval_cost_ = 0;
  Duration interval_max_latency_{};
};

}  // namespace pagepool
