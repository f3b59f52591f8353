#pragma once

#include <memory>
#include <optional>

#include "platform/background_task.h"
#include "registry/waker.h"
#include "replication/data_path.h"
#include "replication/peer_protocol.h"

namespace pagepool {

// The replicator's view of the local log: its terms, its end, and who may append to it.
class MemberLog {
 public:
  MemberLog(const SharedState& shared, const Waker& waker, const DataPaths& paths)
      : shared_(shared), stream_(shared.header->stream), waker_(waker), paths_(paths) {}

  // Advances the loading or storing of the history, which it repeats until it succeeds.
  void run_step(TimePoint now);

  [[nodiscard]] bool has_history() const { return history_.has_value(); }
  // Returns the last one that is known to be durable.
  [[nodiscard]] const TermHistory& get_history() const { return *history_; }
  [[nodiscard]] bool is_history_pending() const { return pending_history_ != nullptr; }
  // Requires that none is pending. A copy or a new last term first raises the lock epoch.
  void store_history(const TermHistory& history);
  // The same for a term that this member begins, which keeps the lock epoch.
  void store_own_history(const TermHistory& history);
  // Stores that a copy begins, from a primary with `primary_terms`.
  void store_copy_start(const TermList& primary_terms, bool may_reuse_volume_id);

  void set_source(LogSource source);
  // Whether the source is LogSource::kStream, and nothing is pending that would change the log.
  // With majority commits, it makes the wal_writer release the batches that wait for their commit.
  [[nodiscard]] bool is_settled() const;
  [[nodiscard]] bool has_failed() const;
  // See DataPath::is_log_stuck().
  [[nodiscard]] bool is_stuck(TimePoint now) const;

  // See DataPath::has_log_space().
  [[nodiscard]] bool has_space() const;

  [[nodiscard]] bool has_majority_commits() const { return has_majority_commits_; }
  // With majority commits. It is as of the last run_step() or is_settled().
  [[nodiscard]] const StoredMemberState& get_stored_state() const { return stored_; }
  // With majority commits, after the loss of the file `terms`. Requires has_history().
  void rebuild_lost_history();
  // With majority commits. Raises the committed LSN to `lsn`, as far as the log is confirmed.
  void commit_log(Lsn lsn);

  // Returns the end of the published batches.
  [[nodiscard]] Lsn get_end_lsn() const { return shared_.header->log.published_lsn.load(); }
  // Returns the end of the batches that this member may confirm, committed or not.
  [[nodiscard]] Lsn get_confirmed_lsn() const {
    return has_majority_commits_ ? stored_.log_rank.end_lsn : get_end_lsn();
  }
  [[nodiscard]] MemberPosition get_position() const { return {get_confirmed_lsn(), *history_}; }
  [[nodiscard]] LogRank get_rank() const;
  // Returns the newest term that has blocks after its gap, or one with term 0.
  [[nodiscard]] TermStart find_served_term() const;

 private:
  void begin_store(const TermHistory& history);
  void start_task();
  void load_stored_state() const;
  [[nodiscard]] bool is_tail_settled() const;

  const SharedState& shared_;
  StreamState& stream_;
  const Waker& waker_;
  const DataPaths& paths_;
  MemberState& member_ = shared_.header->member;
  const bool has_majority_commits_ = shared_.get_config().has_majority_commits();
  mutable StoredMemberState stored_;
  mutable std::uint64_t stored_version_ = 0;
  std::optional<TermHistory> history_;
  std::shared_ptr<TermHistory> pending_history_ = std::make_shared<TermHistory>();
  std::uint64_t raised_lock_epoch_ = 0;  // Since this member's last term, or 0.
  bool is_rolled_back_ = false;          // Since that term; see read_rollback_epoch().
  BackgroundTask task_;
  TimePoint retry_time_;
};

// A term starts with this many unused LSNs, because a client of the previous primary may have seen
// that many uncommitted versions.
[[nodiscard]] inline Lsn get_term_gap(const InstanceConfig& config) {
  return config.get_deferred_block_count() + 1;
}

// The most LSNs that a primary skips for a member's copy: enough for its uncommitted batches and
// its volume changes. Skipping takes the log's space from the clients.
[[nodiscard]] inline Lsn get_max_skip_block_count(const SharedState& shared) {
  return 2 * (shared.get_config().log_block_count + shared.volumes.size());
}

// Whether a primary with `terms` may replace a log that has the writes of `served`. Every unforced
// successor has that term.
[[nodiscard]] bool supersedes_term(const TermList& terms, const TermStart& served);

// Whether the log of `other` starts with the whole log of `position`.
[[nodiscard]] bool is_log_prefix(const MemberPosition& position, const MemberPosition& other);

// Returns the highest LSN below which the two logs are known to be equal, or 0.
[[nodiscard]] Lsn find_common_lsn(const MemberPosition& position, const MemberPosition& other);

}  // namespace pagepool
