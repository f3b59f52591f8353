#include "checkpoint/sweep.h"

#include <algorithm>
#include <cmath>

namespace pagepool {

void Sweep::end_batch(bool is_committed) {
  has_failed_ = !is_committed;
  if (is_committed) {
    committed_count_ += batch_->count_images();
    context_.spare.find_free_segments();
    if (blocking_count_ != 0)
      blocking_count_ = static_cast<double>(count_blocking_images(context_, run_size_));
  }
  batch_.reset();
}

void Sweep::set_run_size(RunSize size) {
  const bool has_round = size.index_bytes != 0;
  run_size_ = size;
  quota_ = has_round ? compute_sweep_quota(context_, size) : SweepQuota();
  round_start_count_ = count_swept_images();
  blocking_count_ = has_round ? static_cast<double>(count_blocking_images(context_, size)) : 0;
}

double Sweep::count_swept_images() const {
  return committed_count_ + (batch_ ? batch_->get_completed_share() * batch_->count_images() : 0);
}

double Sweep::count_quota_remainder() const {
  if (has_failed_ || runs_.count_runs() == 0 || quota_.required_count == 0) return 0;
  return round_start_count_ + quota_.required_count - count_swept_images();
}

double Sweep::count_due_images(const CheckpointRound* round, bool includes_slack) const {
  const SpareSpace& spare = context_.spare;
  double due_count = 0;
  if (spare.has_space()) {
    // The fuller the spare file is, the more images each rewritten extent receives. A batch frees
    // its segments at its end, and only about as many as it reads, so two are kept in reserve.
    const std::uint64_t reserve_count = std::max<std::uint64_t>(
        2 * context_.get_batch_size(), includes_slack ? spare.get_limit() / 4 : 0);
    due_count = context_.shared.get_config().get_segment_page_count() *
                (static_cast<double>(reserve_count) -
                 static_cast<double>(spare.count_available_segments()) +
                 (round != nullptr ? round->count_owed_segments() : 0));
  }
  const double quota = includes_slack ? quota_.preferred_count : quota_.required_count;
  if (round == nullptr || quota == 0) return due_count;
  // A round without a run gives the sweep its turn first.
  const double share =
      round->allows_sweep() && run_size_.segment_count != 0 ? round->get_completed_share() : 1;
  return std::max(due_count, round_start_count_ + quota * share - committed_count_);
}

double Sweep::count_awaited_images(const CheckpointRound& round) const {
  if (runs_.count_runs() == 0) return 0;
  const double full_count =
      static_cast<double>(std::max<std::uint64_t>(context_.get_batch_size(), 1) *
                          context_.shared.get_config().get_segment_page_count());
  const double batch_count = batch_ ? batch_->count_images() : 0;
  const double batch_remainder = committed_count_ + batch_count - count_swept_images();
  if (!round.allows_sweep()) return round.needs_volume_files() ? batch_remainder : 0;
  double awaited_count = std::max(count_quota_remainder(), 0.0);
  if (blocking_count_ != 0) {  // Only whole batches free anything.
    const double later_count =
        std::ceil(std::max(blocking_count_ - batch_count, 0.0) / full_count) * full_count;
    awaited_count = std::max(awaited_count, batch_remainder + later_count);
  }
  return awaited_count + (round.needs_volume_files() ? full_count : 0);
}

}  // namespace pagepool
