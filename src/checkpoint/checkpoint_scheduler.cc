#include "checkpoint/checkpoint_scheduler.h"

#include <algorithm>

#include "access/disk_queue.h"
#include "base/failpoint.h"
#include "base/log.h"
#include "registry/service.h"

namespace pagepool {
namespace {

// The margin is the log space for this long, or for a round if that is less. Checkpoints give way
// to requests until writers have two margins left, and take the whole disk for the last.
constexpr double kLogMarginSeconds = 2;
// The log's slack is for backlogs. Without one, rounds that are behind get a segment in flight.
constexpr double kCatchUpUrgency = 1.0 / 6;
// A rate limiter empties the disk's queue about this often, even during a backlog.
constexpr Duration kBacklogHoldTime = std::chrono::milliseconds(100);
// Throttled writers keep the log just short of full, so the urgency reaches 1 only at times.
constexpr Duration kWriterDelayHoldTime = std::chrono::seconds(1);
constexpr std::uint64_t kMaxDistancePercent = 80;
// The target moves this often, so that the writes of an interval share wake-ups and system calls.
constexpr Duration kPacingInterval = std::chrono::milliseconds(8);
constexpr Duration kSpareTimeout = std::chrono::milliseconds(500);
constexpr Duration kRetryDelay = std::chrono::milliseconds(200);

}  // namespace

CheckpointScheduler::CheckpointScheduler(const SharedState& shared, Waker& waker,
                                         const DataPaths& paths, PageCopier& copier,
                                         VolumeFileWriter& writer, CatalogWriter& catalog_writer,
                                         IoQueue& queue, BufferPool& buffers)
    : shared_(shared),
      log_(shared.header->log),
      waker_(waker),
      catalog_writer_(catalog_writer),
      wake_([&waker] { waker.wake_service(ServiceId::kCheckpointer); }),
      runs_(shared),
      goal_(log_),
      log_age_(shared.get_config().checkpoint_start_age),
      early_checkpoints_(shared.get_config().log_block_count),
      costs_(shared.get_config().page_size_bytes, shared.get_config().get_segment_page_count()),
      spare_(shared, paths, wake_),
      context_{shared, copier, writer, spare_, queue, buffers, costs_, early_checkpoints_, goal_},
      policy_(context_),
      budget_(shared.header->pacing, WorkKind::kCheckpoint, kMaxVolumeWriteDepth),
      committer_(shared, paths, wake_),
      sweep_(context_),
      sample_time_(get_time() - kPacingInterval) {}

Duration CheckpointScheduler::run_step(VolumeId excluded_volume_id) {
  const TimePoint now = get_time();
  advance_commit(now);
  // Until a predecessor's commit is published, shared memory does not show which space is in use.
  if (committer_.is_pending() && committing_job_ == Job::kNone) return kMaxServiceSleep;
  while (!needs_bypass_ && goal_.update_progress(runs_.get_merged_lsn()))
    waker_.wake_service(ServiceId::kCoordinator);
  if (restart_log()) return std::chrono::milliseconds(1);
  if (now - sample_time_ >= kPacingInterval) sample_load(now);
  handle_volume_stall(now);

  const Duration pause = acquire_budget(now);
  const CheckpointPace pace{pause == Duration::zero() ? kUnlimitedShare : 0, depth_,
                            excluded_volume_id};
  bool has_work = advance_round(pace, now);
  has_work |= advance_sweep(pace, now);
  has_work |= advance_commit(now);
  if (round_) publish_progress();
  if (has_work) return Duration::zero();
  if (pause != Duration::zero()) return pause;
  const bool is_active =
      is_forced() || goal_.is_pending() || now - last_write_time_ < kMaxServiceSleep;
  return is_active ? sample_time_ + kPacingInterval - now : kMaxServiceSleep;
}

// Returns true while the tail moves to StreamState::restart_lsn, or the head has not followed it.
bool CheckpointScheduler::restart_log() {
  const Lsn restart_lsn = shared_.header->stream.restart_lsn.load();
  const Lsn published_lsn = log_.published_lsn.load();
  if (restart_lsn <= published_lsn || log_.tail_lsn.load() < published_lsn ||
      runs_.count_runs() != 0 || round_ || sweep_.get_batch() != nullptr) {
    return false;
  }
  if (log_.tail_lsn.load() < restart_lsn)
    committer_.begin_round_commit(restart_lsn, /*has_run=*/false);
  observed_lsn_ = 0;
  return true;
}

void CheckpointScheduler::sample_load(TimePoint now) {
  const Lsn published_lsn = log_.published_lsn.load();
  const Lsn previous_lsn = std::exchange(observed_lsn_, published_lsn);
  log_age_.record_sample(published_lsn, now);
  if (previous_lsn != published_lsn) last_write_time_ = now;
  const std::uint64_t block_count = previous_lsn == 0 ? 0 : published_lsn - previous_lsn;
  const IoActivity writes = context_.queue.take_write_activity();
  const bool is_writing = writes.operation_count != 0 || context_.queue.has_pending_writes();
  if (!goal_.is_pending() && compute_urgency() == 1)
    writer_delay_end_time_ = now + kWriterDelayHoldTime;
  const bool competes_with_log = is_writing && (is_behind() || delays_writers());
  costs_.set_spilling(mode_.is_spilling);
  costs_.record_writes(writes, competes_with_log ? block_count * kBlockSizeBytes : 0,
                       delays_writers(), now);
  policy_.record_load(block_count, now - std::exchange(sample_time_, now), is_behind());
  // One run, one batch and their transfers in flight, or those of a round in place.
  const std::uint64_t sort_bytes = (spare_.get_run_size() + context_.get_batch_size()) *
                                   shared_.get_config().spare_segment_bytes;
  context_.buffers.release_memory(
      std::max(sort_bytes + 3 * BufferPool::kSlabSizeBytes, 6 * BufferPool::kSlabSizeBytes));
}

bool CheckpointScheduler::is_forced() const {
  const Lsn tail_lsn = log_.tail_lsn.load();
  return log_.requested_tail_lsn.load() > tail_lsn || goal_.includes_lsn(tail_lsn);
}

// Unless forced, rounds follow the log's head at a fixed distance or age. Their write rate is then
// that of the clients, less the pages that they rewrite within that distance.
Lsn CheckpointScheduler::get_paced_lsn() const {
  const InstanceConfig& config = shared_.get_config();
  const std::uint64_t distance =
      config.log_block_count *
      std::min<std::uint64_t>(config.checkpoint_start_percent, kMaxDistancePercent) / 100;
  return std::max(observed_lsn_ - std::min(observed_lsn_, distance), log_age_.get_expired_lsn());
}

Lsn CheckpointScheduler::get_progress_lsn() const {
  return round_ ? round_->get_progress_lsn() : log_.tail_lsn.load();
}

bool CheckpointScheduler::is_behind() const {
  return get_paced_lsn() > get_progress_lsn() + shared_.get_config().get_round_block_count() ||
         log_.requested_tail_lsn.load() > log_.tail_lsn.load();
}

// From 0 while the log has slack, to 1 once somebody waits for checkpoints.
double CheckpointScheduler::compute_urgency() const {
  return goal_.is_pending() ? 1 : compute_log_urgency();
}

// The same without regard to a requested checkpoint.
double CheckpointScheduler::compute_log_urgency() const {
  if (log_.requested_tail_lsn.load() > log_.tail_lsn.load() || spare_.is_reclaiming()) return 1;
  const Lsn progress_lsn = std::max(log_.tail_lsn.load(), progress_.get_lsn());
  const InstanceConfig& config = shared_.get_config();
  const auto round_count = static_cast<double>(config.get_round_block_count());
  const double admitted_count = static_cast<double>(config.get_writable_block_count()) -
                                round_count -
                                static_cast<double>(log_.published_lsn.load() - progress_lsn);
  const double margin_count =
      std::min(round_count, 1 + kLogMarginSeconds * static_cast<double>(log_.block_rate.load()));
  return std::clamp(2 - admitted_count / margin_count, 0.0, 1.0);
}

// Sets `depth_`, and returns for how long all work must pause.
Duration CheckpointScheduler::acquire_budget(TimePoint now) {
  budget_.charge_time(depth_ * context_.queue.take_activity().busy_time);
  if (!round_ && sweep_.get_batch() == nullptr) return Duration::zero();
  const double urgency = compute_urgency();
  if (DiskQueue(shared_).is_congested()) backlog_end_time_ = now + kBacklogHoldTime;
  if (now < backlog_end_time_ && urgency == 0 && !log_age_.is_quiet()) return kPacingInterval;
  budget_.set_urgency(std::max(urgency, is_behind() ? kCatchUpUrgency : 0));
  depth_ = budget_.get_depth();
  const Duration pause = budget_.acquire_slice();
  return depth_ == kMaxVolumeWriteDepth ? Duration::zero() : pause;
}

// Returns whether a round can begin.
bool CheckpointScheduler::prepare_spare_space(bool is_round_due, TimePoint now) {
  const bool uses_spare = needs_bypass_ ||
                          (round_ && (round_->is_spilling() || round_->has_run())) ||
                          (policy_.may_spill() && (is_round_due || spare_.has_space()));
  if (const Status status = spare_.run_step(uses_spare); !status && is_round_due) {
    policy_.record_outcome(/*has_succeeded=*/false);
    record_outcome(round_failure_, status, now);
  }
  const bool awaits_spare = is_round_due && policy_.may_spill() && spare_.is_preparing();
  spare_wait_start_time_ = awaits_spare ? std::min(spare_wait_start_time_, now) : TimePoint::max();
  // Without runs, a round can go in place instead of waiting for a stuck allocation.
  if (awaits_spare) {
    const Lsn half_full_lsn = log_.tail_lsn.load() + shared_.get_config().log_block_count / 2;
    return runs_.count_runs() == 0 && spare_.get_files() && observed_lsn_ > half_full_lsn &&
           now - spare_wait_start_time_ >= kSpareTimeout;
  }
  return is_round_due && (runs_.count_runs() == 0 || spare_.get_files());
}

bool CheckpointScheduler::can_bypass_volumes() const {
  return needs_bypass_ && spare_.has_space() && spare_.get_run_size() != 0 &&
         spare_.count_available_segments() >= context_.get_batch_size();
}

// A stuck write can land at any time, so nothing else may be written to its file until it ends.
// Rounds meanwhile put all pages into runs. The sweep is never abandoned, so a slow disk
// progresses. A requested checkpoint needs the volume files anyway, and so waits.
void CheckpointScheduler::handle_volume_stall(TimePoint now) {
  needs_bypass_ = context_.writer.detect_stall(now) && policy_.allows_runs() &&
                  (needs_bypass_ || compute_log_urgency() > 0);
  if (needs_bypass_) goal_.postpone_request();
  if (!can_bypass_volumes() || !round_ || !round_->is_writing_in_place() || is_bypass_round_)
    return;
  if (sweep_.get_batch() == nullptr) context_.writer.abandon_volumes();
  release_round();
}

bool CheckpointScheduler::begin_round(TimePoint now) {
  is_bypass_round_ = can_bypass_volumes();
  if (is_bypass_round_) {
    const InstanceConfig& config = shared_.get_config();
    RoundPlan plan =
        plan_round(context_, std::uint64_t{spare_.get_run_size()} * config.get_segment_page_count(),
                   /*includes_successors=*/false);
    plan.mark_all_pages_scattered();
    const bool has_index_space = plan.compute_run_size(config, /*is_spilling=*/true).index_bytes <=
                                 spare_.get_index_capacity_bytes();
    start_round(std::move(plan), has_index_space, now);
    return true;
  }
  // On a quiet instance, a page that is rewritten all the time must leave the log too.
  const bool is_quiet = log_age_.is_quiet();
  RoundPlan plan = plan_round(context_, mode_.max_page_count, is_quiet);
  policy_.record_plan(plan);
  if (policy_.may_spill() && !prepare_spare_space(/*is_round_due=*/true, now)) return false;
  const RoundMode previous_mode =
      std::exchange(mode_, policy_.choose_mode(plan, delays_writers(), now));
  if (mode_.max_page_count != previous_mode.max_page_count) {
    plan = plan_round(context_, mode_.max_page_count, is_quiet);
  }
  const bool is_spilling = mode_.is_spilling && policy_.confirm_spill(plan);
  start_round(std::move(plan), is_spilling, now);
  return true;
}

void CheckpointScheduler::start_round(RoundPlan plan, bool is_spilling, TimePoint now) {
  round_ = std::make_unique<CheckpointRound>(context_, std::move(plan), is_spilling, wake_);
  sweep_.set_run_size(round_->get_run_size());
  progress_ = {shared_, round_->get_first_lsn(), round_->get_end_lsn(), count_completed_work()};
  forced_start_time_ = is_forced() ? std::optional(now) : std::nullopt;
}

bool CheckpointScheduler::advance_round(CheckpointPace pace, TimePoint now) {
  const Lsn target_lsn = is_forced() ? log_.published_lsn.load() : get_paced_lsn();
  const bool can_begin = prepare_spare_space(
      target_lsn > log_.tail_lsn.load() && now >= round_failure_.retry_time, now);
  if (!round_) return can_begin && begin_round(now);  // The sweep has its turn first.
  if (committing_job_ == Job::kRound) return false;
  if (log_.files.stops_writes()) round_->abort_job(log_.files.get_error());

  const Lsn first_lsn = round_->get_first_lsn();
  const Lsn end_lsn = round_->get_end_lsn();
  const bool delays_sweep = !round_->allows_sweep() && count_due_images() > 0;
  if (!is_forced() && !delays_sweep) {
    pace.target_share = std::min(pace.target_share,
                                 static_cast<double>(std::max(target_lsn, first_lsn) - first_lsn) /
                                     static_cast<double>(end_lsn - first_lsn));
  }
  const SweepBatch* batch = sweep_.get_batch();
  const bool has_work = round_->advance(
      pace, batch != nullptr ? std::optional(batch->get_end_position()) : std::nullopt,
      sweep_.is_below_quota() && !needs_bypass_);

  std::optional<Status> outcome = round_->get_outcome();
  if (outcome && *outcome) outcome = catalog_writer_.store_records_below(end_lsn);
  if (!outcome) return has_work;
  if (!*outcome) {
    if (round_->is_spilling()) policy_.record_outcome(/*has_succeeded=*/false);
    record_outcome(round_failure_, *outcome, now);
    release_round();
    return true;
  }
  if (committer_.is_pending()) return false;
  committing_job_ = Job::kRound;
  commit_start_time_ = now;
  committer_.begin_round_commit(end_lsn, round_->has_run());
  return false;
}

// As Sweep::count_due_images(), with the reasons to merge everything.
double CheckpointScheduler::count_due_images() const {
  const bool includes_slack = !is_behind();
  if (runs_.count_runs() == 0 || context_.get_batch_size() == 0) return 0;
  // A requested checkpoint needs a whole cycle after its last round.
  const bool is_requested = goal_.is_pending() && !goal_.includes_lsn(log_.tail_lsn.load());
  const bool is_unlimited =
      is_requested || spare_.has_excess() || (round_ && policy_.awaits_sweep()) ||
      (round_ && round_->is_waiting_for_sweep()) || (includes_slack && !policy_.expects_runs()) ||
      batch_failure_.system_errno != 0;  // Only a successful batch clears that error.
  return is_unlimited ? kUnlimitedShare : sweep_.count_due_images(round_.get(), includes_slack);
}

bool CheckpointScheduler::advance_sweep(CheckpointPace pace, TimePoint now) {
  const double due_count = count_due_images();
  if (sweep_.get_batch() == nullptr) {
    if (due_count <= 0 || pace.target_share == 0 || now < batch_failure_.retry_time ||
        (round_ && !round_->allows_sweep())) {
      return false;
    }
    sweep_.begin_batch();
  }
  if (committing_job_ == Job::kBatch) return false;
  SweepBatch& batch = *sweep_.get_batch();
  if (log_.files.stops_writes()) batch.abort_job(log_.files.get_error());
  pace.target_share = std::min(pace.target_share, due_count / std::max(batch.count_images(), 1U));
  const bool has_work = batch.advance(pace);
  const std::optional<Status> outcome = batch.get_outcome();
  if (!outcome) return has_work;
  if (!*outcome) {
    record_outcome(batch_failure_, *outcome, now);
    sweep_.end_batch(/*is_committed=*/false);
    return true;
  }
  if (committer_.is_pending()) return false;
  PAGEPOOL_FAILPOINT("spare.before_sweep_commit");
  committing_job_ = Job::kBatch;
  committer_.begin_sweep_commit(batch.get_end_position());
  return false;
}

// The jobs count a transfer when they start it.
double CheckpointScheduler::count_completed_work() const {
  return round_->get_completed_share() * round_->get_total_work() + sweep_.count_swept_images() -
         static_cast<double>(context_.queue.count_pending());
}

void CheckpointScheduler::publish_progress() {
  constexpr double kUnforeseenShare = 1.0 / 16;
  progress_.record_work(
      count_completed_work(),
      (1 + kUnforeseenShare - round_->get_completed_share()) * round_->get_total_work() +
          sweep_.count_awaited_images(*round_) +
          static_cast<double>(context_.queue.count_pending()));
  if (log_.checkpoint_progress_lsn.exchange(progress_.get_lsn()) != progress_.get_lsn() &&
      log_.requested_tail_lsn.load() > log_.tail_lsn.load()) {
    waker_.wake_service(ServiceId::kWalWriter);
  }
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
    sweep_.end_batch(/*is_committed=*/true);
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
  costs_.record_commit(now - commit_start_time_);
  round_->update_early_checkpoints();
  release_round();
  policy_.record_outcome(/*has_succeeded=*/true);
  record_outcome(round_failure_, {}, now);
}

void CheckpointScheduler::release_round() {
  round_.reset();
  spare_.end_reservations();
  sweep_.set_run_size({});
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
