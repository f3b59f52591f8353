#include "replication/term_stream.h"

#include <algorithm>

#include "replication/consensus/timeouts.h"
#include "replication/consensus/voter_list.h"

namespace pagepool {

// A removed member must be sent no uncommitted batch from before its record can be captured.
void TermStream::apply_orders() {
  set_members(orders_.members);
  if (stream_.primary_term.load() == term_) update_source();
  if (orders_.accepts_writes) stream_.synchronized_term.store(term_);  // The warm-up may begin.
}

void TermStream::update_source() {
  const LoggedGroupRecord group{orders_.record, term_};
  if (member_.primary_group.load() != group) {
    member_.primary_group.store(group);
    context_.waker.wake_service(ServiceId::kWalWriter);
  }
  context_.log.set_source(orders_.accepts_writes ? LogSource::kClients : LogSource::kPausedClients);
}

void TermStream::receive_confirmations() {
  if (stream_.has_abandoned_batches(stream_.mode.load())) return;
  receive_messages();
  if (!recent_) begin_term();
  if (!recent_) return;
  recent_->capture_batches();
  recent_->release_batches(recent_->get_head_lsn());
  sample_head();
  if (!opening_ && context_.log.get_stored_state().log_rank.term == term_) {
    const Lsn end_lsn = member_.term_gap_end_lsn.load();
    opening_ = {end_lsn - context_.shared.get_config().get_term_gap_block_count() + 1, end_lsn};
  }
}

void TermStream::send_batches() {
  if (stream_.has_abandoned_batches(stream_.mode.load())) return;
  for (auto& [address, member] : members_) {
    member.is_awaited =
        member.session && consensus::is_voter(orders_.record, member.session->get_directory_id());
  }
  if (recent_) drop_logged_batches();
  send_messages(std::min<std::size_t>(orders_.record.member_count,
                                      context_.shared.header->group.min_copy_count) -
                1);
}

// A successor that does not find `primary_term` starts again, before anything was streamed.
void TermStream::begin_term() {
  context_.limit_sleep(kStreamPollInterval);
  MemberLog& log = context_.log;
  if (stream_.primary_term.load() == term_) {
    if (stream_.applied_mode.load().sequence == stream_.mode.load().sequence)
      recent_.emplace(context_);
    return;
  }
  if (!log.is_settled()) return;
  const Lsn end_lsn = log.get_confirmed_lsn();
  if (orders_.needs_new_versions) {
    log.commit_log(end_lsn);  // This member alone is the list from now on.
    if (log.get_end_lsn() < end_lsn) return;
  }
  if (!std::exchange(has_appended_term_, true)) {
    // A predecessor may have stored the term already, and moved the log.
    TermHistory history = log.get_history();
    if (history.terms.terms.back().term == term_) return;
    if (orders_.needs_new_versions) history.first_lsn = forced_move_.choose_forced_lsn();
    history.terms.append_term({term_, context_.compute_primary_id(), end_lsn});
    log.store_own_history(history);
  } else if (const Lsn first_lsn = log.get_history().first_lsn;
             orders_.needs_new_versions && end_lsn < first_lsn) {
    member_.restart_group.store({});
    forced_move_.move_log_end(first_lsn);
  } else {
    stream_.skip_lsn.store(0);
    update_source();
    stream_.primary_term.store(term_);
  }
}

void TermStream::sample_head() {
  constexpr Duration kHeadSampleInterval = std::chrono::milliseconds(10);
  if (head_samples_.empty()) head_samples_.push_back({member_.committed_lsn.load(), TimePoint()});
  const Lsn head_lsn = recent_->get_head_lsn();
  if (head_lsn == head_samples_.back().lsn ||
      context_.now < head_samples_.back().time + kHeadSampleInterval) {
    return;
  }
  head_samples_.push_back({head_lsn, context_.now});
  while (head_samples_[1].time < context_.now - 2 * consensus::kMaxInSyncLag)
    head_samples_.pop_front();
}

Duration TermStream::get_lag(Lsn confirmed_lsn) const {
  if (const RecentBatches::Batch* batch = recent_->find_batch(confirmed_lsn))
    return context_.now - batch->capture_time;
  const auto sample = std::ranges::upper_bound(head_samples_, confirmed_lsn, {}, &HeadSample::lsn);
  if (sample == head_samples_.end()) return Duration::zero();
  return sample == head_samples_.begin() ? Duration::max() : context_.now - sample->time;
}

consensus::ReplicaProgress TermStream::get_replica_progress(const MemberAddress& address) const {
  if (!recent_) return {};
  if (address == context_.identity.address) {
    const Lsn lsn = context_.log.get_confirmed_lsn();
    return {.is_streaming = true, .confirmed_lsn = lsn, .lag = get_lag(lsn)};
  }
  const auto member = members_.find(address);
  if (member == members_.end() || !member->second.session) return {};
  const MemberSession& session = *member->second.session;
  const MemberProgress progress = session.get_progress(*recent_);
  const bool is_streaming = progress.state == MemberProgress::State::kStreaming;
  return {.id = session.get_directory_id(),
          .is_streaming = is_streaming,
          .confirmed_lsn = progress.durable_lsn,
          .lag = is_streaming ? get_lag(progress.durable_lsn) : Duration::max(),
          .copied_page_count = progress.copied_page_count};
}

std::optional<Lsn> TermStream::find_lagging_lsn() const {
  std::optional<Lsn> lagging_lsn;
  for (const auto& [address, member] : members_) {
    const Lsn lsn = member.session ? member.session->get_logged_lsn() : 0;
    if (lsn != 0 && lsn < member_.committed_lsn.load() && get_lag(lsn) > consensus::kMaxCurrentLag)
      lagging_lsn = std::min(lagging_lsn.value_or(lsn), lsn);
  }
  return lagging_lsn;
}

void TermStream::commit_log(Lsn committed_lsn, Lsn acknowledged_lsn) {
  const Lsn previous_lsn = member_.acknowledged_lsn.load();
  const Lsn max_lsn = throttle_.limit_lsn(context_.now, find_lagging_lsn(),
                                          std::min(acknowledged_lsn, context_.log.get_end_lsn()));
  if (max_lsn < acknowledged_lsn) context_.limit_sleep(kStreamPollInterval);
  acknowledged_lsn = std::min(acknowledged_lsn, max_lsn);
  if (committed_lsn <= member_.committed_lsn.load() && acknowledged_lsn <= previous_lsn) return;
  member_.committed_lsn.store_maximum(committed_lsn);
  member_.acknowledged_lsn.store_maximum(acknowledged_lsn);
  context_.waker.wake_service(ServiceId::kWalWriter);
}

bool TermStream::is_log_acknowledged() const {
  const LogState& log = context_.shared.header->log;
  return recent_ && stream_.applied_mode.load() == stream_.mode.load() &&
         log.published_lsn.load() >= recent_->get_head_lsn() &&
         log.ordered_lsn.load() <= log.published_lsn.load();
}

}  // namespace pagepool
