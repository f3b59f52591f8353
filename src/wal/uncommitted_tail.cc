#include "wal/uncommitted_tail.h"

#include <algorithm>

#include "base/failpoint.h"
#include "base/log.h"
#include "pool/live_log.h"
#include "pool/page_versions.h"
#include "pool/recent_writes.h"
#include "registry/channels.h"
#include "wal/batch_record.h"

namespace pagepool {
namespace {

constexpr Duration kTailRetryDelay = std::chrono::milliseconds(200);

Status read_tail_headers(const SharedState& shared, const DataPaths& paths, Lsn lsn, Lsn end_lsn,
                         std::vector<DecodedBatch>& batches) {
  PAGEPOOL_ASSIGN(const LogRing log, open_live_log(shared, paths, lsn, end_lsn));
  for (; lsn < end_lsn; lsn = batches.back().header.next_lsn) {
    PAGEPOOL_ASSIGN(DecodedBatch batch, log.read_header(lsn));
    batches.push_back(std::move(batch));
  }
  return {};
}

}  // namespace

UncommittedTail::UncommittedTail(const SharedState& shared, Waker& waker, const DataPaths& paths,
                                 BatchPublisher& publisher)
    : shared_(shared),
      log_(shared.header->log),
      member_(shared.header->member),
      waker_(waker),
      paths_(paths),
      publisher_(publisher) {}

void UncommittedTail::add_header(DecodedBatch batch) {
  if (batch.header.lsn == get_loaded_lsn()) headers_.push_back(std::move(batch));
}

void UncommittedTail::load_headers(TimePoint now) {
  if (const std::optional<Status> result = load_task_.take_result()) {
    for (DecodedBatch& batch : *loaded_headers_) add_header(std::move(batch));
    if (!*result && load_time_ == TimePoint())
      log_error("cannot load the uncommitted batches: {}", result->error().message);
    load_time_ = *result ? TimePoint() : now + kTailRetryDelay;
  }
  if (is_loaded() || load_task_.is_pending() || now < load_time_) return;
  loaded_headers_ = std::make_shared<std::vector<DecodedBatch>>();
  load_task_.start(
      [this, lsn = get_loaded_lsn(), end_lsn = log_.detached_lsn.load(),
       headers = loaded_headers_] {
        return read_tail_headers(shared_, paths_, lsn, end_lsn, *headers);
      },
      [this] { waker_.wake_service(ServiceId::kWalWriter); });
}

void UncommittedTail::remove_headers(Lsn first_lsn) {
  std::erase_if(headers_, [=](const DecodedBatch& batch) { return batch.header.lsn >= first_lsn; });
}

void UncommittedTail::publish_batches(Lsn committed_lsn, Lsn stored_lsn, TimePoint now) {
  awaits_checkpointer_ = false;
  complete_volume_operation();
  for (; !headers_.empty(); headers_.pop_front()) {
    const auto& [header, checksum] = headers_.front();
    LogIndex log_index(shared_);
    const bool has_control_record = header.pages.empty() && !header.is_filler();
    if (header.next_lsn > committed_lsn) return;
    const bool is_installed = log_.visible_lsn.load() >= header.next_lsn;
    if (header.volume_record && !is_installed && !is_volume_record_prepared(header))
      return request_volume_operation(header, now);
    if (has_control_record && header.next_lsn > stored_lsn) return;
    if (!is_installed) {
      if (header.volume_record) {
        install_volume_record(header);
      } else if (!try_install_pages(header)) {
        return;
      }
      log_index.finish_batch(header.next_lsn, {checksum, header.origin});
      log_.visible_lsn.store_release(header.next_lsn);
    }
    log_.durable_lsn.store_release(header.next_lsn);
    for (const Lsn lsn : std::exchange(superseded_lsns_, {})) log_index.remove_page(lsn);
    PAGEPOOL_FAILPOINT("member.before_tail_publication");
    log_.published_lsn.store(header.next_lsn);
    complete_volume_operation();
    waker_.wake_service(ServiceId::kReplicator);
  }
}

bool UncommittedTail::try_install_pages(const BatchHeader& header) {
  const std::vector<LoggedPage> pages =
      list_logged_pages(header, shared_.get_config().page_size_bytes);
  PageTable page_table(shared_);
  if (std::ranges::any_of(pages, [&](const LoggedPage& page) {
        return page_table.create_record(page.key).entry == nullptr;
      })) {
    return false;
  }
  LogIndex log_index(shared_);
  log_index.add_batch(header.lsn, header.next_lsn);
  for (const LoggedPage& page : pages) {
    const auto [lsn, checksum] = page.version;
    RecentWrites(shared_).add_write(
        lsn, {RecentWrites::compute_hash(page.key, checksum), kStreamChannelIndex});
    log_index.add_page(page);
    const PageRecord record = page_table.find_record(page.key);
    if (const Lsn old_lsn = page_table.load_lsn(page.key); old_lsn != lsn) {
      clear_page_entry(shared_, *record.entry, PageEntry::make_stored(lsn));
      superseded_lsns_.push_back(old_lsn);
      log_.written_page_count.add_as_owner(1);
    }
    PAGEPOOL_FAILPOINT("member.during_tail_publication");
    record.checksum->store_release(checksum);
  }
  return true;
}

bool UncommittedTail::has_submitted_volume_record() const {
  const VolumeOperationState& operation = shared_.header->volume_operation;
  return operation.submitted_number.load() > operation.completed_number.load() &&
         operation.kind == VolumeOperation::kReplicate;
}

bool UncommittedTail::owns_volume_operation() const {
  return has_submitted_volume_record() && log_.has_uncommitted_tail();
}

void UncommittedTail::install_volume_record(const BatchHeader& header) {
  member_.tail_volume_lsn.store(header.lsn);
  member_.tail_volume_number.store(shared_.header->volume_operation.submitted_number.load());
  LogIndex(shared_).add_batch(header.lsn, header.next_lsn);
  publisher_.publish_volume_record(header.lsn);
}

// The checkpointer prepares the record and submits it as if it were to be logged.
void UncommittedTail::request_volume_operation(const BatchHeader& header, TimePoint now) {
  const Mailbox& mailbox = shared_.channels[kStreamChannelIndex].mailbox;
  if (is_control_request_pending(mailbox)) {
    awaits_checkpointer_ = true;
    // A killed predecessor may not have sent this.
    if (std::exchange(has_notified_checkpointer_, true)) return;
    return notify_service(shared_, waker_, ServiceId::kCheckpointer, kStreamChannelIndex);
  }
  if (member_.truncation_lsn.load() != 0) return;
  if (std::exchange(requested_volume_lsn_, header.lsn) != header.lsn) {
    volume_retry_time_ = {};
  } else if (now < volume_retry_time_) {
    return;
  } else if (std::exchange(volume_retry_time_, now + kTailRetryDelay) == TimePoint()) {
    log_error("cannot apply a volume operation at lsn={}: {}", header.lsn,
              mailbox.reply.text.get_text());
  }
  submit_control_request(shared_, waker_, kStreamChannelIndex, ServiceId::kCheckpointer,
                         /*tag=*/header.lsn, make_replication_request(*header.volume_record));
}

void UncommittedTail::complete_volume_operation() {
  if (has_submitted_volume_record() &&
      member_.tail_volume_number.load() ==
          shared_.header->volume_operation.submitted_number.load() &&
      member_.tail_volume_lsn.load() < log_.published_lsn.load()) {
    publisher_.complete_volume_record(ErrorCode::kOk);
  }
}

}  // namespace pagepool
