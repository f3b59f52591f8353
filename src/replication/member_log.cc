#include "replication/member_log.h"

#include <algorithm>

#include "base/check.h"
#include "base/log.h"
#include "registry/channels.h"
#include "registry/service.h"
#include "storage/lock_epoch.h"

namespace pagepool {

void MemberLog::run_step(TimePoint now) {
  constexpr Duration kHistoryRetryDelay = std::chrono::milliseconds(200);
  if (const std::optional<Status> result = task_.take_result(); result && *result) {
    history_ = *std::exchange(pending_history_, nullptr);
    retry_time_ = {};
  } else if (result) {
    if (retry_time_ == TimePoint()) log_error("{}", result->error().message);
    retry_time_ = now + kHistoryRetryDelay;
  }
  if (is_history_pending() && !task_.is_pending() && now >= retry_time_) start_task();
  if (has_majority_commits_) load_stored_state();
}

void MemberLog::load_stored_state() const {
  if (const std::uint64_t version = member_.stored.get_version();
      std::exchange(stored_version_, version) != version) {
    stored_ = member_.stored.load();
  }
}

// If the uncommitted tail has another term, its start is unknown, and the member stays incomplete.
void MemberLog::rebuild_lost_history() {
  const LoggedGroupRecord& group = stored_.record.committed.group;
  if (history_->is_copying != 0 || history_->terms.terms.back().term != 0 || group.term == 0 ||
      group.term != stored_.log_rank.term || is_history_pending()) {
    return;
  }
  TermHistory history = *history_;
  history.terms.append_term({.term = group.term, .lsn = group.lsn});
  begin_store(history);
}

void MemberLog::commit_log(Lsn lsn) {
  lsn = std::min(lsn, get_confirmed_lsn());
  if (lsn <= member_.committed_lsn.load()) return;
  member_.committed_lsn.store_maximum(lsn);
  waker_.wake_service(ServiceId::kWalWriter);
}

void MemberLog::store_history(const TermHistory& history) {
  // With majority commits, the lock epoch follows from the log.
  if (raised_lock_epoch_ == 0 && !has_majority_commits_ &&
      (history.is_copying != 0 || history.terms.terms.back() != history_->terms.terms.back())) {
    const std::uint64_t start_epoch = shared_.get_config().start_epoch;
    raised_lock_epoch_ = std::max(stream_.load_lock_epoch(), get_start_lock_epoch(start_epoch)) + 1;
  }
  begin_store(history);
}

void MemberLog::store_own_history(const TermHistory& history) {
  raised_lock_epoch_ = 0;
  is_rolled_back_ = false;
  begin_store(history);
}

void MemberLog::store_copy_start(const TermList& primary_terms, bool may_reuse_volume_id) {
  const TermStart last_start = history_->terms.find_term(get_end_lsn());
  const bool is_forced = primary_terms.terms.back().term >= last_start.term + kMinForcedIncrement;
  const bool is_prefix =
      last_start.term != 0 && primary_terms.find_term(get_end_lsn()) == last_start;
  is_rolled_back_ |= is_forced && !is_prefix && may_reuse_volume_id;
  if (has_majority_commits_ && is_rolled_back_)
    raised_lock_epoch_ = primary_terms.terms.back().term;
  TermHistory history = *history_;
  history.is_copying = 1;
  history.terms = {};
  store_history(history);
}

void MemberLog::begin_store(const TermHistory& history) {
  PAGEPOOL_CHECK(!is_history_pending(), "the term history is already being stored");
  if (history == *history_) return;
  pending_history_ = std::make_shared<TermHistory>(history);
  start_task();
}

void MemberLog::start_task() {
  task_.start(
      [&paths = paths_, &stream = stream_, history = pending_history_, is_loaded = has_history(),
       lock_epoch = raised_lock_epoch_, has_own_epoch = !has_majority_commits_,
       is_rollback =
           is_rolled_back_ && raised_lock_epoch_ > stream_.rollback_epoch.load()]() -> Status {
        if ((has_own_epoch && lock_epoch > stream.load_lock_epoch()) || is_rollback) {
          PAGEPOOL_TRY(raise_lock_epoch(paths, lock_epoch, is_rollback));
          if (is_rollback) stream.rollback_epoch.store_maximum(lock_epoch);
          if (has_own_epoch) stream.stored_lock_epoch.store_maximum(lock_epoch);
        }
        if (is_loaded) return persist_term_history(paths, *history);
        PAGEPOOL_ASSIGN(*history, load_term_history(paths));
        return {};
      },
      [&waker = waker_] { waker.wake_service(ServiceId::kReplicator); });
}

void MemberLog::set_source(LogSource source) {
  const LogMode mode = stream_.mode.load();
  if (mode.source == source) return;
  const bool changes_role = mode.source == LogSource::kStream || source == LogSource::kStream;
  stream_.mode.store({mode.sequence + (changes_role ? 1 : 0), source});
  waker_.wake_service(ServiceId::kWalWriter);
}

// Batches that only reject clients' writes may be pending, because they have no LSN.
bool MemberLog::is_settled() const {
  const LogState& log = shared_.header->log;
  const Channel& channel = shared_.channels[kStreamChannelIndex];
  const LogMode mode = stream_.mode.load();
  if (has_majority_commits_ && mode.source == LogSource::kStream && !is_tail_settled())
    return false;
  if (is_history_pending() || mode.source != LogSource::kStream ||
      stream_.applied_mode.load() != mode || stream_.leaf_key_count.load() != 0 ||
      channel.completed_count.load() != channel.submitted_count.load() ||
      is_control_request_pending(channel.mailbox)) {
    return false;
  }
  return log.published_batch_count.load() >= stream_.client_batch_count.load() &&
         log.write_errno.load() == 0 && stream_.restart_lsn.load() <= get_end_lsn();
}

bool MemberLog::is_tail_settled() const {
  const LogState& log = shared_.header->log;
  const Channel& channel = shared_.channels[kStreamChannelIndex];
  const bool has_batches = channel.completed_count.load() != channel.submitted_count.load() ||
                           log.published_batch_count.load() < stream_.client_batch_count.load();
  if (has_batches) member_.is_stream_closed.store(true);
  if (!member_.needs_stream_capacity.exchange(has_batches) && has_batches)
    waker_.wake_service(ServiceId::kWalWriter);
  if (has_batches || stream_.applied_mode.load() != stream_.mode.load() ||
      member_.truncation_lsn.load() != 0 || is_control_request_pending(channel.mailbox)) {
    return false;
  }
  load_stored_state();
  return stored_.log_rank.end_lsn == log.get_window_lsn() &&
         stream_.restart_lsn.load() <= stored_.log_rank.end_lsn;
}

bool MemberLog::has_space() const {
  const LogState& log = shared_.header->log;
  const InstanceConfig& config = shared_.get_config();
  const std::uint64_t round_count = config.get_round_block_count();
  // Checkpoints leave that much in the log on purpose, and free it on demand.
  const std::uint64_t paced_count =
      config.log_block_count * config.checkpoint_start_percent / 100 + round_count;
  const Lsn tail_lsn = log.tail_lsn.load();
  return log.checkpoint_errno.load() == 0 && (get_end_lsn() <= tail_lsn + paced_count ||
                                              get_end_lsn() + get_term_gap(config) + round_count <
                                                  tail_lsn + config.get_writable_block_count());
}

bool MemberLog::has_failed() const {
  return shared_.header->log.write_errno.load() != 0 || shared_.header->log.files.stops_writes() ||
         stream_.has_abandoned_batches(stream_.mode.load()) ||
         shared_.header->group.is_serving_term_discarded();
}

bool MemberLog::is_stuck(TimePoint now) const {
  const Lsn end_lsn = get_end_lsn();
  const Lsn in_flight_lsn = std::min(end_lsn, shared_.header->log.oldest_in_flight_lsn.load());
  return end_lsn - in_flight_lsn > shared_.get_config().log_block_count / 2 &&
         shared_.header->latency.log_space_wait_time.load() > now - 2 * kMaxServiceSleep;
}

LogRank MemberLog::get_rank() const {
  if (history_->is_copying != 0) return {};
  const Lsn end_lsn = get_end_lsn();
  return {history_->terms.find_term(end_lsn).term, end_lsn};
}

TermStart MemberLog::find_served_term() const {
  if (!history_ || history_->is_copying != 0) return {};
  for (Lsn end_lsn = get_end_lsn();;) {
    const TermStart start = history_->terms.find_term(end_lsn);
    if (start.term == 0 || end_lsn > start.lsn + get_term_gap(shared_.get_config())) return start;
    end_lsn = start.lsn;
  }
}

bool supersedes_term(const TermList& terms, const TermStart& served) {
  // A full list has dropped the older terms.
  if (served.term == 0 || served.term < terms.terms.front().term) return true;
  Term previous_term = terms.terms.front().term;
  for (const TermStart& start : terms.terms) {
    const bool is_forced = start.term >= previous_term + kMinForcedIncrement;
    const bool is_rebuilt = start.term != 0 && start.primary_id == 0;
    if (start.is_same_term(served) || ((is_forced || is_rebuilt) && start.term > served.term))
      return true;
    previous_term = start.term;
  }
  return false;
}

bool is_log_prefix(const MemberPosition& position, const MemberPosition& other) {
  const TermStart start = position.history.terms.find_term(position.end_lsn);
  return start.term != 0 && position.end_lsn <= other.end_lsn &&
         other.history.terms.find_term(position.end_lsn).is_same_term(start);
}

// They can only part where a term starts.
Lsn find_common_lsn(const MemberPosition& position, const MemberPosition& other) {
  const Lsn max_lsn = std::min(position.end_lsn, other.end_lsn);
  Lsn common_lsn = 0;
  const auto try_lsn = [&](Lsn lsn) {
    if (lsn > common_lsn && lsn <= max_lsn && is_log_prefix({lsn, position.history}, other))
      common_lsn = lsn;
  };
  try_lsn(max_lsn);
  for (const MemberPosition* log : {&position, &other}) {
    for (const TermStart& start : log->history.terms.terms) try_lsn(start.lsn);
  }
  return common_lsn;
}

}  // namespace pagepool
