#include "wal/witness_writer.h"

#include <algorithm>

#include "base/failpoint.h"
#include "base/log.h"
#include "storage/encoding.h"

namespace pagepool {
namespace {

// A request waits this long for progress of the copy, so that a stuck state directory fails none.
constexpr Duration kWitnessTimeout = std::chrono::milliseconds(50);
// The first copy of a start also needs a new name, and is the first to have its epoch.
constexpr Duration kFirstCopyTimeout = std::chrono::milliseconds(500);
constexpr Duration kUnawaitedWriteInterval = std::chrono::milliseconds(100);
constexpr Duration kReplacementRetryDelay = std::chrono::milliseconds(200);
constexpr Duration kWitnessCheckInterval = std::chrono::seconds(1);
constexpr Duration kTimeoutReportInterval = std::chrono::minutes(1);

}  // namespace

WitnessWriter::WitnessWriter(const SharedState& shared, const Waker& waker, HostWitness witness,
                             std::optional<FileAttributes> flushed_log)
    : log_(shared.header->log),
      waker_(waker),
      witness_(std::move(witness)),
      flushed_log_(flushed_log),
      flush_policy_(shared.get_config().shared_flush),
      has_failed_(log_.witness.health.load() == WitnessHealth::kFailing),
      timeout_(log_.recorded_batch_count.load() == 0 ? kFirstCopyTimeout : kWitnessTimeout) {}

void WitnessWriter::run_step(bool is_awaited, TimePoint now) {
  if (!witness_.is_enabled()) return log_.witness.health.store_release(WitnessHealth::kFailing);
  is_awaited_ = is_awaited;
  if (now >= mapping_check_time_) {
    mapping_check_time_ = now + kWitnessCheckInterval;
    repair_mapped_file();
  }
  if (!thread_ && now >= retry_time_) {
    thread_ = IsolatedThread::start(waker_)
                  .or_else([&](const Error& error) { handle_failure(error, now); })
                  .value_or(nullptr);
  }
  if (job_ != Job::kNone) {
    if (const std::optional<Status> result = thread_->take_result()) finish_job(*result, now);
  }
  start_next_job(now);
}

// The start has reported a /dev/shm that takes no file.
void WitnessWriter::repair_mapped_file() {
  if (witness_.repair_mapped_file().value_or(false))
    log_info("created the host witness in '{}' again", kMappedWitnessDirectory);
}

void WitnessWriter::encode_block(Lsn lsn, std::span<std::byte> bytes) const {
  std::ranges::fill(bytes, std::byte{0});
  store_record(witness_.make_block(lsn), bytes);
  if (member_record_ != nullptr) encode_member_record(*member_record_, bytes);
}

// Outside a group only the first sector changes, so one block suffices.
bool WitnessWriter::try_choose_block() {
  static_assert(RecordSlots::kSlotCount == kMemberWitnessBlockCount);
  if (member_record_ == nullptr) return true;
  for (std::uint32_t count = 0; count < RecordSlots::kSlotCount; ++count) {
    block_index_ = (block_index_ + 1) % RecordSlots::kSlotCount;
    if (member_slots_.is_reusable(block_index_, synced_lsn_)) return true;
  }
  return false;
}

void WitnessWriter::record_write(Lsn lsn) {
  written_lsn_ = std::max(written_lsn_, lsn);
  member_slots_.record_write(block_index_, lsn);
}

void WitnessWriter::raise_copy(Lsn lsn, TimePoint now) {
  if (!is_awaited_ || lsn <= requested_lsn_) return;
  requested_lsn_ = lsn;
  start_next_job(now);
}

bool WitnessWriter::try_acknowledge(Lsn lsn, TimePoint now) {
  const Lsn acknowledged_lsn = witness_.get_acknowledged_lsn();
  if (!witness_.is_enabled() || lsn == acknowledged_lsn) return true;
  if (lsn < acknowledged_lsn) {
    needs_replacement_ = true;  // A member with an older disk has begun to write again.
  } else if (is_awaited_ && !has_failed_) {
    raise_copy(lsn, now);
    const bool is_synced = lsn <= synced_lsn_;
    if (!is_synced && (lsn <= written_lsn_ || !has_timed_out(now))) {
      delay_start_time_ = delay_start_time_.value_or(now);
      return false;
    }
    const Duration delay = now - delay_start_time_.value_or(now);
    if (!is_synced || std::exchange(sampled_lsn_, synced_lsn_) != synced_lsn_)
      record_delay(is_synced ? delay : kWitnessTimeout);
  }
  delay_start_time_.reset();
  witness_.store_acknowledged_lsn(lsn);
  PAGEPOOL_FAILPOINT("wal_writer.after_witness");
  return true;
}

bool WitnessWriter::try_lower_copy() {
  requested_lsn_ = 0;
  delay_start_time_.reset();
  if (log_.witness.max_copy_lsn.load() <= log_.published_lsn.load()) return true;
  needs_replacement_ |= job_ != Job::kReplace;
  return false;
}

bool WitnessWriter::has_timed_out(TimePoint now) {
  timeout_start_time_ = timeout_start_time_.value_or(now);
  if (now - *timeout_start_time_ < timeout_) return false;
  if (now >= timeout_report_time_ && member_record_ == nullptr) {
    timeout_report_time_ = now + kTimeoutReportInterval;
    log_info("a sync of the host witness takes over {}; writes do not wait for it",
             format_duration(timeout_));
  }
  return true;
}

void WitnessWriter::record_delay(Duration delay) {
  delay_.record_delay(delay);
  log_.witness.delay.store_release(delay_.get_average_delay());
  const WitnessHealth health = delay_.is_slow() ? WitnessHealth::kSlow : WitnessHealth::kOk;
  if (log_.witness.health.load() == health) return;
  log_.witness.health.store_release(health);
  if (!delay_.is_slow()) return log_info("the host witness no longer delays writes");
  log_warning("each write waits about {} longer for the host witness in '{}'; {}",
              format_duration(delay_.get_average_delay()), witness_.get_state_directory(),
              kSlowWitnessRemedy);
}

void WitnessWriter::start_next_job(TimePoint now) {
  if (!thread_ || job_ != Job::kNone) return;
  const Lsn acknowledged_lsn = get_min_lsn();
  if (needs_replacement_) {
    if (now < retry_time_) return;
    needs_replacement_ = false;
    ++replacement_count_;
    direct_file_.reset();
    synced_lsn_ = std::min(synced_lsn_, acknowledged_lsn);  // The new copy has no more.
    forget_unflushed_writes();
    return start_job(Job::kReplace, acknowledged_lsn);
  }
  if (now >= copy_check_time_) return start_job(Job::kCheck, 0);
  if (direct_write_ && direct_write_->file == direct_file_) return;
  if (requested_lsn_ > written_lsn_) {
    if (!shares_flush()) start_job(Job::kWrite, std::max(requested_lsn_, acknowledged_lsn));
  } else if (acknowledged_lsn > written_lsn_ && now >= unawaited_write_time_) {
    unawaited_write_time_ = now + kUnawaitedWriteInterval;
    start_job(Job::kWrite, acknowledged_lsn);
  }
}

void WitnessWriter::start_job(Job job, Lsn lsn) {
  if (job == Job::kWrite) {
    if (!try_choose_block()) return;
    log_.witness.max_copy_lsn.store_maximum(requested_lsn_);
  }
  const bool has_all_blocks = job == Job::kReplace && member_record_ != nullptr;
  job_bytes_.resize((has_all_blocks ? kMemberWitnessBlockCount : 1) * kBlockSizeBytes);
  for (std::size_t offset = 0; offset < job_bytes_.size(); offset += kBlockSizeBytes)
    encode_block(lsn, std::span(job_bytes_).subspan(offset, kBlockSizeBytes));
  job_ = job;
  job_lsn_ = lsn;
  thread_->start_job([this] { return run_job(); });
}

Status WitnessWriter::run_job() {
  if (job_ == Job::kCheck) {
    if (witness_.is_copy_linked(copy_)) return {};
    return make_error(ErrorCode::kNotFound, "the host witness '{}' was removed or replaced",
                      copy_.get_path());
  }
  if (job_ == Job::kWrite) {
    PAGEPOOL_TRY(copy_.write_at(block_index_ * kBlockSizeBytes, job_bytes_));
    return copy_.sync_data();
  }
  PAGEPOOL_ASSIGN(copy_, witness_.replace_copy(job_bytes_));
  flush_sharing_copy_.reset();
  if (flushed_log_ && can_share_flush(copy_, *flushed_log_, flush_policy_)) {
    PAGEPOOL_ASSIGN(flush_sharing_copy_, get_file_attributes(copy_));
  }
  return {};
}

void WitnessWriter::finish_job(const Status& result, TimePoint now) {
  const Job job = std::exchange(job_, Job::kNone);
  if (job != Job::kWrite) copy_check_time_ = now + kWitnessCheckInterval;
  if (job == Job::kCheck) {
    if (result) return;
    log_warning("{}; creating it again", result.error().message);
    needs_replacement_ = true;
    return;
  }
  timeout_ = kWitnessTimeout;
  timeout_start_time_.reset();
  if (!result) return handle_failure(result.error(), now);
  written_lsn_ = synced_lsn_ = job_lsn_;
  if (job == Job::kReplace) member_slots_ = {};
  record_write(job_lsn_);
  if (job == Job::kReplace) adopt_new_copy();
}

void WitnessWriter::adopt_new_copy() {
  log_.witness.max_copy_lsn.store(0);
  if (std::exchange(has_failed_, false)) log_info("the host witness can be written again");
  if (!delay_.is_slow()) log_.witness.health.store(WitnessHealth::kOk);
  if (!flush_sharing_copy_) return;
  // It is on the log's file system, so this call stalls only when the log does.
  Result<File> file = File::open_path(copy_.get_path(), O_WRONLY | O_DIRECT | O_NONBLOCK);
  if (file &&
      get_file_attributes(*file).value_or(FileAttributes()).is_same_file(*flush_sharing_copy_)) {
    direct_file_ = std::make_shared<const File>(std::move(*file));
  }
}

void WitnessWriter::handle_failure(const Error& error, TimePoint now) {
  needs_replacement_ = true;
  retry_time_ = now + kReplacementRetryDelay;
  delay_ = {};
  log_.witness.health.store(WitnessHealth::kFailing);
  if (std::exchange(has_failed_, true)) return;
  if (member_record_ != nullptr) {
    return log_error("{}; this member confirms no batch and grants no vote without its witness; {}",
                     error.message, kFailingWitnessRemedy);
  }
  log_warning(
      "{}; writes do not wait for the host witness, so a rollback of the data directory can go "
      "undetected; {}",
      error.message, kFailingWitnessRemedy);
}

void WitnessWriter::enqueue_write(IoEngine& engine) {
  if (!shares_flush() || direct_write_ || needs_replacement_ || job_ == Job::kWrite ||
      requested_lsn_ <= written_lsn_ || !try_choose_block()) {
    return;
  }
  log_.witness.max_copy_lsn.store_maximum(requested_lsn_);
  direct_write_ = {direct_file_, std::max(requested_lsn_, get_min_lsn())};
  encode_block(direct_write_->lsn, direct_buffer_.get_bytes());
  engine.enqueue_request({.operation = IoOperation::kWrite,
                          .descriptor = direct_file_->get_descriptor(),
                          .offset_bytes = block_index_ * kBlockSizeBytes,
                          .buffer = direct_buffer_.get_bytes(),
                          .tag = kTag});
}

void WitnessWriter::handle_completion(const IoCompletion& completion, TimePoint now) {
  const std::optional<DirectWrite> write = std::exchange(direct_write_, std::nullopt);
  timeout_start_time_.reset();
  if (!write || write->file != direct_file_) return;
  if (const int system_errno = completion.get_errno(kBlockSizeBytes); system_errno != 0) {
    return handle_failure(
        make_system_error(system_errno, "cannot write '{}'", write->file->get_path()).value(), now);
  }
  record_write(write->lsn);
}

void WitnessWriter::forget_unflushed_writes() {
  written_lsn_ = synced_lsn_;
  member_slots_.forget_writes(synced_lsn_);
  if (direct_write_) direct_write_->lsn = 0;
}

}  // namespace pagepool
