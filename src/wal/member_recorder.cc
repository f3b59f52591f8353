#include "wal/member_recorder.h"

#include <algorithm>

#include "base/failpoint.h"
#include "wal/batch_record.h"

namespace pagepool {
namespace {

// A commit of pages alone is stored with the next batch, or else after this long.
constexpr Duration kCommitRecordDelay = std::chrono::milliseconds(100);

}  // namespace

MemberRecorder::MemberRecorder(const SharedState& shared, const Waker& waker,
                               const UncommittedTail& tail)
    : log_(shared.header->log),
      member_(shared.header->member),
      waker_(waker),
      tail_(tail),
      record_{shared.get_config().instance_id, shared.get_config().start_epoch} {
  add_state();
}

void MemberRecorder::follow_log_restart() {
  const Lsn published_lsn = log_.published_lsn.load();
  if (log_end_.lsn >= published_lsn) return;
  log_end_.lsn = published_lsn;
  if (const LoggedGroupRecord group = member_.restart_group.load(); group.term != 0)
    log_end_.group = group;
  committed_end_ = log_end_;
}

// Returns whether it has passed a group or volume record. None is published before it is stored.
bool MemberRecorder::advance_end(LogEnd& end, Lsn max_lsn) const {
  end.lsn = std::max(end.lsn, log_.published_lsn.load());
  bool has_control_record = false;
  for (const auto& [header, checksum] : tail_.get_headers()) {
    if (header.next_lsn > max_lsn) break;
    if (header.lsn != end.lsn) continue;
    end.lsn = header.next_lsn;
    if (!header.group_record.empty()) end.group = load_group_record(header);
    has_control_record |= header.pages.empty() && !header.is_filler();
  }
  const std::uint64_t recorded_count = log_.recorded_batch_count.load();
  for (std::uint64_t number = log_.published_batch_count.load(); number < recorded_count;
       ++number) {
    const BatchRecord& batch = get_batch_record(log_, number);
    if (batch.lsn != end.lsn || batch.next_lsn > max_lsn) continue;
    end.lsn = batch.next_lsn;
    if (batch.control.kind == ControlKind::kGroup) end.group = batch.control.group;
    has_control_record |= batch.has_control_record();
  }
  return has_control_record;
}

// A start applies the stored commit. So that ends before a batch which is unconfirmed and can still
// be erased, and before a volume record for which the disk may have no space.
Lsn MemberRecorder::get_storable_commit() const {
  const Lsn lsn = std::min(member_.committed_lsn.load(), stored_.log_rank.end_lsn);
  for (const auto& [header, checksum] : tail_.get_headers()) {
    if (header.volume_record && !tail_.is_volume_record_prepared(header))
      return std::min(lsn, header.lsn);
  }
  const bool may_have_record = member_.has_unpublished_volume_record(log_);
  return may_have_record ? std::min(lsn, log_.get_window_lsn()) : lsn;
}

std::uint64_t MemberRecorder::update_record(Lsn verified_lsn, TimePoint now) {
  const Lsn previous_lsn = log_end_.lsn;
  follow_log_restart();
  advance_end(log_end_, verified_lsn);
  const bool has_committed_control_record = advance_end(committed_end_, get_storable_commit());
  if (committed_end_.lsn == record_.record.committed.lsn)
    commit_record_time_ = now + kCommitRecordDelay;
  if (log_end_.lsn != previous_lsn || has_committed_control_record ||
      member_.requested_voter.get_version() != voter_version_ || now >= commit_record_time_) {
    add_state();
    commit_record_time_ = now + kCommitRecordDelay;
  }
  return record_.sequence;
}

void MemberRecorder::add_state() {
  voter_version_ = member_.requested_voter.get_version();
  // A witness that is ahead of the log keeps what the member has confirmed before. It gets ahead if
  // committed batches are discarded.
  const MemberRank witnessed_rank = stored_.record.confirmed.get_rank();
  const bool keeps_witness =
      witnessed_rank > log_end_.get_rank() &&
      (witnessed_rank > stored_.log_rank || member_.committed_lsn.load() > log_end_.lsn);
  record_.record = {member_.requested_voter.load(),
                    keeps_witness ? stored_.record.confirmed : log_end_, committed_end_};
  member_.record_sequence.add_as_owner(1);
  record_.sequence = member_.record_sequence.load();
  unstored_states_.push_back(
      {record_.sequence, {record_.record, log_end_.get_rank(), log_end_.group}});
}

void MemberRecorder::lower_log_end(const LogEnd& end) {
  if (end.lsn >= log_end_.lsn) return;
  log_end_ = end;
  unstored_states_.clear();
  add_state();
}

std::uint64_t MemberRecorder::find_stored_sequence(std::uint64_t durable_sequence,
                                                   Lsn verified_lsn) const {
  std::uint64_t stored_sequence = 0;
  for (const auto& [sequence, state] : unstored_states_) {
    // After a failed sync, the unconfirmed batches are verified again.
    if (sequence > durable_sequence ||
        state.log_rank.end_lsn > std::max(verified_lsn, stored_.log_rank.end_lsn)) {
      break;
    }
    stored_sequence = sequence;
  }
  return stored_sequence;
}

void MemberRecorder::publish_state(std::uint64_t sequence) {
  while (unstored_states_.front().sequence < sequence) unstored_states_.pop_front();
  stored_ = unstored_states_.front().state;
  unstored_states_.pop_front();
  PAGEPOOL_FAILPOINT("member.before_confirmation");
  member_.stored.store(stored_);
  waker_.wake_service(ServiceId::kReplicator);
}

}  // namespace pagepool
