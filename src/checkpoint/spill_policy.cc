#include "checkpoint/spill_policy.h"

#include <algorithm>

#include "checkpoint/sweep_quota.h"

namespace pagepool {
namespace {

// `auto` borrows spare space once writes in place would take the first share of the device's time,
// until they would take less than the second.
constexpr double kBusyUtilization = 1.0 / 4;
constexpr double kQuietUtilization = 1.0 / 16;
// A device that takes a burst faster than this still delays reads when the writes go on.
constexpr double kMinOperationSeconds = 100e-6;
constexpr double kLoadAveragingSeconds = 1;
// Spilling wears the disk more, so while rounds keep up it must save a good part of the time.
constexpr double kMaxUnhurriedCostRatio = 2.0 / 3;
// Spilling rounds show nothing of the time of small writes. While they limit the writers, short
// rounds in place measure it, for longer than a rate limiter allows a burst.
constexpr Duration kProbeDuration = std::chrono::milliseconds(500);
constexpr std::uint64_t kProbePageCount = 2048;
constexpr Duration kMinProbeInterval = std::chrono::seconds(30);

}  // namespace

SpillPolicy::SpillPolicy(const CheckpointContext& context)
    : context_(context),
      config_(context.shared.get_config()),
      blocks_per_second_(static_cast<double>(context.shared.header->log.block_rate.load())),
      scattered_pages_per_block_(1.0 / config_.get_blocks_per_page()) {
  update_utilization();
}

void SpillPolicy::record_load(std::uint64_t block_count, Duration interval, bool is_behind) {
  const double seconds = to_seconds(interval);
  blocks_per_second_ += (static_cast<double>(block_count) - blocks_per_second_ * seconds) /
                        std::max(seconds, kLoadAveragingSeconds);
  // The backlog that a start finds says nothing about the load.
  is_behind_ = is_behind && (is_behind_ || block_count != 0);
  update_utilization();
}

void SpillPolicy::record_plan(const RoundPlan& plan) {
  if (plan.count_pages() == 0) return;
  scattered_pages_per_block_ = static_cast<double>(plan.scattered_pages.size()) /
                               static_cast<double>(plan.end_lsn - plan.first_lsn);
  update_utilization();
}

// Writers that wait for checkpoints would use all of the device's time.
void SpillPolicy::update_utilization() {
  const double operation_seconds =
      std::max(context_.costs.get_operation_seconds(), kMinOperationSeconds);
  const double utilization =
      scattered_pages_per_block_ * std::max(blocks_per_second_ * operation_seconds,
                                            is_behind_ ? config_.get_blocks_per_page() : 0.0);
  is_busy_ = utilization >= (is_busy_ ? kQuietUtilization : kBusyUtilization);
}

bool SpillPolicy::allows_runs() const {
  return !has_failed_ && config_.spare_bytes != 0 &&
         config_.checkpoint_mode != CheckpointMode::kInPlace;
}

bool SpillPolicy::may_spill() const {
  return allows_runs() && (config_.checkpoint_mode == CheckpointMode::kSequential || is_busy_);
}

RoundMode SpillPolicy::choose_mode(const RoundPlan& plan, bool delays_writers, TimePoint now) {
  awaits_sweep_ = false;
  if (!may_spill() || !context_.spare.has_space()) return {};
  if (config_.checkpoint_mode == CheckpointMode::kAuto) {
    if (!plan.scattered_pages.empty()) {
      is_spilling_cheaper_ = estimate_cost_ratio(plan) < (is_behind_ ? 1 : kMaxUnhurriedCostRatio);
    }
    if (!is_spilling_cheaper_) return {};
    if (delays_writers && !context_.costs.has_measured_limits() &&
        now >= probe_end_time_ + kMinProbeInterval) {
      probe_end_time_ = now + kProbeDuration;
    }
    if (now < probe_end_time_) return {.max_page_count = kProbePageCount};
  }
  return {true, std::uint64_t{context_.spare.get_run_size()} * config_.get_segment_page_count()};
}

// The quota spreads the sweep over the rounds that still fit, but a lower limit removes those at
// once. The log space of one round would then have to last for up to a whole cycle.
bool SpillPolicy::confirm_spill(const RoundPlan& plan) {
  const RunSize size = plan.compute_run_size(config_, /*is_spilling=*/true);
  if (size.index_bytes > context_.spare.get_index_capacity_bytes()) return false;
  const auto count_awaited_images = [this](RunSize run_size) {
    return std::max(compute_sweep_quota(context_, run_size).required_count,
                    static_cast<double>(count_blocking_images(context_, run_size)));
  };
  const double image_count = count_awaited_images(size);
  // A sweep that keeps pace merges one run per round, in whole batches.
  const std::uint64_t usual_count =
      (size.segment_count + context_.get_batch_size()) * config_.get_segment_page_count();
  if (plan.scattered_pages.empty() || image_count <= static_cast<double>(usual_count)) return true;
  const double extra_count = image_count - static_cast<double>(usual_count) -
                             count_awaited_images(plan.compute_run_size(config_, false));
  awaits_sweep_ =
      extra_count * estimate_cost_ratio(plan) > static_cast<double>(plan.scattered_pages.size());
  return !awaits_sweep_;
}

double SpillPolicy::estimate_cost_ratio(const RoundPlan& plan) const {
  std::vector<SweepKey> keys;
  keys.reserve(plan.scattered_pages.size());
  for (const DirtyPage& page : plan.scattered_pages) keys.push_back(get_sweep_key(page.key));
  const double density_per_image =
      estimate_density(std::move(keys), count_volume_pages(context_.shared)) /
      static_cast<double>(plan.scattered_pages.size());
  const double round_image_count =
      scattered_pages_per_block_ * static_cast<double>(config_.get_round_block_count());
  // A cycle merges twice what the spare file holds, or the runs in two thirds of the slots.
  const double segment_page_count = config_.get_segment_page_count();
  const double run_image_count =
      std::min(round_image_count, context_.spare.get_run_size() * segment_page_count);
  const double cycle_image_count =
      std::min(2 * segment_page_count * static_cast<double>(context_.spare.get_limit()),
               run_image_count * config_.run_capacity * 2 / 3);
  const double batch_image_count =
      static_cast<double>(context_.get_batch_size()) * segment_page_count;
  const DiskCostModel& costs = context_.costs;
  const double spill_seconds =
      costs.estimate_spill_seconds(density_per_image * cycle_image_count) +
      costs.get_job_end_seconds() * (1 / run_image_count + 1 / batch_image_count);
  const double in_place_seconds =
      costs.estimate_in_place_seconds(density_per_image * round_image_count) +
      costs.get_job_end_seconds() / round_image_count;
  return spill_seconds / in_place_seconds;
}

}  // namespace pagepool
