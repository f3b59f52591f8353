#pragma once

#include "checkpoint/round_plan.h"

namespace pagepool {

struct RoundMode {
  bool is_spilling = false;
  std::uint64_t max_page_count = UINT64_MAX;
};

// Decides whether a round writes scattered pages in place, which moves the fewest bytes, or to a
// sorted run, which takes the fewest operations. See journal/decisions/checkpoint-costs.md.
class SpillPolicy {
 public:
  explicit SpillPolicy(const CheckpointContext& context);

  // The log grew by `block_count` in `interval`. `is_behind` says that rounds do not keep up.
  void record_load(std::uint64_t block_count, Duration interval, bool is_behind);
  // Call it before choose_mode(), and let the spare file prepare in between if may_spill().
  void record_plan(const RoundPlan& plan);
  // The spare file may be the cause of a failure, so rounds go in place until one succeeds.
  void record_outcome(bool has_succeeded) { has_failed_ = !has_succeeded; }

  [[nodiscard]] RoundMode choose_mode(const RoundPlan& plan, bool delays_writers, TimePoint now);

  // Returns whether the round of `plan`, for which choose_mode() chose a run, should write one.
  [[nodiscard]] bool confirm_spill(const RoundPlan& plan);
  // Whether the newest round went in place only because the sweep was too far behind.
  [[nodiscard]] bool awaits_sweep() const { return awaits_sweep_; }

  // Whether the options and the last outcome allow runs, whatever they cost.
  [[nodiscard]] bool allows_runs() const;
  // Whether rounds need spare space to be ready.
  [[nodiscard]] bool may_spill() const;
  // Whether more runs are expected. Otherwise the sweep gains nothing by waiting.
  [[nodiscard]] bool expects_runs() const { return may_spill() && is_spilling_cheaper_; }

 private:
  void update_utilization();
  // Returns the time per page of spilling, over that of writing in place.
  [[nodiscard]] double estimate_cost_ratio(const RoundPlan& plan) const;

  const CheckpointContext context_;
  const InstanceConfig& config_;
  double blocks_per_second_;
  double scattered_pages_per_block_;
  TimePoint probe_end_time_ = TimePoint::min();
  bool is_behind_ = false;
  bool is_busy_ = false;
  bool is_spilling_cheaper_ = true;
  bool has_failed_ = false;
  bool awaits_sweep_ = false;
};

}  // namespace pagepool
