#pragma once

#include <array>
#include <optional>

#include "layout/disk_share_state.h"
#include "wal/disk_capacity.h"

namespace pagepool {

// Divides the rate that DiskCapacity permits among the flows of one DiskShareState. A flow that
// needs less than its share gets what it needs, and the others divide the rest by their weights.
class DiskShareController {
 public:
  DiskShareController(DiskShareState& state, DiskCapacity capacity, TimePoint now);

  // Call it about every 100 ms, and then update_shares().
  void measure_flows(TimePoint now);
  // Whether `flow` has completed a request in the last second.
  [[nodiscard]] bool is_flow_active(FlowIndex flow) const {
    return sample_time_ - flows_[flow].active_time < std::chrono::seconds(1);
  }
  void update_shares(std::optional<Duration> delay, bool has_several_flows);

 private:
  struct Flow {
    std::uint64_t completed_cost = 0;
    double rate = 0;  // Its recent cost per second.
    TimePoint active_time = TimePoint() - std::chrono::hours(1);
    bool has_backlog = false;
  };

  [[nodiscard]] double compute_rate_per_weight(double total_rate) const;

  DiskShareState& state_;
  DiskCapacity capacity_;
  std::array<Flow, kFlowCount> flows_{};
  TimePoint sample_time_;
  DiskSample sample_;
};

}  // namespace pagepool
