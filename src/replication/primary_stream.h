#pragma once

#include "replication/forced_log_move.h"
#include "replication/member_streams.h"

namespace pagepool {

// The data path of the primary of one term. It takes over the longest log of the awaited members,
// begins its term after that log's end, and commits each batch that all of them have logged.
class PrimaryStream : public MemberStreams {
 public:
  // `orders` outlives it, and keeps its term.
  PrimaryStream(StreamContext& context, const StreamOrders& orders);

  void apply_orders();
  void run_step();

  [[nodiscard]] bool is_log_committed() const;

 private:
  [[nodiscard]] bool is_synchronized() const {
    return stream_.synchronized_term.load() == orders_.term;
  }
  void begin_term();
  [[nodiscard]] bool fetch_longest_log();
  [[nodiscard]] Lsn compute_replicated_lsn();
  void commit_batches();
  void record_departure();
  void update_source();

  const StreamOrders& orders_;
  TimePoint start_time_;
  bool has_appended_term_ = false;
  ForcedLogMove forced_move_{context_, term_};
};

}  // namespace pagepool
