#include "replication/standby_session.h"

#include "base/log.h"
#include "pool/volume_table.h"
#include "registry/channels.h"

namespace pagepool {
namespace {

// Until then a standby that cannot apply a volume record confirms batches, such as a deletion.
constexpr Duration kVolumeFailureReportDelay = std::chrono::seconds(1);

}  // namespace

Status StandbySession::run_step() {
  const Stage stage = stage_;
  PAGEPOOL_TRY(advance_stage());
  if (stage != stage_) context_.limit_sleep(Duration::zero());
  return connection_.flush_output();
}

Status StandbySession::advance_stage() {
  switch (stage_) {
    case Stage::kSettling:
      context_.limit_sleep(kStreamPollInterval);
      if (!context_.log.is_settled()) break;
      queue_position();
      stage_ = Stage::kAwaitingOrder;
      break;
    case Stage::kAwaitingOrder:
      PAGEPOOL_TRY(context_.dispatch_messages(
          connection_, std::bind_front(&StandbySession::handle_order, this)));
      return sender_ ? sender_->queue_batches(connection_, /*recent=*/nullptr) : Status();
    case Stage::kPreparing: {
      PAGEPOOL_ASSIGN(const bool is_ready, reset_
                                               ? reset_->advance()
                                               : Result<bool>(!context_.log.is_history_pending()));
      if (!is_ready) break;
      reset_.reset();
      applier_.emplace(context_);
      const TermHistory& history = context_.log.get_history();
      if (history.is_copying != 0) copy_.emplace(context_, history.first_lsn);
      stage_ = Stage::kStreaming;
      break;
    }
    case Stage::kStreaming:
      return advance_stream();
  }
  return {};
}

void StandbySession::queue_position() {
  PositionDetails details;
  if (const std::optional<VolumeRequest> failed = find_failed_volume_request(context_)) {
    const auto local = VolumeTable(context_.shared).get_volume(failed->volume_id);
    details.failed_volume_id = failed->volume_id;
    details.failed_page_count = static_cast<std::uint32_t>(failed->page_count);
    details.failed_total_page_count =
        count_volume_pages(context_.shared) - (local ? local->page_count : 0) + failed->page_count;
  }
  const MemberStanding standing{context_.log.get_stored_state().record.voter.directory_id,
                                context_.shared.header->member.committed_lsn.load(),
                                context_.log.get_stored_state().log_rank.term};
  std::vector<std::byte> bytes;
  std::ranges::copy(get_record_bytes(details), std::back_inserter(bytes));
  if (context_.log.has_majority_commits())
    std::ranges::copy(get_record_bytes(standing), std::back_inserter(bytes));
  connection_.queue_message(PeerMessageType::kPosition, context_.log.get_position(), bytes);
}

Result<bool> StandbySession::handle_order(PeerMessage message) {
  if (stage_ != Stage::kAwaitingOrder) return false;
  sender_.reset();
  if (message.type == PeerMessageType::kFetch) {
    PAGEPOOL_ASSIGN(const Lsn lsn, take_fixed_part<Lsn>(message));
    sender_.emplace(context_, lsn);
  } else if (message.type == PeerMessageType::kResume) {
    TermHistory history = context_.log.get_history();
    PAGEPOOL_ASSIGN(history.terms, take_fixed_part<TermList>(message));
    context_.log.store_history(history);
    stage_ = Stage::kPreparing;
  } else if (message.type == PeerMessageType::kReset) {
    return begin_reset(message);
  } else if (message.type == PeerMessageType::kTruncate && context_.log.has_majority_commits()) {
    PAGEPOOL_ASSIGN(const Lsn lsn, take_fixed_part<Lsn>(message));
    MemberState& member = context_.shared.header->member;
    member.truncation_lsn.store(std::max(lsn, member.committed_lsn.load()));
    context_.waker.wake_service(ServiceId::kWalWriter);
    stage_ = Stage::kSettling;
  } else {
    return make_message_error(message);
  }
  return true;
}

Result<bool> StandbySession::begin_reset(PeerMessage message) {
  // What the truncation has left is committed. Its volume records change the plan.
  if (context_.log.has_majority_commits()) {
    context_.log.commit_log(context_.log.get_confirmed_lsn());
    context_.limit_sleep(kStreamPollInterval);
    if (!context_.log.is_settled()) return false;
    if (const Lsn end_lsn = context_.log.get_end_lsn();
        end_lsn < context_.log.get_confirmed_lsn()) {
      // The copy gives each volume only its present size, which may fit the disk.
      if (find_failed_volume_request(context_)) {
        context_.shared.header->member.truncation_lsn.store(end_lsn);
        context_.waker.wake_service(ServiceId::kWalWriter);
      }
      return false;
    }
  }
  PAGEPOOL_ASSIGN(const auto order, take_fixed_part<ResetOrder>(message));
  if (order.first_lsn >> kLsnBitCount != 0) return make_message_error(message);
  LoggedGroupRecord group;
  if (context_.log.has_majority_commits()) {
    PAGEPOOL_ASSIGN(group, take_fixed_part<LoggedGroupRecord>(message));
  }
  PAGEPOOL_ASSIGN(const auto volumes, decode_array<VolumeRecord>(message));
  PAGEPOOL_ASSIGN(auto changes, plan_volume_changes(context_.shared, volumes));
  if (const TermStart served = context_.log.find_served_term();
      !supersedes_term(order.terms, served)) {
    context_.copy_obstacle =
        fmt::format("this member has the writes of term {}, which the primary lacks", served.term);
    return true;
  }
  // The copy must leave a gap in the log, which tells a restore and cached descriptors about it. A
  // repeated reset already has one, and a primary that awaits this member could not commit a skip.
  const bool needs_gap = context_.log.get_rank().term != 0 || !changes.empty() ||
                         group != context_.log.get_stored_state().log_group;
  const Lsn min_lsn = context_.log.get_confirmed_lsn() + changes.size() + (needs_gap ? 1 : 0);
  if (min_lsn > order.first_lsn + get_max_skip_block_count(context_.shared)) {
    context_.copy_obstacle =
        fmt::format("this member's log ends at LSN {}, far beyond the primary's LSN {}",
                    context_.log.get_end_lsn(), order.first_lsn);
    return true;
  }
  if (order.first_lsn < min_lsn) {
    connection_.queue_message(PeerMessageType::kSkipRequest, min_lsn);
    return true;
  }
  log_info("copying the pages that differ from the primary's: end_lsn={} primary_lsn={}",
           context_.log.get_end_lsn(), order.first_lsn);
  if (context_.log.has_majority_commits())
    context_.shared.header->member.restart_group.store(group);
  reset_.emplace(context_, order, std::move(changes));
  stage_ = Stage::kPreparing;
  return true;
}

Status StandbySession::advance_stream() {
  PAGEPOOL_TRY(applier_->check_results());
  // The primary learns of it from the next session, and may then choose a copy.
  if (context_.log.has_majority_commits() &&
      context_.now >= start_time_ + kVolumeFailureReportDelay &&
      !is_control_request_pending(context_.shared.channels[kStreamChannelIndex].mailbox) &&
      find_failed_volume_request(context_)) {
    return make_error(ErrorCode::kIo, "a committed volume operation cannot be applied");
  }
  const ProgressReport progress{context_.log.get_confirmed_lsn(),
                                context_.log.get_history().is_copying};
  if (std::exchange(reported_progress_, progress) != progress) {
    connection_.queue_message(PeerMessageType::kProgress, progress);
    PAGEPOOL_TRY(connection_.flush_output());
  }
  PAGEPOOL_TRY(context_.dispatch_messages(
      connection_, std::bind_front(&StandbySession::handle_stream_message, this)));
  if (context_.log.has_majority_commits()) context_.log.commit_log(committed_lsn_);
  if (copy_) return advance_copy();
  // A checkpoint may have stored pages of the recovered tail, so their older versions are gone.
  if (const LogState& log = context_.shared.header->log;
      log.has_uncommitted_tail() && log.published_lsn.load() < log.recovered_lsn) {
    return {};
  }
  if (Atomic<Term>& term = context_.shared.header->stream.synchronized_term;
      context_.log.has_majority_commits() && term.load() != term_) {
    term.store(term_);  // The warm-up may begin.
  }
  warmer_.run_step(connection_);
  if (!context_.log.has_majority_commits() || !applier_->is_changing_volume())
    preallocation_.run_step(connection_);
  for (const PageKey key : damage_reports_.take_keys())
    connection_.queue_message(PeerMessageType::kRepairRequest, key);
  answer_repair_requests();
  return {};
}

void StandbySession::answer_repair_requests() {
  const Lsn published_lsn = context_.log.get_end_lsn();
  for (; !repair_requests_.empty() && repair_requests_.front().first <= published_lsn;
       repair_requests_.pop_front()) {
    repair_loader_.add_page(repair_requests_.front().second);
  }
  std::ignore = repair_loader_.load_pages([&](const StreamedPage& page) {
    // A page that is being published may still show its previous checksum.
    if (page.version.lsn < published_lsn)
      connection_.queue_message(encode_page_message(PeerMessageType::kRepairPage, page));
  });
}

Result<bool> StandbySession::handle_stream_message(PeerMessage message) {
  const InstanceConfig& config = context_.shared.get_config();
  switch (message.type) {
    case PeerMessageType::kBatch: {
      PAGEPOOL_ASSIGN(const EncodedBatch batch, decode_batch_message(message, config));
      if (context_.log.has_majority_commits() && !prepare_log_space(batch.header)) return false;
      // A copied page must not reappear after a truncation that follows it.
      if (copy_ && batch.header.volume_record && !copy_->installer.is_idle()) return false;
      return applier_->submit_batch(batch);
    }
    case PeerMessageType::kCopiedPage: {
      PAGEPOOL_ASSIGN(const StreamedPage page,
                      decode_page_message(message, config.page_size_bytes));
      if (!copy_ || page.version.lsn >= context_.log.get_history().first_lsn) break;
      return !applier_->is_changing_volume() && copy_->installer.add_page(page);
    }
    case PeerMessageType::kCompared:
      if (!copy_) break;
      PAGEPOOL_TRY(copy_->versions.handle_reply(message));
      return true;
    case PeerMessageType::kSynchronized:
      if (copy_) break;
      context_.shared.header->stream.synchronized_term.store(term_);
      context_.limit_sleep(Duration::zero());
      return true;
    case PeerMessageType::kHotPages:
      PAGEPOOL_TRY(warmer_.handle_reply(message));
      return true;
    case PeerMessageType::kRepairRequest: {
      PAGEPOOL_ASSIGN(const auto key, take_fixed_part<PageKey>(message));
      repair_requests_.emplace_back(committed_lsn_, key);
      return true;
    }
    case PeerMessageType::kCommit: {
      PAGEPOOL_ASSIGN(const Lsn lsn, take_fixed_part<Lsn>(message));
      learn_commit(lsn);
      return true;
    }
    case PeerMessageType::kPreallocationRequest:
      PAGEPOOL_TRY(preallocation_.handle_request(message));
      return true;
    default:
      break;
  }
  return make_message_error(message);
}

// The primary had the space for the batch with what it had committed. A submitted batch must not
// need a later commit, because the next session could not begin while it waits.
bool StandbySession::prepare_log_space(const BatchHeader& header) {
  learn_commit(header.committed_lsn);
  context_.log.commit_log(committed_lsn_);
  const Lsn local_lsn = context_.shared.header->member.committed_lsn.load();
  return local_lsn >= header.committed_lsn ||
         header.next_lsn - local_lsn <= context_.shared.get_config().log_block_count / 4;
}

Status StandbySession::advance_copy() {
  copy_->versions.queue_requests(connection_);
  PAGEPOOL_TRY(copy_->installer.run_step());
  if (!copy_->versions.is_complete() || !copy_->installer.is_complete()) return {};
  copy_.reset();
  TermHistory history = context_.log.get_history();
  history.is_copying = 0;
  context_.log.store_history(history);
  log_info("the copy from the primary is complete: end_lsn={}", context_.log.get_end_lsn());
  return {};
}

}  // namespace pagepool
