#include "wal/group_gate.h"

#include <algorithm>

#include "pool/page_table.h"
#include "pool/volume_table.h"
#include "registry/channels.h"
#include "storage/log_format.h"
#include "wal/batch_record.h"

namespace pagepool {

void GroupGate::load_source() {
  const LogMode mode = stream_.applied_mode.load();
  source_ = stream_.has_abandoned_batches(mode) ? LogSource::kStream : mode.source;
}

// A write is checked only against the page table and the window, and it must not get a version that
// a client of the previous primary has seen.
bool GroupGate::awaits_publication() const {
  return log_.published_lsn.load() <
         std::max({log_.detached_lsn.load(), member_.forced_detach_lsn.load(),
                   member_.term_gap_end_lsn.load()});
}

// The gap follows the commit of the term's record, so that terms which fail do not fill the log.
Lsn GroupGate::get_skip_lsn() const {
  if (!has_majority_commits_) return is_group_member_ ? stream_.skip_lsn.load() : 0;
  const Lsn gap_end_lsn = member_.term_gap_end_lsn.load();
  if (log_.published_lsn.load() + shared_.get_config().get_term_gap_block_count() <= gap_end_lsn)
    return 0;
  return std::max(gap_end_lsn, stream_.skip_lsn.load());
}

void GroupGate::apply_mode() {
  const LogMode mode = stream_.mode.load();
  if (const LogMode applied_mode = stream_.applied_mode.load(); mode != applied_mode) {
    if (mode.source != LogSource::kStream && mode.sequence != applied_mode.sequence)
      stream_.released_batch_count.store(log_.recorded_batch_count.load());
    stream_.client_batch_count.store(log_.recorded_batch_count.load());
    stream_.applied_mode.store(mode);
    notified_count_ = UINT64_MAX;
  }
  load_source();
}

void GroupGate::add_requested_leaves() {
  if (const std::uint32_t key_count = stream_.leaf_key_count.load(); key_count != 0) {
    for (const Atomic<PageKey>& key : std::span(stream_.leaf_keys).first(key_count))
      std::ignore = PageTable(shared_).create_record(key.load());
    stream_.leaf_key_count.store(0);
    notified_count_ = UINT64_MAX;
  }
}

// A primary's replicator has no work when a batch is published.
void GroupGate::notify_replicator() {
  if (!is_group_member_) return;
  const std::uint64_t count = accepts_writes() && log_.published_lsn.load() > get_skip_lsn()
                                  ? log_.recorded_batch_count.load()
                                  : log_.published_batch_count.load() + log_.published_lsn.load() +
                                        (orders_batches() ? log_.recorded_batch_count.load() : 0);
  if (std::exchange(notified_count_, count) != count) waker_.wake_service(ServiceId::kReplicator);
}

void GroupGate::record_abandonment() {
  if (!is_group_member_ || !orders_batches()) return;
  stream_.abandoned_sequence.store(stream_.applied_mode.load().sequence);
  source_ = LogSource::kStream;
}

bool GroupGate::accepts_volume_operation() const {
  const VolumeOperationState& operation = shared_.header->volume_operation;
  if (operation.kind == VolumeOperation::kReplicate) return !orders_batches();
  // The operation's preparation can outlast another member's term.
  const Mailbox& mailbox = shared_.channels[operation.channel_index].mailbox;
  return accepts_writes() &&
         stream_.has_lock_epoch(read_control_request<VolumeRequest>(mailbox).lock_epoch);
}

bool GroupGate::is_only_copy() const {
  if (!is_group_member_) return true;
  if (!orders_batches()) return false;
  const MembershipRecord record = shared_.header->group.record.load();
  return std::ranges::count_if(record.configuration.get_members(), &GroupMember::is_in_sync) == 1;
}

// A roll-forward can then tell the LSNs that a forced promotion has skipped from those of a copy.
Lsn GroupGate::get_header_durable_lsn(Lsn lsn) const {
  const Lsn origin_lsn =
      is_group_member_ && lsn == stream_.restart_lsn.load() ? stream_.restart_origin_lsn.load() : 0;
  return origin_lsn != 0 ? origin_lsn : log_.durable_lsn.load();
}

std::optional<std::uint64_t> GroupGate::poll_streamed_batch(Lsn head_lsn) {
  if (orders_batches()) return std::nullopt;
  Channel& channel = shared_.channels[kStreamChannelIndex];
  stream_position_ = channel.completed_count.load();
  const std::uint64_t recorded_count = log_.recorded_batch_count.load();
  for (std::uint64_t number = log_.published_batch_count.load(); number < recorded_count;
       ++number) {
    const BatchRecord& batch = get_batch_record(log_, number);
    if (batch.write_count != 0 && batch.writes[0].channel_index == kStreamChannelIndex)
      stream_position_ = batch.writes[0].position + 1;
  }
  if (stream_position_ == channel.submitted_count.load()) return std::nullopt;
  if (channel.get_write(stream_position_).tag != head_lsn) return 0;
  return stream_.next_lsns[stream_position_ % kChannelWriteCapacity] - head_lsn;
}

ErrorCode GroupGate::check_streamed_pages(const WriteRequest& request) const {
  if (has_majority_commits_) {
    if (member_.truncation_lsn.load() != 0) return ErrorCode::kConflict;
    if (member_.has_unpublished_volume_record(log_)) return ErrorCode::kOk;
  }
  for (std::uint32_t page_index = 0; page_index < request.page_count; ++page_index) {
    const PageKey key = shared_.channels[kStreamChannelIndex].get_page(request, page_index).key;
    if (const ErrorCode code = check_page_key(shared_, key); code != ErrorCode::kOk) return code;
    if (PageTable(shared_).create_record(key).entry == nullptr)
      return ErrorCode::kResourceExhausted;
  }
  return ErrorCode::kOk;
}

bool GroupGate::is_streamed_control_record() const {
  return has_majority_commits_ &&
         shared_.channels[kStreamChannelIndex].get_write(stream_position_).page_count == 0 &&
         member_.streamed_records[stream_position_ % kChannelWriteCapacity].kind !=
             ControlKind::kNone;
}

void GroupGate::restore_volume_origin(BatchRecord& batch) const {
  if (shared_.header->volume_operation.kind == VolumeOperation::kReplicate &&
      stream_.volume_origin != BatchOrigin{}) {
    batch.origin = stream_.volume_origin;
  }
}

void GroupGate::fill_streamed_batch(BatchRecord& batch, const WriteResult& rejection) {
  const WriteRequest& request = shared_.channels[kStreamChannelIndex].get_write(stream_position_);
  WriteResult result = rejection;
  if (result.code == ErrorCode::kOk)
    result.code = request.tag == batch.lsn ? check_streamed_pages(request) : ErrorCode::kConflict;
  if (result.code == ErrorCode::kOk) {
    result.lsn =
        batch.lsn +
        BatchGeometry::create(shared_.get_config()).count_header_blocks(request.page_count);
    batch.next_lsn = stream_.next_lsns[stream_position_ % kChannelWriteCapacity];
    batch.origin = stream_.origins[stream_position_ % kChannelWriteCapacity];
    if (has_majority_commits_ && request.page_count == 0)
      batch.control = member_.streamed_records[stream_position_ % kChannelWriteCapacity];
  }
  batch.writes[batch.write_count++] = {kStreamChannelIndex, stream_position_, result};
}

}  // namespace pagepool
