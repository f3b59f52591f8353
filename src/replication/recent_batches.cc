#include "replication/recent_batches.h"

#include "wal/batch_record.h"

namespace pagepool {
namespace {

// A member that lags by more gets its batches from the log file.
constexpr std::size_t kMaxRetainedBatchBytes = 64 * kMiB;

const BatchRecord& read_batch_record(const LogState& log, std::uint64_t number) {
  const std::array<BatchRecord, kMaxUnpublishedBatchCount>& batches = log.batches;
  return batches[number % batches.size()];
}

// The record of the last released batch is reused only after the next one is recorded.
Lsn load_released_lsn(LogState& log, std::uint64_t released_count) {
  const Lsn lsn = log.published_batch_count.load() >= released_count
                      ? log.get_window_lsn()
                      : read_batch_record(log, released_count - 1).next_lsn;
  return log.recorded_batch_count.load_after_copy() > released_count
             ? read_batch_record(log, released_count).lsn
             : lsn;
}

}  // namespace

RecentBatches::RecentBatches(StreamContext& context)
    : context_(context),
      log_(context.shared.header->log),
      stream_(context.shared.header->stream),
      released_lsn_(load_released_lsn(log_, stream_.released_batch_count.load())),
      head_lsn_(released_lsn_),
      volume_record_lsn_(released_lsn_ - 1) {}

void RecentBatches::capture_batches() {
  const std::uint64_t recorded_count = log_.recorded_batch_count.load();
  for (std::uint64_t number = stream_.released_batch_count.load() + unreleased_end_lsns_.size();
       number < recorded_count; ++number) {
    const BatchRecord& batch = read_batch_record(log_, number);
    const Lsn next_lsn = batch.next_lsn;
    EncodedMessage message = encode_batch(batch);
    if (!message) return;
    if (batch.volume_record_number != 0) volume_record_lsn_ = head_lsn_;
    if (next_lsn != head_lsn_) {
      retained_bytes_ += message->size();
      batches_.push_back({head_lsn_, next_lsn, context_.now, std::move(message)});
    }
    head_lsn_ = next_lsn;
    unreleased_end_lsns_.push_back(next_lsn);
  }
}

EncodedMessage RecentBatches::encode_batch(const BatchRecord& batch) {
  const auto is_abandoned = [this, sequence = stream_.mode.load().sequence] {
    return stream_.abandoned_sequence.load_after_copy() == sequence;
  };
  if (is_abandoned()) return nullptr;
  BatchHeader header;
  fill_batch_header(context_.shared, batch, header);
  pages_.clear();
  visit_logged_pages(context_.shared, batch,
                     [&](const StagedPage& page, Lsn /*lsn*/) { pages_.push_back(page); });
  if (is_abandoned()) return nullptr;

  images_.clear();
  for (const StagedPage& page : pages_) {
    images_.push_back(get_staged_record(context_.participant.get_mapping(), page,
                                        context_.shared.get_config().page_size_bytes));
  }
  EncodedMessage message =
      encode_batch_message(header, images_, [this] { context_.participant.report_progress(); });
  return is_abandoned() ? nullptr : message;
}

void RecentBatches::release_batches(Lsn lsn) {
  const auto end = std::ranges::upper_bound(unreleased_end_lsns_, lsn);
  if (end == unreleased_end_lsns_.begin()) return;
  const bool has_new_lsn = std::exchange(released_lsn_, *std::prev(end)) != *std::prev(end);
  stream_.released_batch_count.add_as_owner(end - unreleased_end_lsns_.begin());
  unreleased_end_lsns_.erase(unreleased_end_lsns_.begin(), end);
  if (has_new_lsn && context_.log.has_majority_commits()) return;  // Its commit is still to come.
  context_.waker.wake_service(ServiceId::kWalWriter);
}

void RecentBatches::drop_batches(Lsn lsn) {
  const Lsn published_lsn = log_.published_lsn.load();
  for (; !batches_.empty() && batches_.front().next_lsn <= published_lsn &&
         (batches_.front().next_lsn <= lsn || retained_bytes_ > kMaxRetainedBatchBytes);
       batches_.pop_front()) {
    retained_bytes_ -= batches_.front().message->size();
  }
}

Lsn RecentBatches::get_committed_lsn() const {
  return context_.log.has_majority_commits() ? context_.shared.header->member.committed_lsn.load()
                                             : released_lsn_;
}

bool RecentBatches::has_stable_volumes(Lsn published_lsn) const {
  if (volume_record_lsn_ < published_lsn) return true;
  // An uncommitted tail can have further volume records.
  return (context_.log.has_majority_commits() ? published_lsn : volume_record_lsn_) >=
         get_committed_lsn();
}

const RecentBatches::Batch* RecentBatches::find_batch(Lsn lsn) const {
  const auto batch = std::ranges::lower_bound(batches_, lsn, {}, &Batch::lsn);
  return batch != batches_.end() && batch->lsn == lsn ? &*batch : nullptr;
}

}  // namespace pagepool
