#pragma once

#include <deque>
#include <optional>

#include "replication/consensus/replica.h"
#include "replication/forced_log_move.h"
#include "replication/lag_throttle.h"
#include "replication/member_streams.h"

namespace pagepool {

// The data path of the primary of one term, with majority commits. It begins the term at the end of
// the local log and streams that log. Consensus decides what commits.
class TermStream : public MemberStreams {
 public:
  // `orders` outlives it, and keeps its term.
  TermStream(StreamContext& context, const consensus::ReplicaOrders& orders)
      : MemberStreams(context, orders.term),
        member_(context.shared.header->member),
        orders_(orders) {}

  void apply_orders();
  // Each step calls both, and commit_log() in between.
  void receive_confirmations();
  void send_batches();

  // See consensus::Replica.
  [[nodiscard]] std::optional<consensus::TermOpening> get_opening() const { return opening_; }
  [[nodiscard]] consensus::ReplicaProgress get_replica_progress(const MemberAddress& address) const;
  void commit_log(Lsn committed_lsn, Lsn acknowledged_lsn);
  [[nodiscard]] bool is_log_acknowledged() const;

 private:
  // The log's head was at `lsn` at `time`.
  struct HeadSample {
    Lsn lsn;
    TimePoint time;
  };

  void begin_term();
  void update_source();
  void sample_head();
  [[nodiscard]] Duration get_lag(Lsn confirmed_lsn) const;
  // Returns the lowest LSN that a streaming member has logged, if it is not current.
  [[nodiscard]] std::optional<Lsn> find_lagging_lsn() const;

  MemberState& member_;
  const consensus::ReplicaOrders& orders_;
  ForcedLogMove forced_move_{context_, term_};
  bool has_appended_term_ = false;
  std::optional<consensus::TermOpening> opening_;
  std::deque<HeadSample> head_samples_;
  LagThrottle throttle_;
};

}  // namespace pagepool
