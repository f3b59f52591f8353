#include "replication/primary_stream.h"

#include "base/checksum.h"
#include "base/log.h"
#include "storage/counter_bound.h"
#include "storage/volume_ids.h"

namespace pagepool {
namespace {

constexpr Duration kReconnectDelay = std::chrono::milliseconds(20);
// A new primary has every committed batch. It waits this long for a longer log only because that
// log's owner would otherwise need a copy.
constexpr Duration kPositionTimeout = std::chrono::milliseconds(500);

}  // namespace

PrimaryStream::PrimaryStream(StreamContext& context, const StreamOrders& orders)
    : context_(context),
      stream_(context.shared.header->stream),
      orders_(orders),
      start_time_(context.now) {}

void PrimaryStream::apply_orders() {
  record_departure();
  std::erase_if(members_, [this](const auto& member) {
    return std::ranges::count(orders_.members, member.first) == 0;
  });
  for (const MemberAddress& address : orders_.members) {
    const auto [member, is_new] = members_.try_emplace(address);
    if (is_new) member->second.disconnection_time = context_.now;
    member->second.is_awaited = std::ranges::count(orders_.awaited, address) != 0;
  }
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
  for (auto& [address, member] : members_) {
    // After a partition, TCP would retransmit seconds later than a new connection succeeds.
    if (member.session && member.session->get_position() != nullptr &&
        std::ranges::count(context_.silent_members, address) != 0)
      check_session(address, member, make_error(ErrorCode::kTimeout, "the member is silent"));
    if (!member.session && context_.now >= member.retry_time) {
      member.session.emplace(context_, address, orders_.term, member.min_resume_lsn,
                             member.shared_history, repairs_);
      member.retry_time = context_.now + kReconnectDelay;
    }
    if (member.session) check_session(address, member, member.session->receive_messages());
  }
  if (!recent_) begin_term();
  if (recent_) {
    recent_->capture_batches();
    commit_batches();
  }
  request_repairs();
  collect_preallocations();
  for (auto& [address, member] : members_) {
    if (member.session) {
      check_session(
          address, member,
          member.session->send_messages(recent_ ? &*recent_ : nullptr, member.is_awaited));
    }
    if (!member.session) context_.limit_sleep(member.retry_time - context_.now);
  }
}

void PrimaryStream::request_repairs() {
  for (const PageKey key : damage_reports_.take_keys()) repairs_.add_key(key);
  const auto is_source = [this](const auto& member) {
    return member.second.is_awaited && get_progress(member.first).has_committed_log;
  };
  for (const PageKey key : repairs_.take_requests(std::ranges::count_if(members_, is_source))) {
    for (auto& member : members_) {
      if (is_source(member)) member.second.session->request_repair(key);
    }
  }
}

// The standbys that --min-copies does not need are removed if they cannot apply the record.
void PrimaryStream::collect_preallocations() {
  const std::uint64_t number = stream_.preallocation_request.load().number;
  if (number == 0 || stream_.preallocation_result.load().number == number) return;
  const std::size_t required_count = std::min<std::size_t>(
      orders_.awaited.size(), context_.shared.header->group.min_copy_count - 1);
  std::size_t success_count = 0;
  std::size_t failure_count = 0;
  PreallocationResult failure{.number = number};
  for (const auto& [address, member] : members_) {
    if (!member.is_awaited || !member.session) continue;
    const std::optional<Status> result = member.session->get_preallocation_result(number);
    if (!result) continue;
    ++(*result ? success_count : failure_count);
    if (*result) continue;
    failure.code = result->error().code;
    failure.text =
        decltype(failure.text)(fmt::format("on member {}: {}", address, result->error().message));
  }
  if (success_count >= required_count) {
    stream_.preallocation_result.store({.number = number});
  } else if (orders_.awaited.size() - failure_count < required_count) {
    stream_.preallocation_result.store(failure);
  } else {
    return;
  }
  context_.waker.wake_service(ServiceId::kCheckpointer);
}

void PrimaryStream::check_session(const MemberAddress& address, Member& member,
                                  const Status& status) {
  if (status) return;
  const Error& error = status.error();
  // ControlConnections reports a member that cannot be reached.
  if (member.session->get_position() != nullptr &&
      std::exchange(member.last_error, error.message) != error.message) {
    log_warning("the stream to member {} ended: {}", address, error.message);
  }
  if (error.code == ErrorCode::kOutOfRange) member.min_resume_lsn = context_.log.get_end_lsn();
  if (const Lsn lsn = member.session->get_logged_lsn(); lsn != 0) {
    member.disconnection_time = context_.now;
    if (recent_ && lsn < recent_->get_head_lsn() && std::exchange(member.failed_lsn, lsn) != lsn)
      member.failure_time = context_.now;
  }
  member.session.reset();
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
      return move_log_end(first_lsn);
    stream_.skip_lsn.store(log.get_end_lsn() + get_term_gap(config));
    log.set_source(LogSource::kPausedClients);
    stream_.primary_term.store(orders_.term);
  } else if (fetch_longest_log()) {
    TermHistory history = log.get_history();
    // Only a forced promotion makes an incomplete copy the primary. No other log is its prefix.
    if (std::exchange(history.is_copying, 0) != 0) history.terms = {};
    // Members whose directories are copies of each other have the same instance id, and a restored
    // directory repeats its start epochs.
    const std::uint64_t primary_id =
        std::uint64_t{config.start_token} << 32 |
        compute_crc32c(std::as_bytes(std::span(context_.identity.address)),
                       compute_crc32c(get_record_bytes(config.instance_id)));
    if (orders_.term >= log.get_rank().term + kMinForcedIncrement && !orders_.has_complete_log)
      history.first_lsn = choose_forced_lsn();
    history.terms.append_term({orders_.term, primary_id, log.get_end_lsn()});
    log.store_own_history(history);
    has_appended_term_ = true;
  }
}

// Returns an LSN above every version that the members lost in a forced promotion can have assigned.
Lsn PrimaryStream::choose_forced_lsn() {
  const Lsn end_lsn = context_.log.get_end_lsn() + 1;  // After skip_lost_volume_ids().
  const Result<std::uint64_t> tick = choose_counter_bound(
      {.lsn = end_lsn}, std::chrono::duration_cast<std::chrono::milliseconds>(get_unix_time()));
  if (!tick) log_error("page versions may repeat: {}", tick.error().message);
  if (!tick) return context_.log.get_end_lsn();
  // At the same position of the ring, the log overwrites no batch that a roll-forward could use.
  // The date must pass that LSN first, so that a later forced promotion chooses a higher one.
  constexpr Duration kMaxAlignmentDelay = std::chrono::seconds(5);
  const Lsn min_lsn = *tick * kLsnsPerTick;
  const Lsn aligned_lsn =
      end_lsn + round_up(min_lsn - end_lsn, context_.shared.get_config().log_block_count);
  const Duration delay = std::chrono::milliseconds((aligned_lsn - min_lsn) / kLsnsPerTick);
  if (delay > kMaxAlignmentDelay) return min_lsn;
  min_move_time_ = context_.now + delay;
  return aligned_lsn;
}

// Empty batches would need one checkpoint for each lap of the ring.
void PrimaryStream::move_log_end(Lsn lsn) {
  LogState& log = context_.shared.header->log;
  if (const Lsn end_lsn = context_.log.get_end_lsn(); log.checkpointed_lsn.load() < end_lsn) {
    log.requested_checkpoint_lsn.store_maximum(end_lsn);
  } else if (skip_lost_volume_ids() && context_.now >= min_move_time_) {
    stream_.restart_origin_lsn.store(end_lsn);
    stream_.restart_lsn.store(lsn);
  }
  context_.waker.wake_service(ServiceId::kCheckpointer);
}

// Logs the marker of VolumeIds, once the log has space. Returns true once that has succeeded.
bool PrimaryStream::skip_lost_volume_ids() {
  constexpr Duration kMarkerRetryDelay = std::chrono::milliseconds(200);
  if (marker_applier_) {
    const Status status = marker_applier_->check_results();
    if (status) return true;
    if (marker_retry_time_ == TimePoint()) {
      log_error("the forced promotion waits until it can skip the ids of lost volumes: {}",
                status.error().message);
    }
    marker_applier_.reset();
    marker_retry_time_ = context_.now + kMarkerRetryDelay;
  }
  if (context_.now < marker_retry_time_) return false;
  VolumeIds ids;
  for (const VolumeSlot& slot : context_.shared.get_used_volumes())
    ids.record_id(slot.last_id.load(), slot.status.load().id != 0);
  marker_applier_.emplace(context_);
  if (const auto marker_id = ids.choose_marker_id(orders_.term, context_.shared.volumes.size()))
    marker_applier_->submit_volume_record({.id = *marker_id});
  return false;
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
  Lsn logged_lsn = recent_->get_head_lsn();
  for (const auto& [address, member] : members_) {
    if (member.session && member.session->get_position() != nullptr)
      logged_lsn = std::min(logged_lsn, member.session->get_logged_lsn());
  }
  recent_->drop_batches(logged_lsn);
}

bool PrimaryStream::is_log_committed() const {
  return is_synchronized() && recent_ && stream_.applied_mode.load() == stream_.mode.load() &&
         stream_.released_batch_count.load() ==
             context_.shared.header->log.recorded_batch_count.load();
}

MemberProgress PrimaryStream::get_progress(const MemberAddress& address) const {
  const auto member = members_.find(address);
  if (member == members_.end() || !recent_) return {};
  const auto& session = member->second.session;
  MemberProgress progress = session ? session->get_progress(*recent_) : MemberProgress();
  if (progress.state != MemberProgress::State::kStreaming) {
    const RecentBatches::Batch* batch = recent_->find_batch(recent_->get_released_lsn());
    progress.wait_start_time = std::min(member->second.disconnection_time,
                                        batch != nullptr ? batch->capture_time : TimePoint::max());
  }
  // A record of an earlier term has no capture time, and each new session would restart the wait.
  if (const Lsn lsn = member->second.failed_lsn;
      lsn != 0 && std::max(progress.durable_lsn, member->second.durable_lsn) <= lsn) {
    progress.wait_start_time = std::min(progress.wait_start_time, member->second.failure_time);
  }
  return progress;
}

}  // namespace pagepool
