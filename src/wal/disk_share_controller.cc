#include "wal/disk_share_controller.h"

#include <algorithm>
#include <limits>
#include <vector>

#include "access/disk_shares.h"

namespace pagepool {

DiskShareController::DiskShareController(DiskShareState& state, DiskCapacity capacity,
                                         TimePoint now)
    : state_(state), capacity_(std::move(capacity)), sample_time_(now) {
  state_.unit_time.store({});
  state_.has_client_backlog.store(false);
  for (FlowIndex index = 0; index < kFlowCount; ++index)
    flows_[index].completed_cost = state_.flows[index].completed_cost.load();
}

void DiskShareController::measure_flows(TimePoint now) {
  sample_ = {.duration = now - std::exchange(sample_time_, now)};
  const bool is_pacing = capacity_.get_permitted_rate().has_value();
  for (FlowIndex index = 0; index < kFlowCount; ++index) {
    Flow& flow = flows_[index];
    const std::uint64_t total_cost = state_.flows[index].completed_cost.load();
    const auto cost =
        static_cast<double>(total_cost - std::exchange(flow.completed_cost, total_cost));
    sample_.cost += cost;
    flow.rate = (flow.rate + cost / to_seconds(sample_.duration)) / 2;
    if (cost != 0) flow.active_time = now;
    flow.has_backlog = is_pacing && state_.flows[index].due_time.load() > now;
  }
}

void DiskShareController::update_shares(std::optional<Duration> delay, bool has_several_flows) {
  sample_.delay = delay;
  sample_.has_several_flows = has_several_flows;
  const bool must_drain = capacity_.add_sample(sample_);
  const std::optional<double> total_rate = capacity_.get_permitted_rate();
  const double rate_per_weight = total_rate ? compute_rate_per_weight(*total_rate) : 0;
  bool has_client_backlog = false;
  for (FlowIndex index = 0; total_rate && index < kFlowCount; ++index) {
    const Flow& flow = flows_[index];
    const bool exceeds_share =
        flow.has_backlog || flow.rate > rate_per_weight * get_flow_weight(index);
    has_client_backlog |= exceeds_share && get_flow_weight(index) > 1;
    if (must_drain && exceeds_share) {
      // The longest delay is about twice the mean.
      Atomic<TimePoint>& due_time = state_.flows[index].due_time;
      due_time.store(std::max(due_time.load(), sample_time_) +
                     std::min(2 * delay.value_or(Duration()), DiskShares::kMaxDelay));
    }
  }
  state_.has_client_backlog.store_release(has_client_backlog);
  state_.unit_time.store_release(total_rate ? from_seconds(1 / rate_per_weight) : Duration());
}

double DiskShareController::compute_rate_per_weight(double total_rate) const {
  struct Demand {
    double rate_per_weight;
    std::uint32_t weight;
  };
  std::vector<Demand> demands;
  std::uint32_t total_weight = 0;
  for (FlowIndex index = 0; index < kFlowCount; ++index) {
    const Flow& flow = flows_[index];
    if (!flow.has_backlog && !is_flow_active(index)) continue;
    const std::uint32_t weight = get_flow_weight(index);
    demands.push_back(
        {flow.has_backlog ? std::numeric_limits<double>::infinity() : flow.rate / weight, weight});
    total_weight += weight;
  }
  std::ranges::sort(demands, {}, &Demand::rate_per_weight);
  // The last flow gets all that is left.
  for (const Demand& demand : demands) {
    if (demand.rate_per_weight * total_weight >= total_rate || demand.weight == total_weight) break;
    total_rate -= demand.rate_per_weight * demand.weight;
    total_weight -= demand.weight;
  }
  return total_rate / std::max(total_weight, 1U);
}

}  // namespace pagepool
