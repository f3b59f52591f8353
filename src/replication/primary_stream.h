#pragma once

#include <map>
#include <optional>

#include "replication/member_session.h"
#include "replication/page_repair.h"

namespace pagepool {

// The data path of the primary of one term. It takes over the longest log of the awaited members,
// begins its term after that log's end, and commits each batch that all of them have logged.
class PrimaryStream {
 public:
  // `orders` outlives it, and keeps its term.
  PrimaryStream(StreamContext& context, const StreamOrders& orders);

  void apply_orders();
  void run_step();

  [[nodiscard]] bool is_log_committed() const;
  [[nodiscard]] MemberProgress get_progress(const MemberAddress& address) const;

 private:
  struct Member {
    std::optional<MemberSession> session;
    bool is_awaited = false;
    TimePoint retry_time;
    TimePoint disconnection_time;
    Lsn min_resume_lsn = 0;
    Lsn durable_lsn = 0;  // The last one that it has reported while it was awaited.
    // Of the batch before which each of its sessions has ended since `failure_time`, or 0.
    Lsn failed_lsn = 0;
    TimePoint failure_time;
    std::optional<SharedHistory> shared_history;
    std::string last_error;
  };

  [[nodiscard]] bool is_synchronized() const {
    return stream_.synchronized_term.load() == orders_.term;
  }
  void check_session(const MemberAddress& address, Member& member, const Status& status);
  void begin_term();
  [[nodiscard]] bool fetch_longest_log();
  [[nodiscard]] Lsn choose_forced_lsn();
  void move_log_end(Lsn lsn);
  [[nodiscard]] bool skip_lost_volume_ids();
  [[nodiscard]] Lsn compute_replicated_lsn();
  void commit_batches();
  void request_repairs();
  void collect_preallocations();
  void record_departure();
  void update_source();

  StreamContext& context_;
  StreamState& stream_;
  const StreamOrders& orders_;
  RepairQueue repairs_{context_};
  std::map<MemberAddress, Member> members_;
  TimePoint start_time_;
  TimePoint min_move_time_;  // See choose_forced_lsn().
  TimePoint marker_retry_time_;
  bool has_appended_term_ = false;
  std::optional<BatchApplier> marker_applier_;  // See skip_lost_volume_ids().
  std::optional<RecentBatches> recent_;         // Once the term has begun.
  DamageReports damage_reports_{context_};
};

}  // namespace pagepool
