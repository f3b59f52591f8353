#include "wal/log_appender.h"

#include <algorithm>
#include <cstring>
#include <system_error>

#include "access/page_fetcher.h"
#include "base/failpoint.h"
#include "base/log.h"
#include "platform/file_attributes.h"
#include "storage/log_file.h"

namespace pagepool {
namespace {

constexpr std::uint32_t kMaxConsecutiveFailureCount = 5;
// Only the oldest batches are issued again, so that a slow disk does not get every write twice.
constexpr std::uint32_t kMaxReissuedBatchCount = 4;
// A wal_writer has at most this many writes of one batch in flight.
constexpr std::uint32_t kMaxWritesPerBatch = 2;
// A batch costs about 100 us of CPU time, so a second partial one is in flight only if writes take
// twice this long. See journal/decisions/log-round-trips.md.
constexpr Duration kMinBatchInterval = std::chrono::microseconds(400);
constexpr std::int64_t kMaxPartialBatchCount = 2;
// A flush waits this long for a request of its cycle, which then belongs to a later one.
constexpr Duration kMaxCycleDelay = std::chrono::milliseconds(50);
constexpr std::int64_t kMaxRecordSyncCount = 4;
// A smaller read-back does not repay a huge page.
constexpr std::size_t kMinHugeReadBytes = 128 * kKiB;
constexpr Duration kAppendRetryDelay = std::chrono::milliseconds(40);
constexpr Duration kEraseRetryDelay = std::chrono::milliseconds(200);

}  // namespace

LogAppender::LogAppender(const SharedState& shared, File log_file, std::unique_ptr<IoEngine> engine,
                         WitnessWriter& witness, bool verifies_log, CommitWriter commit_writer,
                         std::unique_ptr<SlotFiles> slots)
    : shared_(shared),
      log_(shared.header->log),
      log_file_(std::make_shared<const File>(std::move(log_file))),
      slots_(std::move(slots)),
      verifies_log_(verifies_log),
      commit_writer_(std::move(commit_writer)),
      witness_(witness),
      excluded_ranges_(log_, shared.get_config()),
      is_predecessor_io_excluded_(excluded_ranges_.try_add_range(
          {log_.oldest_in_flight_lsn.load(), log_.ordered_lsn.load()})),
      engine_(std::move(engine)) {}

void LogAppender::append_batch(const std::shared_ptr<const BufferedBatch>& batch) {
  images_[batch->header.lsn].batch = batch;
}

bool LogAppender::has_unlinked_file() const {
  return is_file_unlinked(*log_file_) || (slots_ && slots_->has_unlinked_file());
}

void LogAppender::follow_member_recorder(MemberRecorder& recorder) {
  member_recorder_ = &recorder;
  commit_writer_.follow_member_record(recorder.get_record(), shared_.header->member);
  witness_.follow_member_record(recorder.get_record());
}

Lsn LogAppender::get_verified_lsn() const {
  Lsn lsn = log_.get_window_lsn();
  for (auto image = images_.lower_bound(lsn); image != images_.end() && image->second.is_durable;
       ++image) {
    lsn = image->second.batch->header.next_lsn;
  }
  return lsn;
}

void LogAppender::publish_member_state() {
  const std::uint64_t sequence = member_recorder_->find_stored_sequence(
      std::min(commit_writer_.get_stored_lsn(), witness_.get_synced_lsn()), get_verified_lsn());
  if (sequence == 0) return;
  witness_.store_acknowledged_lsn(sequence);
  member_recorder_->publish_state(sequence);
}

Lsn LogAppender::get_durable_lsn() const {
  if (member_recorder_ != nullptr) return member_recorder_->get_stored_state().log_rank.end_lsn;
  Lsn lsn = log_.durable_lsn.load();
  for (auto image = images_.lower_bound(lsn); image != images_.end() && image->second.is_durable;
       ++image) {
    const EncodedBatch& batch = *image->second.batch;
    if (!batch.is_empty() && batch.header.next_lsn > commit_writer_.get_stored_lsn()) break;
    lsn = batch.header.next_lsn;
  }
  return lsn;
}

CommitCycle LogAppender::get_commit_cycle() const {
  if (!verifies_log_) return CommitCycle::kUnverified;
  return choose_commit_cycle(commit_writer_.shares_flush(), witness_.shares_flush());
}

void LogAppender::enqueue_records(TimePoint now) {
  // One record then serves all batches of the cycle.
  if (commit_writer_.shares_flush() && has_attempt(IoOperation::kRead, now - kMaxCycleDelay))
    return;
  Lsn lsn = 0;
  for (auto image = images_.lower_bound(log_.durable_lsn.load());
       image != images_.end() && image->second.is_durable; ++image) {
    if (!image->second.batch->is_empty()) lsn = image->second.batch->header.next_lsn;
  }
  if (member_recorder_ != nullptr) lsn = member_recorder_->update_record(get_verified_lsn(), now);
  commit_writer_.enqueue_write(*engine_, lsn, now);
  witness_.raise_copy(lsn, now);
  witness_.enqueue_write(*engine_);
}

bool LogAppender::has_unflushed_record() const {
  return commit_writer_.get_unflushed_lsn() != 0 || witness_.get_unflushed_lsn() != 0;
}

bool LogAppender::has_attempt(IoOperation operation, TimePoint min_start_time,
                              TimePoint max_start_time) const {
  return std::ranges::any_of(attempts_, [=](const auto& element) {
    const Attempt& attempt = element.second;
    return attempt.operation == operation && !attempt.is_obsolete &&
           attempt.start_time > min_start_time && attempt.start_time <= max_start_time;
  });
}

// Whether a flush would miss a request that is about to end, and that would then need another.
bool LogAppender::is_cycle_incomplete(TimePoint now) {
  if (!commit_writer_.shares_flush()) return false;
  const TimePoint min_start_time = now - kMaxCycleDelay;
  if (has_attempt(IoOperation::kRead, min_start_time) ||
      commit_writer_.has_write_since(min_start_time) || witness_.delays_flush(now)) {
    cycle_end_time_.reset();
    return true;
  }
  if (!has_attempt(IoOperation::kWrite, min_start_time, cycle_end_time_.value_or(now)))
    return false;
  cycle_end_time_ = cycle_end_time_.value_or(now);
  return true;
}

// With this many stuck, one more would not end either.
bool LogAppender::needs_record_sync() const {
  return has_unflushed_record() && std::ranges::count_if(attempts_, [](const auto& element) {
                                     return element.second.batch_lsn == kNoBatch;
                                   }) < kMaxRecordSyncCount;
}

// Whether a sync that started after `time` is in flight.
bool LogAppender::has_sync_since(TimePoint time) const {
  return std::ranges::any_of(attempts_, [time](const auto& element) {
    return element.second.start_time > time && element.second.is_sync();
  });
}

bool LogAppender::has_overdue_attempt(Lsn batch_lsn, TimePoint now) const {
  return std::ranges::any_of(attempts_, [=](const auto& element) {
    return element.second.batch_lsn == batch_lsn && !element.second.is_obsolete &&
           now - element.second.start_time >= kIoReissueDelay;
  });
}

void LogAppender::submit_writes(TimePoint now) {
  const bool can_write = member_recorder_ != nullptr
                             ? now >= member_retry_time_
                             : now >= retry_time_ && log_.write_errno.load() == 0;
  if (can_write) enqueue_records(now);
  const bool delays_sync = has_sync_since(now - kIoReissueDelay) || is_cycle_incomplete(now);
  std::uint32_t depth = 0;
  bool is_first_unsynced = true;  // All earlier batches are durable or being read back.
  TimePoint wait_start_time;
  for (auto& [lsn, image] : images_) {
    if (image.is_durable) continue;
    image.start_time = image.start_time.value_or(now);
    if (++depth == 1) wait_start_time = *image.start_time;
    const bool can_sync =
        is_first_unsynced && !delays_sync && !has_sync_since(now - kIoReissueDelay);
    is_first_unsynced &= image.read_count != 0;
    const bool is_overdue = depth <= kMaxReissuedBatchCount && image.in_flight_count == 1 &&
                            has_overdue_attempt(lsn, now);
    if ((image.in_flight_count != 0 && !is_overdue) || now < retry_time_) continue;
    if (!try_open_target(lsn, image, now)) continue;
    if (image.first_sync_tag) {
      if (can_sync) enqueue_sync(lsn, now);
      continue;
    }
    if (is_overdue) log_.reissued_batch_count.add_as_owner(1);
    image.has_predecessor_io |= has_predecessor_io_;
    // A durable write covers nothing else, because it can bypass the disk's cache.
    const bool shares_sync =
        commit_writer_.shares_flush() && (has_unflushed_record() || lsn != images_.rbegin()->first);
    enqueue_request(can_sync && !shares_sync ? IoOperation::kDurableWrite : IoOperation::kWrite,
                    lsn, now);
  }
  if (can_write && needs_record_sync() && !has_sync_since(now - kIoReissueDelay) &&
      !is_cycle_incomplete(now))
    enqueue_sync(kNoBatch, now);
  shared_.header->disk_queue.log_wait_start_time.store_release(wait_start_time);
  engine_->submit_requests();
}

AlignedBuffer LogAppender::take_read_back_buffer(std::size_t size_bytes) {
  if (size_bytes < kMinHugeReadBytes) return AlignedBuffer(size_bytes);
  AlignedBuffer buffer;
  if (!huge_read_buffers_.empty()) {
    buffer = std::move(huge_read_buffers_.back());
    huge_read_buffers_.pop_back();
  }
  return buffer.get_bytes().size() >= size_bytes ? std::move(buffer)
                                                 : allocate_huge_buffer(size_bytes);
}

bool LogAppender::try_open_target(Lsn batch_lsn, BatchImage& image, TimePoint now) {
  if (image.target.file) return true;
  Result<LogTarget> target =
      slots_ ? slots_->open_target(batch_lsn)
             : LogTarget{log_file_, shared_.get_config().get_log_offset_bytes(batch_lsn)};
  if (target) {
    image.target = std::move(*target);
    return true;
  }
  log_warning("{}", target.error().message);
  handle_failure(target.error().system_errno != 0 ? target.error().system_errno : EIO,
                 log_file_->get_path(), failure_count_, now);
  return false;
}

void LogAppender::enqueue_request(IoOperation operation, Lsn batch_lsn, TimePoint now,
                                  std::uint64_t sync_tag) {
  BatchImage& image = images_.at(batch_lsn);
  ++image.in_flight_count;
  Attempt attempt{operation, batch_lsn, failure_count_, now, sync_tag};
  attempt.target = image.target;
  attempt.batch = image.batch;
  std::span<std::byte> buffer = image.batch->get_blocks();
  if (operation == IoOperation::kRead) {
    ++image.read_count;
    attempt.read_back_buffer = take_read_back_buffer(buffer.size());
    buffer = attempt.read_back_buffer.get_bytes().first(buffer.size());
  }
  engine_->enqueue_request({.operation = operation,
                            .descriptor = image.target.file->get_descriptor(),
                            .offset_bytes = image.target.offset_bytes,
                            .buffer = buffer,
                            .tag = next_tag_});
  attempts_.emplace(next_tag_++, std::move(attempt));
}

void LogAppender::enqueue_sync(Lsn batch_lsn, TimePoint now) {
  if (batch_lsn != kNoBatch) ++images_.at(batch_lsn).in_flight_count;
  const LogTarget target =
      batch_lsn != kNoBatch ? images_.at(batch_lsn).target : LogTarget{log_file_};
  cycle_end_time_.reset();
  engine_->enqueue_request({.operation = IoOperation::kSyncData,
                            .descriptor = target.file->get_descriptor(),
                            .tag = next_tag_});
  attempts_.emplace(next_tag_++,
                    Attempt{.operation = IoOperation::kSyncData,
                            .batch_lsn = batch_lsn,
                            .failure_count = failure_count_,
                            .start_time = now,
                            .commit_lsn = commit_writer_.get_unflushed_lsn(),
                            .witness_lsn = witness_.get_unflushed_lsn(),
                            .witness_replacement_count = witness_.get_replacement_count(),
                            .target = target});
}

void LogAppender::process_completions(TimePoint now) {
  engine_->reap_completions(completions_);
  for (const IoCompletion& completion : completions_) handle_completion(completion, now);
  if (member_recorder_ != nullptr) publish_member_state();
  release_published_images(now);
}

void LogAppender::handle_completion(const IoCompletion& completion, TimePoint now) {
  if (WitnessWriter::owns_tag(completion.tag)) return witness_.handle_completion(completion, now);
  if (CommitWriter::owns_tag(completion.tag)) {
    PAGEPOOL_FAILPOINT("wal_writer.after_commit_record");
    if (const int system_errno = commit_writer_.handle_completion(completion); system_errno != 0)
      handle_failure(system_errno, commit_writer_.get_path(), failure_count_, now);
    return;
  }
  Attempt attempt = std::move(attempts_.extract(completion.tag).mapped());
  if (attempt.is_obsolete) {
    // A failed sync may have discarded the writes that have followed the abandoned one.
    if (attempt.is_sync() && completion.result < 0)
      handle_failure(completion.get_errno(0), attempt.target.file->get_path(),
                     attempt.failure_count, now);
    return;
  }
  if (attempt.operation == IoOperation::kSyncData) {
    if (attempt.batch_lsn != kNoBatch) --images_.at(attempt.batch_lsn).in_flight_count;
    if (const int system_errno = completion.get_errno(0); system_errno != 0)
      return handle_failure(system_errno, attempt.target.file->get_path(), attempt.failure_count,
                            now);
    return handle_flush(attempt, completion.tag, now);
  }
  BatchImage& image = images_.at(attempt.batch_lsn);
  --image.in_flight_count;
  const int system_errno = completion.get_errno(image.batch->bytes.size());
  if (attempt.operation == IoOperation::kRead) {
    handle_read(image, attempt, system_errno, now);
    if (image.batch->bytes.size() >= kMinHugeReadBytes)
      huge_read_buffers_.push_back(std::move(attempt.read_back_buffer));
    return;
  }
  if (system_errno != 0)
    return handle_failure(system_errno, attempt.target.file->get_path(), attempt.failure_count,
                          now);
  if (attempt.failure_count != failure_count_) return;
  average_write_latency_ += (now - attempt.start_time - average_write_latency_) / 8;
  if (attempt.operation == IoOperation::kDurableWrite)
    return handle_sync(attempt.batch_lsn, completion.tag, now);
  image.first_sync_tag = image.first_sync_tag.value_or(next_tag_);
}

void LogAppender::handle_flush(const Attempt& attempt, std::uint64_t sync_tag, TimePoint now) {
  if (attempt.failure_count != failure_count_) return;
  commit_writer_.handle_flush(attempt.commit_lsn);
  witness_.handle_flush(attempt.witness_lsn, attempt.witness_replacement_count);
  for (const auto& [lsn, image] : images_) {
    if (image.first_sync_tag && *image.first_sync_tag <= sync_tag &&
        image.target.file_index == attempt.target.file_index) {
      handle_sync(lsn, sync_tag, now);
    }
  }
}

void LogAppender::mark_durable(BatchImage& image, TimePoint now) {
  if (std::exchange(image.is_durable, true)) return;
  const Duration latency = now - image.start_time.value_or(now);
  shared_.header->latency.record_sample(LatencyKind::kLogWrite, /*slot_index=*/0, latency);
}

// Nobody learns the result of a predecessor's sync.
void LogAppender::handle_sync(Lsn batch_lsn, std::uint64_t sync_tag, TimePoint now) {
  PAGEPOOL_FAILPOINT("wal_writer.after_sync");
  BatchImage& image = images_.at(batch_lsn);
  image.has_overlapped_sync = image.has_predecessor_io || has_sync_since(TimePoint::min());
  if (!verifies_log_ && !image.has_overlapped_sync) mark_durable(image, now);
  if (!image.is_durable && sync_tag < image.first_counted_sync_tag) return;
  image.first_sync_tag.reset();
  if (image.is_durable) return;
  image.late_write_count = std::max(image.late_write_count, count_late_writes(batch_lsn));
  enqueue_request(IoOperation::kRead, batch_lsn, now, sync_tag);
}

// Counts the writes of the batch that can follow a failed sync whose result is still unknown.
std::uint32_t LogAppender::count_late_writes(Lsn batch_lsn) const {
  const bool has_predecessor_io = images_.at(batch_lsn).has_predecessor_io;
  const auto sync_count = std::ranges::count_if(
      attempts_, [](const auto& element) { return element.second.is_sync(); });
  std::uint32_t count =
      has_predecessor_io && batch_lsn < predecessor_end_lsn_ ? kMaxWritesPerBatch : 0;
  for (const auto& [tag, attempt] : attempts_) {
    // A durable write precedes its own sync.
    if (attempt.batch_lsn == batch_lsn && attempt.is_write() && !attempt.is_obsolete &&
        (verifies_log_ || has_predecessor_io || sync_count > (attempt.is_sync() ? 1 : 0))) {
      ++count;
    }
  }
  return count;
}

void LogAppender::handle_read(BatchImage& image, const Attempt& attempt, int system_errno,
                              TimePoint now) {
  PAGEPOOL_FAILPOINT("wal_writer.after_read_back");
  --image.read_count;
  if (system_errno != 0 && !image.has_overlapped_sync) {
    // An unreadable sector is no sign of a discarded write, and must not stop all writes. The batch
    // is written and synced once more instead.
    if (attempt.failure_count == failure_count_ && std::exchange(image.was_unreadable, true))
      mark_durable(image, now);
    return;
  }
  const std::span<const std::byte> stored_bytes = attempt.read_back_buffer.get_bytes();
  if (system_errno == 0 && !stored_bytes.empty() &&
      std::memcmp(stored_bytes.data(), image.batch->bytes.data(), image.batch->bytes.size()) != 0) {
    system_errno = EIO;
  }
  if (system_errno != 0)
    return handle_failure(system_errno, attempt.target.file->get_path(), attempt.failure_count,
                          now);
  if (attempt.failure_count == failure_count_) handle_matching_read(image, attempt.sync_tag, now);
}

void LogAppender::handle_matching_read(BatchImage& image, std::uint64_t sync_tag, TimePoint now) {
  if (image.is_durable || sync_tag < image.first_counted_sync_tag) return;
  if (++image.matching_read_count > image.late_write_count) return mark_durable(image, now);
  image.first_sync_tag = image.first_counted_sync_tag = next_tag_;
}

// A failed sync may have discarded the data of any write that was in flight beside it, even one
// that reports success. So every unpublished batch is written again.
void LogAppender::handle_failure(int system_errno, const std::string& path,
                                 std::uint64_t start_failure_count, TimePoint now) {
  ++failure_count_;
  commit_writer_.forget_unflushed_writes();
  witness_.forget_unflushed_writes();
  for (auto image = images_.lower_bound(log_.get_window_lsn()); image != images_.end(); ++image) {
    image->second.is_durable = false;
    image->second.first_sync_tag.reset();
    image->second.matching_read_count = 0;
  }
  if (start_failure_count >= last_counted_failure_) {
    last_counted_failure_ = failure_count_;
    log_warning("cannot write '{}': {}", path, std::generic_category().message(system_errno));
    // ECANCELED means that io_uring could not create a thread, which says nothing about the disk.
    if (system_errno != ECANCELED && ++consecutive_failure_count_ == kMaxConsecutiveFailureCount)
      stop_errno_ = system_errno;
  }
  member_retry_time_ = now + kAppendRetryDelay;
  retry_time_ = stop_errno_ == 0 ? now + kAppendRetryDelay : TimePoint::max();
}

// Requires that only reads are in flight, or that the image's segment is being replaced.
LogAppender::ImageIterator LogAppender::remove_image(ImageIterator image) {
  for (auto& [tag, attempt] : attempts_) attempt.is_obsolete |= attempt.batch_lsn == image->first;
  return images_.erase(image);
}

void LogAppender::release_published_images(TimePoint now) {
  const Lsn published_lsn = log_.published_lsn.load();
  const Lsn window_lsn = log_.get_window_lsn();
  for (auto image = images_.begin(); image != images_.end() && image->first < window_lsn;) {
    if (auto& [lsn, published] = *image; published.in_flight_count != published.read_count) {
      if (!published.is_excluded && has_overdue_attempt(lsn, now)) {
        published.is_excluded = excluded_ranges_.try_add_range(
            {lsn, lsn + published.batch->bytes.size() / kBlockSizeBytes});
      }
      ++image;
      continue;
    }
    consecutive_failure_count_ = 0;
    image = remove_image(image);
  }
  if (slots_) {
    slots_->close_slots(published_lsn);
    has_predecessor_io_ = slots_->has_predecessor_io();
    // A write to a published slot can only store the same bytes again, and its lock delays a reuse.
    return log_.oldest_in_flight_lsn.store_release(published_lsn);
  }
  if (has_predecessor_io_) has_predecessor_io_ = log_file_->is_locked_by_others().value_or(true);
  if (!has_predecessor_io_)
    excluded_ranges_.remove_ended_ranges([this](Lsn lsn) { return images_.contains(lsn); });
  if (has_predecessor_io_ && !is_predecessor_io_excluded_) return;
  const auto oldest =
      std::ranges::find_if(images_, [](const auto& image) { return !image.second.is_excluded; });
  log_.oldest_in_flight_lsn.store_release(
      oldest == images_.end() ? published_lsn : std::min(published_lsn, oldest->first));
}

// Whether a write is in flight that would undo the erasure from `first_lsn` on.
bool LogAppender::has_abandoned_io(Lsn first_lsn) const {
  const bool includes_predecessors = first_lsn < predecessor_end_lsn_;
  if ((includes_predecessors && commit_writer_.has_predecessor_io()) ||
      commit_writer_.has_write_above(first_lsn)) {
    return true;
  }
  if (slots_) return false;  // It reaches only a segment that the log leaves.
  return (includes_predecessors && has_predecessor_io_) ||
         std::any_of(images_.lower_bound(first_lsn), images_.end(), [](const auto& image) {
           return image.second.in_flight_count != image.second.read_count;
         });
}

// A late write of an abandoned batch would replace the zeros, so they wait until there is none. One
// of a published batch reaches only its own blocks, or blocks that an empty batch skips. The commit
// file is lowered first, because a start refuses a log that ends below it.
bool LogAppender::try_erase_abandoned_batches(TimePoint now,
                                              std::function<Status(Lsn)> prepare_erasure) {
  const Lsn first_lsn = log_.get_window_lsn();
  if (const std::optional<Status> result = erase_task_.take_result(); result && *result)
    has_finished_erase_task_ = true;
  if (has_finished_erase_task_) {
    if (slots_ && first_lsn < log_.ordered_lsn.load() && !slots_->try_replace_slots(first_lsn))
      return false;
    has_finished_erase_task_ = false;
    stop_errno_ = 0;
    consecutive_failure_count_ = 0;
    retry_time_ = now;
    commit_writer_.handle_reset();
    return true;
  }
  if (erase_task_.is_pending() || now < erase_time_ || has_abandoned_io(first_lsn)) return false;
  for (auto image = images_.lower_bound(first_lsn); image != images_.end();)
    image = remove_image(image);
  erase_time_ = now + kEraseRetryDelay;
  erase_task_.start(
      [this, prepare_erasure = std::move(prepare_erasure), first_lsn,
       end_lsn = log_.ordered_lsn.load(),
       reset_commit_file =
           commit_writer_.prepare_reset(first_lsn, first_lsn < predecessor_end_lsn_),
       has_other_sync =
           verifies_log_ || has_predecessor_io_ || has_sync_since(TimePoint::min())]() -> Status {
        const std::uint64_t block_count = shared_.get_config().log_block_count;
        if (first_lsn < end_lsn) PAGEPOOL_TRY(reset_commit_file());
        if (prepare_erasure) PAGEPOOL_TRY(prepare_erasure(first_lsn));
        if (slots_) return {};
        PAGEPOOL_TRY(erase_log_range(*log_file_, block_count, first_lsn, end_lsn));
        return has_other_sync
                   ? check_log_range_is_erased(*log_file_, block_count, first_lsn, end_lsn)
                   : Status();
      },
      [] {});
  return false;
}

bool LogAppender::accepts_partial_batch(TimePoint now) const {
  if (commit_writer_.shares_flush()) {
    // One starts with the cycle's read-backs. A second starts with its records, which is the last
    // moment at which it does not delay the flush.
    const std::int64_t unflushed_count = std::ranges::count_if(images_, [](const auto& image) {
      return !image.second.is_durable && image.second.read_count == 0;
    });
    return !has_sync_since(now - kMaxCycleDelay) &&
           unflushed_count < (has_attempt(IoOperation::kRead, now - kMaxCycleDelay) ? 1 : 2);
  }
  const std::int64_t unwritten_count = std::ranges::count_if(images_, [](const auto& image) {
    return !image.second.is_durable && !image.second.first_sync_tag && image.second.read_count == 0;
  });
  return unwritten_count < std::clamp<std::int64_t>(average_write_latency_ / kMinBatchInterval, 1,
                                                    kMaxPartialBatchCount);
}

}  // namespace pagepool
