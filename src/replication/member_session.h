#pragma once

#include <optional>

#include "replication/batch_applier.h"
#include "replication/batch_sender.h"
#include "replication/catch_up_throttle.h"
#include "replication/page_comparison.h"
#include "replication/volume_preallocation.h"

namespace pagepool {

// The primary's side of one connection to a member.
class MemberSession {
 public:
  // The log file is known to lack a batch at or after each LSN below `min_resume_lsn`.
  // `shared_history` outlasts the session. It is from the member's last position before a copy.
  MemberSession(StreamContext& context, const MemberAddress& address, Term term, Lsn min_resume_lsn,
                std::optional<SharedHistory>& shared_history, RepairQueue& repairs)
      : context_(context),
        connection_(context.connect_to_member(address, term)),
        min_resume_lsn_(min_resume_lsn),
        shared_history_(shared_history),
        repairs_(repairs) {}

  // Each step calls both. `recent` is null until the term has begun.
  Status receive_messages();
  Status send_messages(const RecentBatches* recent, bool is_awaited);

  // Returns null until the member has reported it.
  [[nodiscard]] const MemberPosition* get_position() const {
    return position_ ? &*position_ : nullptr;
  }
  // Appends the rest of the member's log, of which the settled local one is a prefix.
  void fetch_log();
  [[nodiscard]] bool is_fetching() const { return applier_.has_value(); }

  [[nodiscard]] MemberProgress get_progress(const RecentBatches& recent) const;
  // Also during a copy, when it does not count. 0 before the first report.
  [[nodiscard]] Lsn get_logged_lsn() const { return report_.durable_lsn; }
  // For a member that is not awaited. Returns up to which LSN batches may commit.
  [[nodiscard]] Lsn limit_commits(const RecentBatches& recent);
  // With majority commits. Zeros until the member has reported it.
  [[nodiscard]] const DirectoryId& get_directory_id() const { return standing_.directory_id; }

  void request_repair(PageKey key) {
    if (context_.log.has_majority_commits()) queue_commit();
    connection_.queue_message(PeerMessageType::kRepairRequest, key);
  }
  // Returns the member's result for the current PreallocationRequest, once it has one.
  [[nodiscard]] std::optional<Status> get_preallocation_result(std::uint64_t number) const;

 private:
  Result<bool> handle_message(PeerMessage message);
  Status handle_stream_message(PeerMessage message);
  [[nodiscard]] bool match_tail(const MemberPosition& own);
  Status queue_order(const RecentBatches& recent, bool is_awaited);
  // Returns the newest group record below `lsn`, or nothing while that is unknown.
  [[nodiscard]] std::optional<LoggedGroupRecord> find_group_record(Lsn lsn) const;
  void queue_commit();
  Status queue_log(const RecentBatches& recent, bool is_awaited);
  [[nodiscard]] bool is_failed_allocation_obsolete() const;
  // Returns where the gap at the start of this term ends.
  [[nodiscard]] Lsn get_term_lsn() const;

  StreamContext& context_;
  PeerConnection connection_;
  Lsn min_resume_lsn_;
  std::optional<SharedHistory>& shared_history_;
  RepairQueue& repairs_;
  Lsn min_reset_lsn_ = 0;  // Of the member's last kSkipRequest.
  std::optional<MemberPosition> position_;
  PositionDetails details_;
  MemberStanding standing_;
  Lsn sent_committed_lsn_ = 0;
  Lsn head_lsn_ = 0;           // As of the last step.
  TimePoint min_commit_time_;  // Of the next kCommit.
  std::optional<BatchApplier> applier_;
  Lsn first_lsn_ = 0;  // Of the stream; 0 until the member has been told.
  std::optional<BatchSender> sender_;
  ProgressReport report_;
  TimePoint report_time_ = context_.now;
  bool has_sent_synchronized_ = false;
  CatchUpThrottle throttle_;
  DifferenceSender differences_{context_, repairs_};
  PageLoader repair_loader_{context_};
  PreallocationRequester preallocation_;
};

}  // namespace pagepool
