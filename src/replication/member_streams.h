#pragma once

#include <map>
#include <optional>

#include "replication/member_session.h"
#include "replication/page_repair.h"

namespace pagepool {

// A primary's sessions with the other members in one term, and the repairs and preallocations that
// it requests from them. A subclass begins the term and decides what commits.
class MemberStreams {
 public:
  [[nodiscard]] MemberProgress get_progress(const MemberAddress& address) const;

 protected:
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

  MemberStreams(StreamContext& context, Term term)
      : context_(context), stream_(context.shared.header->stream), term_(term) {}

  void set_members(const std::vector<MemberAddress>& addresses);
  // Each step calls both. A new volume needs its space on `preallocation_count` awaited members.
  void receive_messages();
  void send_messages(std::size_t preallocation_count);
  // Requires `recent_`.
  void drop_logged_batches();

  StreamContext& context_;
  StreamState& stream_;
  const Term term_;
  RepairQueue repairs_{context_};
  std::map<MemberAddress, Member> members_;
  std::optional<RecentBatches> recent_;  // Once the term has begun.

 private:
  void check_session(const MemberAddress& address, Member& member, const Status& status);
  void request_repairs();
  void collect_preallocations(std::size_t required_count);

  DamageReports damage_reports_{context_};
};

}  // namespace pagepool
