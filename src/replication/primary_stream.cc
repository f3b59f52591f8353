#include "replication/primary_stream.h"

namespace pagepool {
namespace {

// A new primary has every committed batch. It waits this long for a longer log only because that
// log's owner would otherwise need a copy.
constexpr Duration kPositionTimeout = std::chrono::milliseconds(500);

}  // namespace

PrimaryStream::PrimaryStream(StreamContext& context, const StreamOrders& orders)
    : MemberStreams(context, orders.term), orders_(orders), start_time_(context.now) {}

void PrimaryStream::apply_orders() {
  record_departure();
  set_members(orders_.members);
  for (auto& [address, member] : members_)
    member.is_awaited = std::ranges::count(orders_.awaited, address) != 0;
  update_source();
}

void PrimaryStream::record_departure() {
  const GroupConfiguration configuration =
      context_.shared.header->group.record.load().configuration;
  if (std::ranges::count(configuration.get_members(), false, &GroupMember::is_in_sync) != 1) return;
  for (const auto& [address, member] : members_) {
    if (member.is_awaited && std::ranges::count(orders_.awaited, address) == 0)
      stream_.departure_lsn.store(member.durable_lsn);
  }
}

void PrimaryStream::update_source() {
  if (stream_.primary_term.load() != orders_.term) return;
  context_.log.set_source(orders_.accepts_writes && is_synchronized() ? LogSource::kClients
                                                                      : LogSource::kPausedClients);
}

void PrimaryStream::run_step() {
  if (stream_.has_abandoned_batches(stream_.mode.load())) return;
  receive_messages();
  if (!recent_) begin_term();
  if (recent_) {
    recent_->capture_batches();
    commit_batches();
  }
  send_messages(std::min<std::size_t>(orders_.awaited.size(),
                                      context_.shared.header->group.min_copy_count - 1));
}

// A successor that does not find `primary_term` starts again, before anything was streamed.
void PrimaryStream::begin_term() {
  context_.limit_sleep(kStreamPollInterval);
  MemberLog& log = context_.log;
  if (stream_.primary_term.load() == orders_.term) {
    if (log.has_history() && stream_.applied_mode.load().sequence == stream_.mode.load().sequence)
      recent_.emplace(context_);
    return;
  }
  if (!log.is_settled()) return;
  const InstanceConfig& config = context_.shared.get_config();
  if (has_appended_term_) {
    // The term is stored first, or a crash would leave an old term's log with the highest rank.
    if (const Lsn first_lsn = log.get_history().first_lsn; log.get_end_lsn() < first_lsn)
      return forced_move_.move_log_end(first_lsn);
    stream_.skip_lsn.store(log.get_end_lsn() + get_term_gap(config));
    log.set_source(LogSource::kPausedClients);
    stream_.primary_term.store(orders_.term);
  } else if (fetch_longest_log()) {
    TermHistory history = log.get_history();
    // Only a forced promotion makes an incomplete copy the primary. No other log is its prefix.
    if (std::exchange(history.is_copying, 0) != 0) history.terms = {};
    if (orders_.term >= log.get_rank().term + kMinForcedIncrement && !orders_.has_complete_log)
      history.first_lsn = forced_move_.choose_forced_lsn();
    history.terms.append_term({orders_.term, context_.compute_primary_id(), log.get_end_lsn()});
    log.store_own_history(history);
    has_appended_term_ = true;
  }
}

// Returns true once no member is known to have a continuation of the local log.
bool PrimaryStream::fetch_longest_log() {
  for (const auto& [address, member] : members_) {
    if (member.session && member.session->is_fetching()) return false;
  }
  if (orders_.may_begin_term && context_.now - start_time_ >= kPositionTimeout) return true;
  const MemberPosition own = context_.log.get_position();
  bool has_all_positions = true;
  for (auto& [address, member] : members_) {
    if (!member.is_awaited) continue;
    const MemberPosition* other = member.session ? member.session->get_position() : nullptr;
    has_all_positions &= other != nullptr;
    if (other != nullptr && other->end_lsn > own.end_lsn &&
        other->history.first_lsn <= own.end_lsn && is_log_prefix(own, *other)) {
      member.session->fetch_log();
      return false;
    }
  }
  return orders_.may_begin_term && has_all_positions;
}

// The group's side of CommitRule: returns the LSN below which enough other members have the log.
Lsn PrimaryStream::compute_replicated_lsn() {
  Lsn committed_lsn = recent_->get_head_lsn();
  for (const MemberAddress& address : orders_.awaited)
    committed_lsn = std::min(committed_lsn, get_progress(address).durable_lsn);
  for (auto& [address, member] : members_) {
    if (member.session && !member.is_awaited)
      committed_lsn = std::min(committed_lsn, member.session->limit_commits(*recent_));
  }
  return committed_lsn;
}

void PrimaryStream::commit_batches() {
  bool has_all_logs = true;
  for (const MemberAddress& address : orders_.awaited) {
    const MemberProgress progress = get_progress(address);
    has_all_logs &= progress.has_committed_log;
    if (progress.durable_lsn != 0) members_.at(address).durable_lsn = progress.durable_lsn;
  }
  Lsn committed_lsn = compute_replicated_lsn();
  if (!is_synchronized()) {
    // So far all batches are empty. The copy to an awaited member can begin only after them.
    committed_lsn = recent_->get_head_lsn();
    if (has_all_logs && context_.log.get_end_lsn() >= stream_.skip_lsn.load()) {
      stream_.synchronized_term.store(orders_.term);
      update_source();
      context_.limit_sleep(Duration::zero());
    }
  }
  recent_->release_batches(committed_lsn);
  drop_logged_batches();
}

bool PrimaryStream::is_log_committed() const {
  return is_synchronized() && recent_ && stream_.applied_mode.load() == stream_.mode.load() &&
         stream_.released_batch_count.load() ==
             context_.shared.header->log.recorded_batch_count.load();
}

}  // namespace pagepool
