#include "checkpoint/checkpointer.h"

#include <algorithm>
#include <limits>
#include <optional>

#include "base/failpoint.h"
#include "base/log.h"
#include "checkpoint/checkpoint_round.h"
#include "checkpoint/hot_page_loader.h"
#include "checkpoint/hot_page_saver.h"
#include "checkpoint/round_time_estimator.h"
#include "checkpoint/volume_manager.h"
#include "checkpoint/witness_writer.h"
#include "platform/background_task.h"
#include "pool/log_index.h"
#include "storage/manifest.h"

namespace pagepool {
namespace {

// A longer round merges more writes and rewrites each checksum block less often, but the log
// space that it covers becomes free only at its end.
constexpr std::uint64_t kRoundsPerLog = 8;
constexpr std::uint64_t kMaxRoundBlockCount = 1 << 20;  // Keeps the sort under 50 ms.
// The write depth rises from the minimum to the maximum as the round falls this far behind.
constexpr std::uint32_t kMinWriteDepth = 8;
constexpr std::uint64_t kMaxDepthLagPercent = 20;
// The target moves this often, so that the writes of an interval share wake-ups and system calls.
constexpr Duration kPacingInterval = std::chrono::milliseconds(8);
constexpr Duration kRetryDelay = std::chrono::milliseconds(200);
// A forced round with fewer pages measures the syncs rather than the write rate.
constexpr std::uint64_t kMinRatePageCount = 256;

class Checkpointer final : public Service {
 public:
  Checkpointer(Participant& participant, Waker& waker, const DataPaths& paths,
               const PageFiles& files, std::unique_ptr<IoEngine> read_engine,
               std::unique_ptr<IoEngine> write_engine)
      : shared_(participant.get_shared_state()),
        log_(shared_.header->log),
        waker_(waker),
        paths_(paths),
        reader_(participant, files),
        copier_(participant, reader_, files,
                [&waker] { waker.wake_service(ServiceId::kCheckpointer); }),
        log_reader_(shared_, files.log, std::move(read_engine)),
        writer_(paths, std::move(write_engine)),
        volume_manager_(shared_, waker, paths, writer_),
        witness_writer_(shared_, paths),
        hot_page_loader_(participant, files, paths.get_hot_pages_path()),
        hot_page_saver_(shared_, paths.get_hot_pages_path()) {}

  Duration run_step() override {
    witness_writer_.run_step();
    if (hot_page_loader_.is_finished()) hot_page_saver_.run_step();
    reader_.process_completions();
    log_reader_.process_completions();
    const Duration checkpoint_timeout = advance_checkpoint();
    reader_.submit_reads();
    log_reader_.submit_reads();
    return std::min({checkpoint_timeout, volume_manager_.run_step(), reader_.get_sleep_limit(),
                     hot_page_loader_.run_step()});
  }

  void append_io_descriptors(std::vector<int>& descriptors) const override {
    descriptors.push_back(reader_.get_io_descriptor());
    descriptors.push_back(log_reader_.get_io_descriptor());
    descriptors.push_back(writer_.get_io_descriptor());
    descriptors.push_back(hot_page_loader_.get_io_descriptor());
  }

 private:
  [[nodiscard]] bool is_forced() const {
    const Lsn tail_lsn = log_.tail_lsn.load();
    return log_.requested_tail_lsn.load() > tail_lsn || goal_.includes_lsn(tail_lsn);
  }

  // Unless forced, the checkpointer follows the log's head at a fixed distance. Its write rate is
  // then that of the clients, less the pages that they rewrite within that distance.
  [[nodiscard]] Lsn get_target_lsn(Lsn published_lsn) const {
    if (is_forced()) return std::numeric_limits<Lsn>::max();
    const InstanceConfig& config = shared_.get_config();
    const std::uint64_t distance = config.log_block_count * config.checkpoint_start_percent / 100;
    return published_lsn - std::min(published_lsn, distance);
  }

  [[nodiscard]] std::uint32_t get_write_depth(Lsn progress_lsn, Lsn target_lsn) const {
    const std::uint64_t max_lag = shared_.get_config().log_block_count * kMaxDepthLagPercent / 100;
    const std::uint64_t lag = std::min(target_lsn - std::min(target_lsn, progress_lsn), max_lag);
    return kMinWriteDepth + (kMaxVolumeWriteDepth - kMinWriteDepth) * lag / max_lag;
  }

  Duration advance_checkpoint() {
    const TimePoint now = get_time();
    if (const std::optional<Status> outcome = tail_task_.take_result()) finish_round(*outcome, now);
    while (goal_.update_progress(log_.tail_lsn.load()))
      waker_.wake_service(ServiceId::kCoordinator);
    if (tail_task_.is_pending() || now < retry_time_) return kMaxServiceSleep;

    const Lsn published_lsn = log_.published_lsn.load();
    if (now >= next_pacing_time_) {
      next_pacing_time_ = now + kPacingInterval;
      if (std::exchange(observed_lsn_, published_lsn) != published_lsn) last_write_time_ = now;
    }
    const Lsn target_lsn = get_target_lsn(observed_lsn_);
    if (!round_ && std::min(target_lsn, published_lsn) > log_.tail_lsn.load()) {
      start_round(published_lsn, now);
    }
    if (round_) {
      if (log_.files.stops_writes()) round_->abort_round(log_.files.get_error());
      const bool has_work =
          round_->advance({.target_lsn = target_lsn,
                           .write_depth = get_write_depth(round_->get_progress_lsn(), target_lsn),
                           .excluded_volume_id = volume_manager_.get_excluded_volume()});
      publish_remaining_time(target_lsn, now);
      if (has_work) return Duration::zero();
      if (const std::optional<Status> outcome = round_->get_outcome()) {
        *outcome ? persist_tail() : finish_round(*outcome, now);
      }
    }
    const bool is_active = is_forced() || now - last_write_time_ < kMaxServiceSleep;
    return is_active ? next_pacing_time_ - now : kMaxServiceSleep;
  }

  void publish_remaining_time(Lsn target_lsn, TimePoint now) {
    const Lsn progress_lsn = round_->get_progress_lsn();
    estimator_.record_progress(progress_lsn, /*is_behind=*/target_lsn > round_->get_end_lsn(), now);
    log_.remaining_round_time.store_release(
        estimator_.estimate_time(round_->get_end_lsn() - progress_lsn));
  }

  void start_round(Lsn published_lsn, TimePoint now) {
    const Lsn tail_lsn = log_.tail_lsn.load();
    const std::uint64_t block_count =
        std::min(shared_.get_config().log_block_count / kRoundsPerLog, kMaxRoundBlockCount);
    Lsn end_lsn = std::min(tail_lsn + block_count, published_lsn);
    while (end_lsn < published_lsn && LogIndex(shared_).get_key(end_lsn) != kBatchStartKey) {
      ++end_lsn;
    }
    round_ =
        std::make_unique<CheckpointRound>(CheckpointContext{shared_, reader_, copier_, log_reader_,
                                                            writer_, early_checkpoints_, goal_},
                                          tail_lsn, end_lsn);
    forced_start_time_ = is_forced() ? std::optional(now) : std::nullopt;
  }

  void persist_tail() {
    PAGEPOOL_FAILPOINT("checkpointer.before_persist_tail");
    tail_task_.start([this, lsn = round_->get_end_lsn()] { return persist_log_tail(paths_, lsn); },
                     [this] { waker_.wake_service(ServiceId::kCheckpointer); });
  }

  void finish_round(const Status& outcome, TimePoint now) {
    const std::unique_ptr<CheckpointRound> round = std::move(round_);
    if (!outcome) {
      const int system_errno =
          outcome.error().system_errno != 0 ? outcome.error().system_errno : EIO;
      if (log_.checkpoint_errno.exchange(system_errno) != system_errno) {
        log_error("checkpoint failed, and is repeated until it succeeds: {}",
                  outcome.error().message);
      }
      estimator_ = {};
      log_.remaining_round_time.store_release({});
      log_.failed_checkpoint_count.add_as_owner(1);
      retry_time_ = now + kRetryDelay;
      return;
    }
    PAGEPOOL_FAILPOINT("checkpointer.before_publish_tail");
    if (forced_start_time_ && round->get_written_page_count() >= kMinRatePageCount) {
      log_.forced_checkpoint_rate.store(
          static_cast<std::uint64_t>(static_cast<double>(round->get_written_page_count()) /
                                     to_seconds(now - *forced_start_time_)));
    }
    round->update_early_checkpoints();
    log_.checkpoint_errno.store(0);
    log_.tail_lsn.store(round->get_end_lsn());
    waker_.wake_service(ServiceId::kWalWriter);
    waker_.wake_service(ServiceId::kCoordinator);
  }

  const SharedState& shared_;
  LogState& log_;
  Waker& waker_;
  const DataPaths& paths_;
  PageReader reader_;
  PageCopier copier_;
  LogReadAhead log_reader_;
  VolumeFileWriter writer_;
  VolumeManager volume_manager_;
  WitnessWriter witness_writer_;
  HotPageLoader hot_page_loader_;
  HotPageSaver hot_page_saver_;
  EarlyCheckpoints early_checkpoints_{shared_.get_config().log_block_count};
  CheckpointGoal goal_{log_};
  std::unique_ptr<CheckpointRound> round_;
  RoundTimeEstimator estimator_;
  BackgroundTask tail_task_;
  std::optional<TimePoint> forced_start_time_;
  TimePoint retry_time_;
  TimePoint next_pacing_time_;
  Lsn observed_lsn_ = 0;
  TimePoint last_write_time_;
};

}  // namespace

Result<std::unique_ptr<Service>> create_checkpointer(Participant& participant, Waker& waker,
                                                     const DataPaths& paths,
                                                     const PageFiles& files) {
  const IoBackend backend = participant.get_shared_state().get_config().io_backend;
  PAGEPOOL_ASSIGN(auto read_engine, create_io_engine(backend, LogReadAhead::kWindowCount));
  PAGEPOOL_ASSIGN(auto write_engine, create_io_engine(backend, 2 * kMaxVolumeWriteDepth));
  return std::make_unique<Checkpointer>(participant, waker, paths, files, std::move(read_engine),
                                        std::move(write_engine));
}

}  // namespace pagepool
