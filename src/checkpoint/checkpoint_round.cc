#include "checkpoint/checkpoint_round.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/failpoint.h"
#include "checkpoint/sweep_quota.h"

namespace pagepool {

CheckpointRound::CheckpointRound(const CheckpointContext& context, RoundPlan plan, bool is_spilling,
                                 std::function<void()> wake)
    : context_(context),
      runs_(context.shared),
      is_spilling_(is_spilling),
      includes_superseded_(plan.includes_superseded),
      run_size_(plan.compute_run_size(context.shared.get_config(), is_spilling)),
      wake_(std::move(wake)),
      index_{.first_lsn = plan.first_lsn,
             .end_lsn = plan.end_lsn,
             .truncations = std::move(plan.truncations)},
      in_place_pages_(std::move(plan.in_place_pages)) {
  if (run_size_.segment_count == 0) {
    add_in_place_pages(plan.scattered_pages);
    return;
  }
  run_writer_ = std::make_unique<RunWriter>(context_, plan.scattered_pages, index_);
  spill_work_ = kSequentialPageWork * static_cast<double>(plan.scattered_pages.size());
}

// `pages` are in sweep key order.
void CheckpointRound::add_in_place_pages(const std::vector<DirtyPage>& pages) {
  const auto middle = in_place_pages_.insert(in_place_pages_.end(), pages.begin(), pages.end());
  std::ranges::inplace_merge(in_place_pages_, middle, {},
                             [](const DirtyPage& page) { return get_sweep_key(page.key); });
}

bool CheckpointRound::advance(const CheckpointPace& pace, std::optional<SweepPosition> sweep_end,
                              bool is_sweep_below_quota) {
  is_waiting_for_sweep_ = false;
  if (stage_ == Stage::kSpill && advance_spill(pace, is_sweep_below_quota)) return true;
  if (stage_ == Stage::kInPlace && advance_in_place(pace, sweep_end)) return true;
  if (const std::optional<Status> outcome = index_task_.take_result()) {
    finish_round(*outcome);
    PAGEPOOL_FAILPOINT("spare.after_index");
    if (!error_) runs_.stage_run(index_, *location_);
  }
  return false;
}

bool CheckpointRound::advance_spill(CheckpointPace pace, bool is_sweep_below_quota) {
  if (run_writer_) {
    pace.target_share *= get_total_work() / spill_work_;
    if (run_writer_->advance(pace)) return true;
    is_waiting_for_sweep_ = run_writer_->is_waiting_for_space();
    const std::optional<Status> outcome = run_writer_->get_outcome();
    if (!outcome) return false;
    if (!*outcome) error_ = outcome->error();
  }
  if (error_) {
    stage_ = Stage::kFinished;
    return false;
  }
  is_waiting_for_sweep_ =
      is_sweep_below_quota ||
      !has_room_for_run(context_, run_size_, context_.shared.header->spare.first_run_number.load());
  if (is_waiting_for_sweep_) return false;
  if (run_writer_) add_in_place_pages(run_writer_->get_remaining_pages());
  stage_ = Stage::kInPlace;
  return false;
}

bool CheckpointRound::advance_in_place(CheckpointPace pace,
                                       std::optional<SweepPosition> sweep_end) {
  if (!in_place_writer_ && !in_place_pages_.empty() && !error_) {
    is_waiting_for_sweep_ = sweep_end.has_value();
    if (is_waiting_for_sweep_) return false;
    in_place_writer_ = std::make_unique<InPlaceWriter>(context_, in_place_pages_, index_.first_lsn,
                                                       index_.end_lsn);
  }
  if (in_place_writer_) {
    if (run_writer_) pace.target_share = kUnlimitedShare;  // The sweep is waiting.
    if (in_place_writer_->advance(pace)) return true;
    const std::optional<Status> outcome = in_place_writer_->get_outcome();
    if (!outcome) return false;
    if (!*outcome) error_ = outcome->error();
  }
  if (error_ || (index_.images.empty() && runs_.count_runs() == 0)) {
    stage_ = Stage::kFinished;
  } else {
    write_index(sweep_end.value_or(context_.shared.header->spare.sweep_position.load()));
  }
  return false;
}

void CheckpointRound::write_index(SweepPosition sweep_position) {
  index_.start_position = sweep_position;
  if (runs_.count_runs() != 0) {
    // It can be ahead of the sweep after a batch has failed.
    const Run& previous = runs_.get_run(context_.shared.header->spare.end_run_number.load() - 1);
    if (is_before(sweep_position, previous.start_position.load())) {
      index_.start_position = previous.start_position.load();
    }
    index_.previous_index = previous.index;
  }
  for (const DirtyPage& page : in_place_pages_) {
    const PageVersion version = PageTable(context_.shared).load_version(page.key);
    if (version.lsn == page.lsn)
      index_.in_place_pages.push_back(index_.make_page(page.key, version));
  }
  const auto encoded = std::make_shared<const AlignedBuffer>(encode_run_index(index_));
  const auto size_bytes = static_cast<std::uint32_t>(encoded->get_bytes().size());
  const std::uint64_t offset_bytes = context_.spare.find_index_space(2 * std::uint64_t{size_bytes});
  location_ = {offset_bytes, size_bytes, compute_crc32c(encoded->get_bytes())};
  context_.count_written_bytes(2 * std::uint64_t{size_bytes});
  stage_ = Stage::kIndex;
  index_task_.start(
      [=, files = context_.spare.get_files()]() -> Status {
        for (const std::uint32_t copy_offset : {0U, size_bytes}) {
          PAGEPOOL_TRY(files->indexes.write_at(offset_bytes + copy_offset, encoded->get_bytes()));
        }
        PAGEPOOL_TRY(files->images.sync_data());
        return files->indexes.sync_data();
      },
      wake_);
}

void CheckpointRound::finish_round(const Status& outcome) {
  if (!outcome) error_ = outcome.error();
  stage_ = Stage::kFinished;
}

void CheckpointRound::abort_job(const Error& error) {
  if (error_) return;
  error_ = error;
  if (run_writer_) run_writer_->abort_job(error);
  if (in_place_writer_) in_place_writer_->abort_job(error);
}

std::optional<Status> CheckpointRound::get_outcome() const {
  if (stage_ != Stage::kFinished) return std::nullopt;
  return error_ ? Status(Failure(*error_)) : Status();
}

void CheckpointRound::update_early_checkpoints() {
  context_.early_checkpoints.remove_range(index_.first_lsn, index_.end_lsn);
  if (!in_place_writer_) return;
  for (const Lsn lsn : in_place_writer_->get_early_lsns())
    context_.early_checkpoints.add_image(lsn);
}

double CheckpointRound::count_owed_segments() const {
  if (!run_writer_ || stage_ != Stage::kSpill) return 0;
  return run_writer_->get_completed_share() * static_cast<double>(run_writer_->count_pages()) /
             context_.shared.get_config().get_segment_page_count() -
         static_cast<double>(index_.segments.size());
}

double CheckpointRound::get_completed_share() const {
  if (stage_ > Stage::kInPlace || get_total_work() == 0) return 1;
  double work = run_writer_ ? run_writer_->get_completed_share() * spill_work_ : 0;
  if (in_place_writer_)
    work += in_place_writer_->get_completed_share() * (get_total_work() - spill_work_);
  return work / get_total_work();
}

Lsn CheckpointRound::get_progress_lsn() const {
  return index_.first_lsn +
         static_cast<Lsn>(get_completed_share() *
                          static_cast<double>(index_.end_lsn - index_.first_lsn));
}

std::uint64_t CheckpointRound::get_written_page_count() const {
  return in_place_writer_ && !run_writer_ ? in_place_writer_->get_written_page_count() : 0;
}

}  // namespace pagepool
