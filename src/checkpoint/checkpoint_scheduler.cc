#include "checkpoint/checkpoint_scheduler.h"

#include <algorithm>

#include "base/failpoint.h"
#include "base/log.h"
#include "registry/service.h"

namespace pagepool {
namespace {

// Requests in flight rise from their minimum to their maximum as rounds fall this far behind.
constexpr std::uint64_t kMaxLagPercent = 20;
// The target moves this often, so that the writes of an interval share wake-ups and system calls.
constexpr Duration kPacingInterval = std::chrono::milliseconds(8);
constexpr Duration kRetryDelay = std::chrono::milliseconds(200);

}  // namespace

CheckpointScheduler::CheckpointScheduler(const SharedState& shared, Waker& waker,
                                         const DataPaths& paths, PageCopier& copier,
                                         VolumeFileWriter& writer, CatalogWriter& catalog_writer,
                                         std::unique_ptr<IoEngine> engine)
    : shared_(shared),
      log_(shared.header->log),
      waker_(waker),
      catalog_writer_(catalog_writer),
      wake_([&waker] { waker.wake_service(ServiceId::kCheckpointer); }),
      runs_(shared),
      goal_(log_),
      log_age_(shared.get_config().checkpoint_start_age),
      early_checkpoints_(shared.get_config().log_block_count),
      policy_(shared, /*has_runs=*/runs_.count_runs() != 0),
      spare_(shared, paths, wake_),
      transfers_(std::move(engine)),
      context_{shared, copier, writer, spare_, transfers_, early_checkpoints_, goal_},
      committer_(shared, paths, wake_),
      sample_time_(get_time() - kPacingInterval) {}

Duration CheckpointScheduler::run_step(VolumeId excluded_volume_id) {
  const TimePoint now = get_time();
  transfers_.process_completions();
  context_.writer.process_completions();
  advance_commit(now);
  // Until a predecessor's commit is published, shared memory does not show which space is in use.
  if (committer_.is_pending() && committing_job_ == Job::kNone) return kMaxServiceSleep;
  while (goal_.update_progress(runs_.get_merged_lsn()))
    waker_.wake_service(ServiceId::kCoordinator);
  if (now - sample_time_ >= kPacingInterval) sample_load(now);

  bool has_work = advance_round(excluded_volume_id, now);
  has_work |= advance_sweep(excluded_volume_id, now);
  has_work |= advance_commit(now);
  if (has_work) return Duration::zero();
  const bool is_active = is_forced() || goal_.is_pending() ||
                         now - last_write_time_ < kMaxServiceSleep ||
                         (batch_ && !policy_.should_spill());
  return is_active ? sample_time_ + kPacingInterval - now : kMaxServiceSleep;
}

void CheckpointScheduler::sample_load(TimePoint now) {
  const Lsn published_lsn = log_.published_lsn.load();
  const Lsn previous_lsn = std::exchange(observed_lsn_, published_lsn);
  log_age_.record_sample(published_lsn, now);
  if (previous_lsn != published_lsn) last_write_time_ = now;
  // The backlog that a start finds says nothing about the load.
  const bool has_writes = previous_lsn != published_lsn && previous_lsn != 0;
  policy_.record_sample(now - std::exchange(sample_time_, now), has_writes && compute_lag() == 1);
}

bool CheckpointScheduler::is_forced() const {
  const Lsn tail_lsn = log_.tail_lsn.load();
  return log_.requested_tail_lsn.load() > tail_lsn || goal_.includes_lsn(tail_lsn);
}

// Unless forced, rounds follow the log's head at a fixed distance or age. Their write rate is then
// that of the clients, less the pages that they rewrite within that distance.
Lsn CheckpointScheduler::get_paced_lsn() const {
  const InstanceConfig& config = shared_.get_config();
  const std::uint64_t distance = config.log_block_count * config.checkpoint_start_percent / 100;
  return std::max(observed_lsn_ - std::min(observed_lsn_, distance), log_age_.get_expired_lsn());
}

double CheckpointScheduler::compute_lag() const {
  const Lsn progress_lsn = round_ ? round_->get_progress_lsn() : log_.tail_lsn.load();
  const std::uint64_t max_lag = shared_.get_config().log_block_count * kMaxLagPercent / 100;
  const std::uint64_t lag = std::max(get_paced_lsn(), progress_lsn) - progress_lsn;
  return static_cast<double>(std::min(lag, max_lag)) / static_cast<double>(max_lag);
}

bool CheckpointScheduler::advance_round(VolumeId excluded_volume_id, TimePoint now) {
  const Lsn target_lsn = is_forced() ? log_.published_lsn.load() : get_paced_lsn();
  const bool is_due = target_lsn > log_.tail_lsn.load() && now >= round_failure_.retry_time;
  const bool uses_spare = (round_ && (round_->is_spilling() || round_->has_run())) ||
                          (policy_.should_spill() && (is_due || spare_.has_space()));
  if (const Status status = spare_.run_step(uses_spare); !status && is_due) {
    policy_.record_round(/*has_succeeded=*/false);
    record_outcome(round_failure_, status, now);
  }
  const bool can_spill = policy_.should_spill() && spare_.has_space();
  if (!round_) {
    const bool is_waiting = policy_.should_spill() ? spare_.is_preparing()
                                                   : runs_.count_runs() != 0 && !spare_.get_files();
    if (!is_due || is_waiting) return false;
    // On a quiet instance, a page that is rewritten all the time must leave the log too.
    round_ = std::make_unique<CheckpointRound>(context_, can_spill, log_age_.is_quiet(), wake_);
    forced_start_time_ = is_forced() ? std::optional(now) : std::nullopt;
    return true;  // The sweep has its turn first.
  }
  if (committing_job_ == Job::kRound) return false;
  if (log_.files.stops_writes()) round_->abort_job(log_.files.get_error());
  if (round_->is_spilling() != can_spill && round_->has_scattered_pages() &&
      round_->get_progress_lsn() < round_->get_end_lsn()) {
    round_->abort_job({ErrorCode::kBusy});
  }

  const Lsn first_lsn = round_->get_first_lsn();
  const Lsn end_lsn = round_->get_end_lsn();
  const bool delays_sweep = !round_->allows_sweep() && compute_sweep_share(now) > 0;
  const double share = static_cast<double>(std::max(target_lsn, first_lsn) - first_lsn) /
                       static_cast<double>(end_lsn - first_lsn);
  const bool has_work =
      round_->advance({is_forced() || delays_sweep ? kUnlimitedShare : share,
                       is_forced() ? 1 : compute_lag(), excluded_volume_id},
                      batch_ ? std::optional(batch_->get_end_position()) : std::nullopt);
  estimator_.record_progress(round_->get_progress_lsn(), is_forced() || target_lsn > end_lsn, now);
  log_.remaining_round_time.store_release(
      estimator_.estimate_time(end_lsn - round_->get_progress_lsn()));

  std::optional<Status> outcome = round_->get_outcome();
  if (outcome && *outcome) outcome = catalog_writer_.store_records_below(end_lsn);
  if (!outcome) return has_work;
  if (!*outcome) {
    if (outcome->error().code != ErrorCode::kBusy) {
      if (round_->is_spilling()) policy_.record_round(/*has_succeeded=*/false);
      record_outcome(round_failure_, *outcome, now);
    }
    estimator_ = {};
    log_.remaining_round_time.store_release({});
    round_.reset();
    spare_.end_reservations();
    return true;
  }
  if (committer_.is_pending()) return false;
  committing_job_ = Job::kRound;
  committer_.begin_round_commit(end_lsn, round_->has_run());
  return false;
}

// Returns the share of a batch that the sweep should have done by now.
double CheckpointScheduler::compute_sweep_share(TimePoint now) const {
  if (runs_.count_runs() == 0 || spare_.get_batch_size() == 0) return 0;
  // A requested checkpoint needs a whole cycle after its last round.
  const bool is_requested = goal_.is_pending() && !goal_.includes_lsn(log_.tail_lsn.load());
  if (is_requested || (round_ && round_->is_waiting_for_sweep())) return kUnlimitedShare;
  const double batch_size = spare_.get_batch_size();
  // The fuller the spare file is, the more images each rewritten extent receives. A batch frees
  // its segments at its end, and only about as many as it reads, so two are kept in reserve.
  double segment_count = 2 * batch_size - static_cast<double>(spare_.count_free_segments()) +
                         (round_ ? round_->count_owed_segments() : 0);
  if (!policy_.should_spill()) {  // Empties the spare file slowly, one segment per interval.
    segment_count =
        1 + (batch_ ? to_seconds(now - batch_start_time_) / to_seconds(kPacingInterval) : 0);
  } else if (!spare_.has_space() && !round_) {
    return 0;
  }
  return segment_count / batch_size;
}

bool CheckpointScheduler::advance_sweep(VolumeId excluded_volume_id, TimePoint now) {
  const double share = compute_sweep_share(now);
  if (!batch_) {
    if (share <= 0 || now < batch_failure_.retry_time || (round_ && !round_->allows_sweep())) {
      return false;
    }
    batch_ = std::make_unique<SweepBatch>(context_);
    batch_start_time_ = now;
  }
  if (committing_job_ == Job::kBatch) return false;
  if (log_.files.stops_writes()) batch_->abort_job(log_.files.get_error());
  const bool has_work =
      batch_->advance({share, std::clamp(share - 1, 0.0, 1.0), excluded_volume_id});
  const std::optional<Status> outcome = batch_->get_outcome();
  if (!outcome) return has_work;
  if (!*outcome) {
    record_outcome(batch_failure_, *outcome, now);
    batch_.reset();
    return true;
  }
  if (committer_.is_pending()) return false;
  PAGEPOOL_FAILPOINT("spare.before_sweep_commit");
  committing_job_ = Job::kBatch;
  committer_.begin_sweep_commit(batch_->get_end_position());
  return false;
}

// Returns true if it has published a commit.
bool CheckpointScheduler::advance_commit(TimePoint now) {
  if (!committer_.is_pending() || now < commit_failure_.retry_time) return false;
  const std::optional<Status> outcome = committer_.advance_commit();
  if (outcome) record_outcome(commit_failure_, *outcome, now);
  if (!outcome || !*outcome) return false;
  if (committing_job_ == Job::kRound) finish_round(now);
  if (committing_job_ == Job::kBatch) {
    record_outcome(batch_failure_, {}, now);
    batch_.reset();
    spare_.find_free_segments();
  }
  committing_job_ = Job::kNone;
  context_.copier.report_lost_images();
  waker_.wake_service(ServiceId::kWalWriter);
  return true;
}

void CheckpointScheduler::finish_round(TimePoint now) {
  // A forced round with fewer pages measures the syncs rather than the write rate.
  constexpr std::uint64_t kMinRatePageCount = 256;
  if (forced_start_time_ && round_->get_written_page_count() >= kMinRatePageCount) {
    log_.forced_checkpoint_rate.store(
        static_cast<std::uint64_t>(static_cast<double>(round_->get_written_page_count()) /
                                   to_seconds(now - *forced_start_time_)));
  }
  round_->update_early_checkpoints();
  round_.reset();
  spare_.end_reservations();
  policy_.record_round(/*has_succeeded=*/true);
  record_outcome(round_failure_, {}, now);
}

void CheckpointScheduler::record_outcome(FailureState& state, const Status& outcome,
                                         TimePoint now) {
  int system_errno = 0;
  if (!outcome)
    system_errno = outcome.error().system_errno != 0 ? outcome.error().system_errno : EIO;
  if (std::exchange(state.system_errno, system_errno) != system_errno && !outcome) {
    log_error("checkpoint failed, and is repeated until it succeeds: {}", outcome.error().message);
  }
  log_.checkpoint_errno.store(std::max(
      {round_failure_.system_errno, batch_failure_.system_errno, commit_failure_.system_errno}));
  if (outcome) return;
  log_.failed_checkpoint_count.add_as_owner(1);
  state.retry_time = now + kRetryDelay;
}

}  // namespace pagepool
