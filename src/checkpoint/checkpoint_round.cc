#include "checkpoint/checkpoint_round.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/failpoint.h"
#include "pool/log_index.h"

namespace pagepool {
namespace {

// A longer round merges more writes and rewrites each checksum block less often, but the log
// space that it covers becomes free only at its end. Longer runs also waste less of their segments.
constexpr std::uint64_t kInPlaceRoundsPerLog = 8;
constexpr std::uint64_t kSpillingRoundsPerLog = 4;
constexpr std::uint64_t kMaxRoundBlockCount = 1 << 20;  // Keeps the sort under 50 ms.

void sort_by_sweep_key(std::vector<DirtyPage>& pages) {
  std::ranges::sort(pages, [](const DirtyPage& left, const DirtyPage& right) {
    const SweepKey left_key = get_sweep_key(left.key);
    const SweepKey right_key = get_sweep_key(right.key);
    return left_key != right_key ? left_key < right_key : left.lsn > right.lsn;
  });
}

}  // namespace

CheckpointRound::CheckpointRound(const CheckpointContext& context, bool should_spill,
                                 bool includes_successors, std::function<void()> wake)
    : context_(context), runs_(context.shared), is_spilling_(should_spill), wake_(std::move(wake)) {
  std::vector<DirtyPage> pages = select_pages(includes_successors);
  sort_by_sweep_key(pages);
  const auto is_same_page = [](const DirtyPage& left, const DirtyPage& right) {
    return get_sweep_key(left.key) == get_sweep_key(right.key);
  };
  pages.erase(std::unique(pages.begin(), pages.end(), is_same_page), pages.end());
  divide_pages(pages);
}

// Also sets the round's range, which ends at a batch boundary.
std::vector<DirtyPage> CheckpointRound::select_pages(bool includes_successors) {
  const InstanceConfig& config = context_.shared.get_config();
  const LogState& log = context_.shared.header->log;
  const LogIndex log_index(context_.shared);
  index_.first_lsn = log.tail_lsn.load();
  const std::uint64_t round_count = is_spilling_ ? kSpillingRoundsPerLog : kInPlaceRoundsPerLog;
  const Lsn limit_lsn =
      index_.first_lsn + std::min(config.log_block_count / round_count, kMaxRoundBlockCount);
  const std::uint64_t max_page_count =
      is_spilling_ ? context_.spare.get_run_size() * std::uint64_t{config.get_segment_page_count()}
                   : kMaxRoundBlockCount;
  const bool includes_superseded =
      includes_successors || context_.goal.includes_lsn(index_.first_lsn);

  std::vector<DirtyPage> pages;
  std::size_t selected_count = 0;
  const Lsn published_lsn = log.published_lsn.load();
  for (Lsn lsn = index_.first_lsn + 1;; ++lsn) {
    const PageKey key = lsn == published_lsn ? kBatchStartKey : log_index.get_key(lsn);
    if (LogIndex::is_batch_start(key)) {
      if (pages.size() > max_page_count && index_.end_lsn != 0) break;
      if (const auto truncation = log_index.find_truncation(lsn - 1))  // Its batch has one block.
        index_.truncations.push_back(*truncation);
      index_.end_lsn = lsn;
      selected_count = pages.size();
      if (lsn >= std::min(limit_lsn, published_lsn)) break;
    } else if (key.volume_id != 0 && (includes_superseded || !log_index.is_superseded(lsn))) {
      pages.push_back({.key = key, .lsn = lsn, .needs_successor = includes_successors});
    }
  }
  pages.resize(selected_count);
  return pages;
}

// Consecutive pages that fill a large write, as in a bulk load, gain nothing from a run.
void CheckpointRound::divide_pages(const std::vector<DirtyPage>& pages) {
  const std::ptrdiff_t min_dense_count =
      std::max(context_.shared.get_config().get_segment_page_count() / 2, kPagesPerOperation);
  std::vector<DirtyPage> scattered_pages;
  std::size_t scattered_count = 0;
  for (auto first = pages.begin(), end = first; first != pages.end(); first = end) {
    for (++end; end != pages.end() && get_sweep_key(end->key) == get_sweep_key(end[-1].key) + 1;) {
      ++end;
    }
    for (const DirtyPage& page : std::span(first, end)) {
      const bool is_scattered =
          end - first < min_dense_count && !context_.early_checkpoints.contains(page.lsn);
      scattered_count += is_scattered ? 1 : 0;
      (is_scattered && is_spilling_ ? scattered_pages : in_place_pages_).push_back(page);
    }
  }
  if (scattered_count == 0) return;
  scattered_share_ = static_cast<double>(scattered_count) / static_cast<double>(pages.size());
  if (is_spilling_) run_writer_ = std::make_unique<RunWriter>(context_, scattered_pages, index_);
}

bool CheckpointRound::advance(const CheckpointPace& pace, std::optional<SweepPosition> sweep_end) {
  is_waiting_for_sweep_ = false;
  if (stage_ == Stage::kSpill && advance_spill(pace)) return true;
  if (stage_ == Stage::kInPlace && advance_in_place(pace, sweep_end)) return true;
  if (const std::optional<Status> outcome = index_task_.take_result()) {
    finish_round(*outcome);
    PAGEPOOL_FAILPOINT("spare.after_index");
    if (!error_) runs_.stage_run(index_, *location_);
  }
  return false;
}

bool CheckpointRound::advance_spill(CheckpointPace pace) {
  if (run_writer_) {
    pace.target_share /= scattered_share_;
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
  is_waiting_for_sweep_ = !runs_.has_room(index_.segments.size());
  if (is_waiting_for_sweep_) return false;
  if (run_writer_) {
    std::ranges::copy(run_writer_->get_remaining_pages(), std::back_inserter(in_place_pages_));
    sort_by_sweep_key(in_place_pages_);
  }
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

Lsn CheckpointRound::get_progress_lsn() const {
  double share = stage_ > Stage::kInPlace ? 1 : 0;
  if (in_place_writer_) share = in_place_writer_->get_completed_share();
  if (run_writer_) share += scattered_share_ * (run_writer_->get_completed_share() - share);
  return index_.first_lsn +
         static_cast<Lsn>(share * static_cast<double>(index_.end_lsn - index_.first_lsn));
}

std::uint64_t CheckpointRound::get_written_page_count() const {
  return in_place_writer_ && !run_writer_ ? in_place_writer_->get_written_page_count() : 0;
}

}  // namespace pagepool
