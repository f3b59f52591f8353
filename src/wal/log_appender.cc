#include "wal/log_appender.h"

#include <algorithm>
#include <system_error>

#include "access/page_fetcher.h"
#include "base/log.h"
#include "wal/batch_record.h"

namespace pagepool {
namespace {

constexpr std::uint32_t kMaxConsecutiveFailureCount = 5;
constexpr Duration kAppendRetryDelay = std::chrono::milliseconds(40);

}  // namespace

LogAppender::LogAppender(Participant& participant, File log_file, std::unique_ptr<IoEngine> engine)
    : shared_(participant.get_shared_state()),
      log_(shared_.header->log),
      participant_(participant),
      log_file_(std::move(log_file)),
      header_{.instance_id = shared_.get_config().instance_id,
              .epoch = shared_.get_config().start_epoch},
      engine_(std::move(engine)) {}

AlignedBuffer LogAppender::take_buffer(std::size_t size_bytes) {
  AlignedBuffer buffer;
  if (!spare_buffers_.empty()) {
    buffer = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
  }
  if (buffer.get_bytes().size() < size_bytes) buffer = allocate_huge_buffer(size_bytes);
  return buffer;
}

std::uint32_t LogAppender::prepare_batch(const BatchRecord& batch) {
  header_.lsn = batch.lsn;
  header_.next_lsn = batch.next_lsn;
  header_.durable_lsn = batch.durable_lsn;
  header_.previous_checksum = batch.previous_checksum;
  header_.volume_record.reset();
  if (batch.volume_record_number != 0)
    header_.volume_record = shared_.header->volume_operation.record;
  header_.pages.clear();
  visit_logged_pages(shared_, batch, [this](const StagedPage& page, Lsn /*lsn*/) {
    header_.pages.push_back({page.key, page.checksum});
  });
  const std::size_t page_size_bytes = shared_.get_config().page_size_bytes;
  const std::size_t header_bytes = get_header_block_count(header_.pages.size()) * kBlockSizeBytes;
  BatchImage& image = images_[batch.lsn];
  image.size_bytes = header_bytes + header_.pages.size() * page_size_bytes;
  image.buffer = take_buffer(image.size_bytes);
  const std::span<std::byte> bytes = image.buffer.get_bytes();
  visit_logged_pages(shared_, batch, [&](const StagedPage& page, Lsn lsn) {
    copy_shared_bytes(&bytes[(lsn - batch.lsn) * kBlockSizeBytes],
                      participant_.get_mapping().get_frame_data(page.frame.index), page_size_bytes);
    participant_.report_progress();
  });
  summary_writer_.add_header(header_);
  return encode_batch_header(header_, bytes.first(header_bytes));
}

// Whether a sync that started after `time` is in flight.
bool LogAppender::has_sync_since(TimePoint time) const {
  return std::ranges::any_of(attempts_, [time](const auto& element) {
    const Attempt& attempt = element.second;
    return attempt.start_time > time && (attempt.operation == IoOperation::kSyncData ||
                                         attempt.operation == IoOperation::kDurableWrite);
  });
}

bool LogAppender::has_overdue_attempt(Lsn batch_lsn, TimePoint now) const {
  return std::ranges::any_of(attempts_, [=](const auto& element) {
    return element.second.batch_lsn == batch_lsn &&
           now - element.second.start_time >= kIoReissueDelay;
  });
}

void LogAppender::submit_writes(TimePoint now) {
  std::uint32_t depth = 0;
  for (auto& [lsn, image] : images_) {
    if (image.is_durable) continue;
    ++depth;
    const bool can_sync = depth == 1 && !has_sync_since(now - kIoReissueDelay);
    const bool is_overdue =
        depth <= kNormalLogDepth && image.in_flight_count == 1 && has_overdue_attempt(lsn, now);
    if ((image.in_flight_count != 0 && !is_overdue) || now < retry_time_) continue;
    if (image.first_sync_tag) {
      if (can_sync) enqueue_request(IoOperation::kSyncData, lsn, now);
      continue;
    }
    if (is_overdue) log_.reissued_batch_count.add_as_owner(1);
    image.has_predecessor_io |= has_predecessor_io_;
    enqueue_request(can_sync ? IoOperation::kDurableWrite : IoOperation::kWrite, lsn, now);
  }
  engine_->submit_requests();
}

void LogAppender::enqueue_request(IoOperation operation, Lsn batch_lsn, TimePoint now) {
  BatchImage& image = images_.at(batch_lsn);
  ++image.in_flight_count;
  Attempt attempt{operation, batch_lsn, failure_count_, now};
  std::span<std::byte> buffer = image.buffer.get_bytes();
  if (operation == IoOperation::kRead) {
    attempt.read_back_buffer = AlignedBuffer(image.size_bytes);
    buffer = attempt.read_back_buffer.get_bytes();
  }
  engine_->enqueue_request(
      {.operation = operation,
       .descriptor = log_file_.get_descriptor(),
       .offset_bytes = shared_.get_config().get_log_offset_bytes(batch_lsn),
       .buffer = buffer.first(operation == IoOperation::kSyncData ? 0 : image.size_bytes),
       .tag = next_tag_});
  attempts_.emplace(next_tag_++, std::move(attempt));
}

void LogAppender::process_completions(TimePoint now) {
  engine_->reap_completions(completions_);
  for (const IoCompletion& completion : completions_) handle_completion(completion, now);
  release_published_images();
}

void LogAppender::handle_completion(const IoCompletion& completion, TimePoint now) {
  const Attempt attempt = std::move(attempts_.extract(completion.tag).mapped());
  BatchImage& image = images_.at(attempt.batch_lsn);
  --image.in_flight_count;
  const std::span<const std::byte> stored_bytes = attempt.read_back_buffer.get_bytes();
  int system_errno =
      completion.get_errno(attempt.operation == IoOperation::kSyncData ? 0 : image.size_bytes);
  if (system_errno == 0 &&
      !std::equal(stored_bytes.begin(), stored_bytes.end(), image.buffer.get_bytes().begin())) {
    system_errno = EIO;
  }
  if (system_errno != 0) return handle_failure(system_errno, attempt, now);
  if (attempt.failure_count != failure_count_) return;
  switch (attempt.operation) {
    case IoOperation::kRead:
      image.is_durable = true;
      break;
    case IoOperation::kWrite:
      image.first_sync_tag = image.first_sync_tag.value_or(next_tag_);
      break;
    case IoOperation::kDurableWrite:
      handle_sync(attempt.batch_lsn, now);
      break;
    case IoOperation::kSyncData:
      for (const auto& [lsn, other] : images_) {
        if (other.first_sync_tag && *other.first_sync_tag <= completion.tag) handle_sync(lsn, now);
      }
  }
}

// Nobody learns the result of a predecessor's sync.
void LogAppender::handle_sync(Lsn batch_lsn, TimePoint now) {
  BatchImage& image = images_.at(batch_lsn);
  image.first_sync_tag.reset();
  image.is_durable |= !image.has_predecessor_io && !has_sync_since(TimePoint::min());
  if (!image.is_durable) enqueue_request(IoOperation::kRead, batch_lsn, now);
}

// A failed sync may have discarded the data of any write that was in flight beside it, even one
// that reports success. So every unpublished batch is written again.
void LogAppender::handle_failure(int system_errno, const Attempt& attempt, TimePoint now) {
  ++failure_count_;
  for (auto image = images_.lower_bound(log_.published_lsn.load()); image != images_.end();
       ++image) {
    image->second.is_durable = false;
    image->second.first_sync_tag.reset();
  }
  if (attempt.failure_count >= last_counted_failure_) {
    last_counted_failure_ = failure_count_;
    log_warning("cannot write '{}': {}", log_file_.get_path(),
                std::generic_category().message(system_errno));
    // ECANCELED means that io_uring could not create a thread, which says nothing about the disk.
    if (system_errno != ECANCELED && ++consecutive_failure_count_ == kMaxConsecutiveFailureCount)
      permanent_errno_ = system_errno;
  }
  retry_time_ = permanent_errno_ == 0 ? now + kAppendRetryDelay : TimePoint::max();
}

void LogAppender::release_published_images() {
  const Lsn published_lsn = log_.published_lsn.load();
  for (auto image = images_.begin(); image != images_.end() && image->first < published_lsn;) {
    if (image->second.in_flight_count != 0) {
      ++image;
      continue;
    }
    consecutive_failure_count_ = 0;
    spare_buffers_.push_back(std::move(image->second.buffer));
    image = images_.erase(image);
  }
  if (has_predecessor_io_) has_predecessor_io_ = log_file_.is_locked_by_others().value_or(true);
  if (!has_predecessor_io_) {
    log_.oldest_in_flight_lsn.store_release(
        images_.empty() ? published_lsn : std::min(published_lsn, images_.begin()->first));
  }
}

std::uint32_t LogAppender::count_undurable_batches() const {
  return std::count_if(images_.begin(), images_.end(),
                       [](const auto& image) { return !image.second.is_durable; });
}

}  // namespace pagepool
