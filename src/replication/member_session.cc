#include "replication/member_session.h"

#include <algorithm>

#include "pool/volume_table.h"
#include "replication/cache_warmer.h"
#include "replication/page_repair.h"

namespace pagepool {
namespace {

constexpr Duration kMaxCurrentLag = std::chrono::milliseconds(100);

}  // namespace

Status MemberSession::receive_messages() {
  if (applier_) {
    PAGEPOOL_TRY(applier_->check_results());
    if (applier_->is_idle() && context_.log.get_end_lsn() >= position_->end_lsn) applier_.reset();
  }
  return context_.dispatch_messages(connection_,
                                    std::bind_front(&MemberSession::handle_message, this));
}

void MemberSession::fetch_log() {
  applier_.emplace(context_);
  TermHistory history = context_.log.get_history();
  history.terms = position_->history.terms;
  context_.log.store_history(history);
  connection_.queue_message(PeerMessageType::kFetch, context_.log.get_end_lsn());
}

Result<bool> MemberSession::handle_message(PeerMessage message) {
  if (message.type == PeerMessageType::kProgress && first_lsn_ != 0) {
    PAGEPOOL_ASSIGN(report_, take_fixed_part<ProgressReport>(message));
    report_time_ = context_.now;
    if (!sender_) sender_.emplace(context_, first_lsn_);
  } else if (sender_) {
    PAGEPOOL_TRY(handle_stream_message(message));
  } else if (message.type == PeerMessageType::kPosition && !position_) {
    PAGEPOOL_ASSIGN(position_, take_fixed_part<MemberPosition>(message));
    PAGEPOOL_ASSIGN(details_, take_fixed_part<PositionDetails>(message));
    if (context_.log.has_majority_commits()) {
      PAGEPOOL_ASSIGN(standing_, take_fixed_part<MemberStanding>(message));
    }
  } else if (message.type == PeerMessageType::kBatch && applier_) {
    if (context_.log.is_history_pending()) return false;
    PAGEPOOL_ASSIGN(const auto batch, decode_batch_message(message, context_.shared.get_config()));
    return applier_->submit_batch(batch);
  } else if (message.type == PeerMessageType::kSkipRequest && first_lsn_ != 0) {
    PAGEPOOL_ASSIGN(const Lsn lsn, take_fixed_part<Lsn>(message));
    if (lsn > first_lsn_ + get_max_skip_block_count(context_.shared)) {
      return make_error(ErrorCode::kProtocol,
                        "its log ends near lsn={}, far beyond this member's; start it with an "
                        "empty directory",
                        lsn);
    }
    context_.shared.header->stream.skip_lsn.store_maximum(lsn);
    context_.waker.wake_service(ServiceId::kWalWriter);
    min_reset_lsn_ = lsn;
    first_lsn_ = 0;
  } else {
    return make_message_error(message);
  }
  return true;
}

Status MemberSession::handle_stream_message(PeerMessage message) {
  switch (message.type) {
    case PeerMessageType::kCompare:
      return differences_.handle_request(message);
    case PeerMessageType::kHotPageRequest:
      return queue_hot_pages(context_.shared, message, connection_);
    case PeerMessageType::kRepairRequest: {
      PAGEPOOL_ASSIGN(const auto key, take_fixed_part<PageKey>(message));
      repair_loader_.add_page(key);
      return {};
    }
    case PeerMessageType::kRepairPage: {
      PAGEPOOL_ASSIGN(const StreamedPage page,
                      decode_page_message(message, context_.shared.get_config().page_size_bytes));
      repairs_.handle_reply(page);
      return {};
    }
    case PeerMessageType::kPreallocationReply:
      return preallocation_.handle_reply(message);
    default:
      return make_message_error(message);
  }
}

// Returns true once the member has no uncommitted batch that the local log may lack.
bool MemberSession::match_tail(const MemberPosition& own) {
  const Lsn end_lsn = position_->end_lsn;
  TermList& terms = position_->history.terms;
  // It has lost its file `terms`. Two logs with the same term at one LSN are equal below it.
  if (position_->history.is_copying == 0 && terms.find_term(end_lsn).term == 0 &&
      end_lsn <= own.end_lsn && own.history.terms.find_term(end_lsn).term == standing_.last_term) {
    terms = own.history.terms;
  }
  const Lsn common_lsn = find_common_lsn(*position_, own);
  const Lsn lsn = std::max(common_lsn, standing_.committed_lsn);
  if (lsn >= end_lsn) return true;
  // If it is unknown where the logs part, the member's copy of a committed batch may be discarded.
  // So a majority without it must have the whole log first.
  if (common_lsn != 0 ||
      context_.shared.header->member.committed_lsn.load() > own.history.terms.terms.back().lsn) {
    connection_.queue_message(PeerMessageType::kTruncate, lsn);
    position_.reset();
  }
  return false;
}

Status MemberSession::queue_order(const RecentBatches& recent, bool is_awaited) {
  const SharedState& shared = context_.shared;
  const TermHistory& history = context_.log.get_history();
  const Lsn end_lsn = position_->end_lsn;
  const MemberPosition own{recent.get_head_lsn(), history};
  const bool has_majority_commits = context_.log.has_majority_commits();
  if (has_majority_commits && !match_tail(own)) return {};
  const bool is_prefix = is_log_prefix(*position_, own);
  if (position_->history.is_copying == 0)
    shared_history_ = {position_->history.instance_id, end_lsn, find_common_lsn(*position_, own)};
  if (shared_history_ && shared_history_->instance_id == position_->history.instance_id &&
      shared_history_->member_end_lsn <= end_lsn) {
    differences_.set_shared_history(*shared_history_);
  }
  const bool needs_copy = (has_majority_commits || !is_awaited) && is_failed_allocation_obsolete();
  if (is_prefix && !needs_copy && end_lsn >= std::max(min_resume_lsn_, history.first_lsn) &&
      recent.get_head_lsn() - end_lsn <= shared.get_config().log_block_count) {
    connection_.queue_message(PeerMessageType::kResume, history.terms);
    report_.is_copying = position_->history.is_copying;
    first_lsn_ = end_lsn;
    return {};
  }
  report_.is_copying = 1;
  const Lsn published_lsn = context_.log.get_end_lsn();
  const std::optional<LoggedGroupRecord> group =
      has_majority_commits ? find_group_record(published_lsn) : std::nullopt;
  // A later skip may be unable to commit until this member has completed its copy. With majority
  // commits that is so for the term's start too, and a copy must not discard a committed batch.
  const bool may_copy = has_majority_commits ? group && !(is_prefix && end_lsn > published_lsn)
                                             : published_lsn >= get_term_lsn();
  if (!may_copy || published_lsn < min_reset_lsn_ || !recent.has_stable_volumes(published_lsn)) {
    context_.limit_sleep(kStreamPollInterval);
    return {};
  }
  std::vector<std::byte> records;
  const auto append_record = [&](const auto& record) {
    std::ranges::copy(get_record_bytes(record), std::back_inserter(records));
  };
  if (group) append_record(*group);
  for (std::uint32_t index = 0; index < shared.get_used_volumes().size(); ++index)
    append_record(VolumeTable(shared).load_record(index));
  connection_.queue_message(PeerMessageType::kReset, ResetOrder{published_lsn, history.terms},
                            records);
  first_lsn_ = published_lsn;
  return {};
}

// No group record is published before it is stored as committed.
std::optional<LoggedGroupRecord> MemberSession::find_group_record(Lsn lsn) const {
  const LoggedGroupRecord group =
      context_.shared.header->member.stored.load().record.committed.group;
  return group.term != 0 && group.lsn < lsn ? std::optional(group) : std::nullopt;
}

void MemberSession::queue_commit() {
  const Lsn lsn = context_.shared.header->member.committed_lsn.load();
  if (std::exchange(sent_committed_lsn_, lsn) != lsn)
    connection_.queue_message(PeerMessageType::kCommit, lsn);
}

// A voter learns of commits from the headers of later batches, so it needs kCommit only in a pause.
Status MemberSession::queue_log(const RecentBatches& recent, bool is_awaited) {
  constexpr Duration kCommitMessageDelay = std::chrono::milliseconds(5);
  if (!context_.log.has_majority_commits()) return sender_->queue_batches(connection_, &recent);
  if (std::exchange(head_lsn_, recent.get_head_lsn()) != head_lsn_)
    min_commit_time_ = context_.now + kCommitMessageDelay;
  const bool is_voter = is_awaited && report_.is_copying == 0;
  if (!is_voter || context_.now >= min_commit_time_ || sent_committed_lsn_ == 0) {
    if (connection_.count_unsent_bytes() == 0) queue_commit();
  } else if (sent_committed_lsn_ < recent.get_committed_lsn()) {
    context_.limit_sleep(min_commit_time_ - context_.now);
  }
  return sender_->queue_batches(connection_, &recent, is_voter ? UINT64_MAX : sent_committed_lsn_);
}

// The log would repeat that allocation, but a copy gives each volume only its present size.
bool MemberSession::is_failed_allocation_obsolete() const {
  if (details_.failed_page_count == 0) return false;
  const PageKey last_key{details_.failed_volume_id, details_.failed_page_count - 1};
  return check_page_key(context_.shared, last_key) != ErrorCode::kOk ||
         count_volume_pages(context_.shared) < details_.failed_total_page_count;
}

Lsn MemberSession::get_term_lsn() const {
  return context_.log.get_history().terms.terms.back().lsn +
         get_term_gap(context_.shared.get_config());
}

Status MemberSession::send_messages(const RecentBatches* recent, bool is_awaited) {
  if (recent != nullptr && position_ && first_lsn_ == 0)
    PAGEPOOL_TRY(queue_order(*recent, is_awaited));
  if (recent != nullptr && sender_) {
    PAGEPOOL_TRY(queue_log(*recent, is_awaited));
    PAGEPOOL_TRY(connection_.flush_output());
    PAGEPOOL_TRY(differences_.queue_pages(connection_, recent->get_head_lsn()));
    if (!has_sent_synchronized_ && !context_.log.has_majority_commits() && is_awaited &&
        get_progress(*recent).has_committed_log) {
      connection_.queue_message(encode_message(PeerMessageType::kSynchronized));
      has_sent_synchronized_ = true;
    }
    // A member with the committed log has applied all earlier volume records.
    const auto request = context_.shared.header->stream.preallocation_request.load();
    if (request.number == 0 || (is_awaited && get_progress(*recent).has_committed_log)) {
      preallocation_.queue_request(connection_, request);
    }
    std::ignore = repair_loader_.load_pages(
        [this](const StreamedPage& page) { rewrite_page(context_, page); });
  }
  return connection_.flush_output();
}

std::optional<Status> MemberSession::get_preallocation_result(std::uint64_t number) const {
  return preallocation_.get_result(number);
}

Lsn MemberSession::limit_commits(const RecentBatches& recent) {
  const RecentBatches::Batch* batch = recent.find_batch(report_.durable_lsn);
  if (!sender_ || report_.durable_lsn >= recent.get_released_lsn() ||
      (batch != nullptr && batch->capture_time > context_.now - kMaxCurrentLag)) {
    throttle_ = {};
    return CatchUpThrottle::kNoLimit;
  }
  return throttle_.limit_commits(context_.now, report_.durable_lsn, recent.get_released_lsn());
}

MemberProgress MemberSession::get_progress(const RecentBatches& recent) const {
  MemberProgress progress{.wait_start_time = report_time_,
                          .copied_page_count = differences_.get_sent_page_count()};
  if (report_.is_copying != 0) progress.state = MemberProgress::State::kCopying;
  if (report_.is_copying != 0 || !sender_) return progress;
  progress.state = MemberProgress::State::kStreaming;
  progress.durable_lsn = report_.durable_lsn;
  progress.has_committed_log =
      report_.durable_lsn >= std::max(recent.get_committed_lsn(), get_term_lsn());
  const RecentBatches::Batch* batch = recent.find_batch(report_.durable_lsn);
  if (batch != nullptr) progress.wait_start_time = batch->capture_time;
  if (report_.durable_lsn >= recent.get_head_lsn()) progress.wait_start_time = TimePoint::max();
  progress.is_current = (batch != nullptr || progress.has_committed_log) &&
                        progress.wait_start_time > context_.now - kMaxCurrentLag;
  return progress;
}

}  // namespace pagepool
