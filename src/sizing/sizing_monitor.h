#pragma once

#include <cstdint>
#include <span>

#include "layout/shared_state.h"
#include "sizing/miss_ratio_curve.h"

namespace pagepool {

// Publishes `curve` together with the current memory limits.
void publish_sizing_signals(const SharedState& shared, std::span<const MissRatioPoint> curve);

// Feeds the sampled accesses to the miss ratio curve and refreshes ResizeState::sizing_signals.
// It consumes samples at a bounded rate, and suspends sampling while it is behind, so the cost to
// readers and to the coordinator does not grow with the throughput.
class SizingMonitor {
 public:
  explicit SizingMonitor(const SharedState& shared);

  // Does about a millisecond of work at most, and only if it is due.
  void run_step();

 private:
  [[nodiscard]] std::uint64_t count_reads() const;
  void consume_samples();

  const SharedState& shared_;
  AccessSampling& sampling_;
  MissRatioCurve curve_;
  std::uint64_t next_sample_position_;
  std::uint64_t last_read_count_;
  double backlog_read_count_ = 0;  // Reads in the period of the samples that are not consumed yet.
  TimePoint next_sample_time_;
  TimePoint next_publish_time_;
};

}  // namespace pagepool
