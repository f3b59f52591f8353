#include "wal/majority_log.h"

#include <algorithm>

#include "base/failpoint.h"
#include "base/log.h"
#include "registry/channels.h"
#include "storage/manifest.h"
#include "wal/batch_record.h"

namespace pagepool {
namespace {

// A batch holds its frames this long for a commit: on a serving primary; on any other member; and
// in a full window behind which a change of the list waits.
constexpr Duration kServingCommitTimeout = std::chrono::seconds(10);
constexpr Duration kCommitTimeout = std::chrono::seconds(1);
constexpr Duration kListCommitTimeout = std::chrono::milliseconds(200);

}  // namespace

MajorityLog::MajorityLog(const SharedState& shared, Waker& waker, const DataPaths& paths,
                         GroupGate& gate, BatchBuilder& builder, BatchPublisher& publisher)
    : shared_(shared),
      log_(shared.header->log),
      member_(shared.header->member),
      waker_(waker),
      paths_(paths),
      gate_(gate),
      builder_(builder),
      publisher_(publisher),
      tail_(shared, waker, paths_, publisher),
      recorder_(shared, waker, tail_) {
  const std::uint64_t recorded_count = log_.recorded_batch_count.load();
  if (log_.published_batch_count.load() < recorded_count && log_.write_errno.load() == 0)
    handle_recorded_batch(get_batch_record(log_, recorded_count - 1));
  waker_.wake_service(ServiceId::kReplicator);
}

void MajorityLog::store_newest_group(const LoggedGroupRecord& group) {
  newest_group_ = group;
  primary_group_version_.reset();
  shared_.header->stream.stored_lock_epoch.store(group.record.lock_epoch);
  member_.newest_group.store(group);
  waker_.wake_service(ServiceId::kReplicator);
}

const LoggedGroupRecord* MajorityLog::poll_group_record() {
  if (!gate_.orders_batches()) return nullptr;
  if (const std::uint64_t version = member_.primary_group.get_version();
      std::exchange(primary_group_version_, version) != version) {
    primary_group_ = member_.primary_group.load();
    const bool is_new_term = primary_group_.term > newest_group_.term;
    differs_from_primary_group_ = is_new_term || (primary_group_.term == newest_group_.term &&
                                                  primary_group_.record != newest_group_.record);
    // No other batch may precede the term's record, or it would get the previous term.
    if (is_new_term) member_.term_gap_end_lsn.store(kAnyVersion);
  }
  return differs_from_primary_group_ ? &primary_group_ : nullptr;
}

void MajorityLog::fill_group_batch(BatchRecord& batch) {
  batch.control = {.kind = ControlKind::kGroup, .group = primary_group_};
  batch.next_lsn = batch.lsn + 1;
  if (primary_group_.term != newest_group_.term)
    member_.term_gap_end_lsn.store(batch.lsn + shared_.get_config().get_term_gap_block_count());
}

void MajorityLog::prepare_batch(BatchRecord& batch) {
  const bool has_group_record = batch.control.kind == ControlKind::kGroup;
  if (has_group_record) batch.control.group.lsn = batch.lsn;
  batch.origin.term = has_group_record ? batch.control.group.term : newest_group_.term;
  if (batch.control.kind == ControlKind::kVolume)
    member_.volume_record_end_lsn.store(batch.next_lsn);
  // The pages of such a batch may not exist yet, so its frames cannot enter the page table.
  if (member_.has_unpublished_volume_record(log_)) member_.forced_detach_lsn.store(batch.next_lsn);
}

void MajorityLog::handle_recorded_batch(const BatchRecord& batch) {
  if (batch.control.kind == ControlKind::kGroup) store_newest_group(batch.control.group);
}

bool MajorityLog::has_client_requests(const BatchRecord& batch) const {
  if (batch.volume_record_number != 0)
    return shared_.header->volume_operation.kind != VolumeOperation::kReplicate;
  return batch.write_count != 0 && batch.writes[0].channel_index != kStreamChannelIndex;
}

bool MajorityLog::is_window_full() const {
  return log_.recorded_batch_count.load() - log_.published_batch_count.load() ==
         kMaxUnpublishedBatchCount;
}

// Once it is true it stays so, and a successor therefore completes a publication.
bool MajorityLog::can_publish(const BatchRecord& batch) const {
  if (log_.has_uncommitted_tail()) return false;
  if (batch.next_lsn == batch.lsn || log_.durable_lsn.load() >= batch.next_lsn) return true;
  // A start must find each published change of the volumes or the list committed.
  if (batch.lsn < member_.forced_detach_lsn.load() ||
      (batch.has_control_record() &&
       batch.next_lsn > recorder_.get_stored_state().record.committed.lsn)) {
    return false;
  }
  return batch.next_lsn <=
         (has_client_requests(batch) ? member_.acknowledged_lsn : member_.committed_lsn).load();
}

bool MajorityLog::must_detach(const BatchRecord& batch) {
  if (batch.next_lsn == batch.lsn || batch.next_lsn <= log_.detached_lsn.load() ||
      batch.lsn < member_.forced_detach_lsn.load() || log_.write_errno.load() != 0 ||
      member_.truncation_lsn.load() != 0) {
    return true;
  }
  // The batches of earlier terms commit only with the record of this one.
  if (gate_.orders_batches())
    return is_window_full() && poll_group_record() != nullptr &&
           primary_group_.term > newest_group_.term;
  return has_client_requests(batch) || member_.needs_stream_capacity.exchange(false) ||
         (is_window_full() && gate_.poll_streamed_batch(/*head_lsn=*/0).has_value());
}

void MajorityLog::retire_batches(TimePoint now) {
  const StoredMemberState& stored = recorder_.get_stored_state();
  tail_.load_headers(now);
  for (std::uint64_t number = log_.published_batch_count.load();; ++number) {
    tail_.publish_batches(member_.committed_lsn.load(), stored.record.committed.lsn, now);
    if (number == log_.recorded_batch_count.load()) return;
    const BatchRecord& batch = get_batch_record(log_, number);
    if (batch.next_lsn > std::max(stored.log_rank.end_lsn, log_.get_window_lsn())) return;
    // The replicator has logged it for a copy or a forced promotion, and no other member gets it.
    if (batch.volume_record_number != 0 && !has_client_requests(batch))
      member_.committed_lsn.store_maximum(batch.next_lsn);
    wait_start_time_ = wait_start_time_.value_or(now);
    if (gate_.orders_batches() && number >= shared_.header->stream.released_batch_count.load())
      return;
    const bool is_publishable = can_publish(batch);
    if (!is_publishable && !must_detach(batch)) return;
    log_.durable_batch_count.store_maximum(number + 1);
    is_publishable ? publish_batch(batch) : detach_batch(batch);
    log_.published_batch_count.store_release(number + 1);
    wait_start_time_.reset();
  }
}

void MajorityLog::publish_batch(const BatchRecord& batch) {
  log_.durable_lsn.store_release(batch.next_lsn);
  builder_.forget_batch(batch);
  publisher_.install_batch(batch);
  publisher_.acknowledge_batch(batch);
}

void MajorityLog::detach_batch(const BatchRecord& batch) {
  builder_.forget_batch(batch);
  BatchHeader header;
  if (batch.next_lsn > std::max(batch.lsn, log_.detached_lsn.load())) {
    fill_batch_header(shared_, batch, header);
    log_.detached_lsn.store(batch.next_lsn);
    tail_.add_header({std::move(header), batch.header_checksum});
  }
  PAGEPOOL_FAILPOINT("member.during_detachment");
  log_.published_header_checksum = batch.header_checksum;
  log_.published_origin = batch.origin;
  publisher_.detach_batch(batch, has_client_requests(batch));
}

bool MajorityLog::has_commit_timed_out(TimePoint now) {
  if (!wait_start_time_ || now - *wait_start_time_ < kListCommitTimeout) return false;
  if (is_window_full() && poll_group_record() != nullptr) return true;
  if (now - *wait_start_time_ < (gate_.accepts_writes() ? kServingCommitTimeout : kCommitTimeout))
    return false;
  // Other batches hold no frame, and delay no answer.
  for (std::uint64_t number = log_.published_batch_count.load();
       number < log_.recorded_batch_count.load(); ++number) {
    const BatchRecord& batch = get_batch_record(log_, number);
    if (batch.write_count != 0 || has_client_requests(batch)) return true;
  }
  return false;
}

void MajorityLog::detach_window(Lsn head_lsn) { member_.forced_detach_lsn.store_maximum(head_lsn); }

void MajorityLog::lower_detachment_limits(Lsn lsn) {
  member_.forced_detach_lsn.store(std::min(member_.forced_detach_lsn.load(), lsn));
  member_.volume_record_end_lsn.store(std::min(member_.volume_record_end_lsn.load(), lsn));
}

void MajorityLog::prepare_abandonment(TimePoint now) {
  retire_batches(now);
  wait_start_time_.reset();
  const StoredMemberState& stored = recorder_.get_stored_state();
  const Lsn end_lsn = log_.get_window_lsn();
  if (stored.log_rank.end_lsn <= end_lsn) {  // Otherwise a truncation has set the newest record.
    const LoggedGroupRecord restart_group = member_.restart_group.load();
    const bool has_moved = stored.log_rank.end_lsn < end_lsn && restart_group.term != 0;
    const LoggedGroupRecord& group = has_moved ? restart_group : stored.log_group;
    if (group != newest_group_) store_newest_group(group);
  }
  recorder_.lower_log_end({end_lsn, newest_group_});
}

bool MajorityLog::try_lower_log_end() {
  if (log_.published_batch_count.load() != log_.recorded_batch_count.load() || !tail_.is_loaded())
    return false;
  // The checkpointer may be preparing a volume record of the tail.
  if (is_control_request_pending(shared_.channels[kStreamChannelIndex].mailbox)) return false;
  const Lsn max_lsn = std::max(member_.truncation_lsn.load(), recorder_.get_committed_end().lsn);
  LoggedGroupRecord group = recorder_.get_committed_end().group;
  for (const auto& [header, checksum] : tail_.get_headers()) {
    if (header.next_lsn <= max_lsn) {
      if (!header.group_record.empty()) group = load_group_record(header);
      continue;
    }
    const Lsn end_lsn = header.lsn;
    log_info("discarding the uncommitted batches from lsn={} to lsn={}", end_lsn,
             log_.detached_lsn.load());
    log_.published_header_checksum = header.previous_checksum;
    store_newest_group(group);
    PAGEPOOL_FAILPOINT("member.before_truncation");
    log_.detached_lsn.store(end_lsn);
    tail_.remove_headers(end_lsn);
    break;
  }
  recorder_.lower_log_end({log_.get_window_lsn(), newest_group_});
  return true;
}

// A start takes only batches of the current epoch from its first LSN on, and only others below it.
Status MajorityLog::prepare_erasure(Lsn first_lsn) const {
  PAGEPOOL_FAILPOINT("member.after_lowering");
  if (first_lsn >= log_.recovered_lsn) return {};
  PAGEPOOL_ASSIGN(Manifest manifest, read_manifest(paths_));
  manifest.instance.epoch_start_lsn = std::min(manifest.instance.epoch_start_lsn, first_lsn);
  PAGEPOOL_TRY(persist_instance_record(paths_, manifest.instance));
  PAGEPOOL_FAILPOINT("member.after_epoch_lowering");
  return {};
}

// A primary does not skip the erased LSNs: the next term's record tells their new batches apart.
void MajorityLog::finish_erasure() {
  PAGEPOOL_FAILPOINT("member.after_erasure");
  lower_detachment_limits(log_.get_window_lsn());
  log_.ordered_lsn.store(log_.get_window_lsn());
}

void MajorityLog::finish_truncation() {
  member_.truncation_lsn.store(0);
  waker_.wake_service(ServiceId::kReplicator);
}

void MajorityLog::prepare_log_restart(Lsn lsn) {
  if (const LoggedGroupRecord group = member_.restart_group.load(); group.term != 0)
    store_newest_group(group);
  member_.committed_lsn.store_maximum(lsn);
}

}  // namespace pagepool
