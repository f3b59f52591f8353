#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <random>
#include <string>

#include "layout/group_state.h"
#include "replication/consensus/group_key.h"
#include "replication/consensus/member_report.h"
#include "replication/consensus/replica.h"
#include "replication/consensus/timeouts.h"

namespace pagepool::consensus {

struct ConsensusOptions {
  bool may_create_group = false;
  std::uint32_t page_size_bytes = 0;
  std::uint64_t log_size_bytes = 0;
  std::uint64_t random_seed = 0;  // Different in each process.
};

struct ConsensusInputs {
  BootTime now;  // Read after the messages of this step have arrived.
  Duration unix_time{};
  bool is_restarting = false;  // A restart or a stop is about to end this process.
  bool is_stopping = false;    // It is a stop.
};

// Decides which member is the primary, what is committed and who votes, by the rules of
// journal/decisions/majority-commit.md. It does no I/O and reads no clock. A new object with the
// same `state` and replica continues wherever this one ends.
class Consensus {
 public:
  Consensus(const ConsensusOptions& options, GroupState& state, ConfigurationStore& store,
            Replica& replica, ControlLink& link, BootTime now);

  // Returns the time until the next step, unless a message or a reply of the store arrives, or the
  // replica changes.
  Duration run_step(const ConsensusInputs& inputs);
  // Call it after each step and the confirmations that have arrived with it. Returns true if the
  // next step must start at once.
  bool advance_commit();

 private:
  struct Peer {
    [[nodiscard]] const MemberReport& get_report() const { return heartbeat.report; }
    [[nodiscard]] const DirectoryId& get_id() const { return heartbeat.report.ballot.id; }

    Heartbeat heartbeat;  // The newest.
    BootTime receive_time = BootTime::min();
    // When this process sent the heartbeat that it echoes. The peer's report is newer than that.
    BootTime echoed_time = BootTime::min();
    bool is_accepted = false;  // `heartbeat` is the primary's, and has restarted the grace timer.
    bool needs_reply = false;
    MemberReport sent_report;
    BootTime send_time = BootTime::min();
    BootTime change_time = BootTime::min();  // When `sent_report` was first sent.
    BootTime restart_deadline = BootTime::min();

    // For a primary. They belong to the peer's present id.
    BootTime grant_time = BootTime::min();  // When the lease that it has granted began.
    BootTime in_sync_time = BootTime::min();
    BootTime current_time = BootTime::min();  // When it last lagged by under kMemberTimeout.
    BootTime min_rejoin_time = BootTime::min();
  };
  using PeerEntry = std::pair<const MemberAddress, Peer>;

  // The serving primary had committed `lsn` at some time after `time`.
  struct ReadIndex {
    BootTime time;
    Lsn lsn = 0;
  };

  [[nodiscard]] bool has_elapsed(BootTime start_time, Duration duration) const {
    return inputs_.now >= start_time + duration;
  }
  // Whether messages pass in both directions.
  [[nodiscard]] bool is_reachable(const Peer& peer) const {
    return !has_elapsed(peer.echoed_time, kMemberTimeout);
  }
  [[nodiscard]] bool is_primary() const { return role_ == MemberRole::kPrimary; }
  [[nodiscard]] bool is_ballot_durable() const { return local_.ballot == ballot_; }
  [[nodiscard]] bool has_list() const { return local_.record_term != 0; }
  [[nodiscard]] bool is_healthy() const {
    return !local_.has_failed && !local_.is_stuck && local_.has_log_space &&
           !local_.has_unapplied_commits;
  }
  [[nodiscard]] bool is_promotion_forced() const {
    return inputs_.now < state_.forced_promotion_deadline.load();
  }
  [[nodiscard]] bool is_promotion_requested() const {
    return inputs_.now < state_.promotion_deadline.load() || is_promotion_forced();
  }

  // consensus.cc: what every member does.
  [[nodiscard]] bool load_replica_state();
  [[nodiscard]] bool receive_heartbeats();
  void receive_heartbeat(const MemberAddress& sender, const Heartbeat& heartbeat);
  void adopt_term(Term term);
  void become_follower();
  void make_decisions();
  // Returns why this directory cannot belong to the group of `key`, or "".
  [[nodiscard]] std::string find_key_conflict(const GroupKey& key) const;
  [[nodiscard]] bool may_change_group() const;
  void join_group(std::uint64_t group_id);
  void read_key();
  // Whether the key has the last proposed list of this member's group.
  [[nodiscard]] bool is_key_current() const;
  [[nodiscard]] bool may_overwrite_key() const;
  [[nodiscard]] GroupKey make_key(const GroupRecord& record) const;
  void update_peers();
  // Returns the peer that has answered last with `id`, or null.
  [[nodiscard]] const PeerEntry* find_peer(const DirectoryId& id) const;
  // Returns an address of the list that is not reachable, or "".
  [[nodiscard]] MemberAddress find_silent_address() const;
  [[nodiscard]] Term get_known_forced_term() const;
  [[nodiscard]] bool is_admitted() const;
  [[nodiscard]] bool is_list_committed() const;
  [[nodiscard]] DirectoryId draw_id();
  [[nodiscard]] MemberListId draw_list_id(const GroupRecord& record, bool is_forced);
  [[nodiscard]] Duration draw_delay(Duration min_delay);
  void apply_decisions();
  void send_key_request();
  [[nodiscard]] MemberReport make_report() const;
  void send_heartbeats();

  // election.cc: a member that follows a primary, votes or stands.
  void accept_heartbeat(const MemberAddress& sender, Peer& peer);
  void accept_waiver(const MemberReport& report);
  // Returns null unless this member has accepted a heartbeat of the current term.
  [[nodiscard]] const Peer* find_primary_peer() const;
  [[nodiscard]] bool is_following() const;
  void update_confirmation();
  [[nodiscard]] bool has_grace_period_ended(Term term) const;
  [[nodiscard]] bool may_vote(Term term, MemberRank candidate_rank) const;
  [[nodiscard]] bool should_grant_pre_vote(const Peer& peer) const;
  void cast_vote();
  [[nodiscard]] bool is_eligible() const;
  // Whether this member leaves the next term to another one for now.
  [[nodiscard]] bool should_defer_candidacy() const;
  [[nodiscard]] bool has_majority_of_votes() const;
  [[nodiscard]] GroupRecord make_term_record() const;
  void run_election();
  void stand_for_term(MemberRole role, Term term);

  // claims.cc: lists that are set without an election.
  [[nodiscard]] bool owns_key() const;
  void found_group();
  [[nodiscard]] bool may_need_claim() const;
  [[nodiscard]] bool should_claim_first_term() const;
  [[nodiscard]] bool should_take_over() const;
  [[nodiscard]] bool should_compare_logs() const;
  // Returns what forbids a comparison, or "".
  [[nodiscard]] std::string find_comparison_obstacle() const;
  [[nodiscard]] bool has_lost_majority_of_ids() const;
  [[nodiscard]] bool has_recent_key() const;
  [[nodiscard]] bool start_claim();
  void prepare_claim(const VoterList& voters);
  void answer_comparison();
  void continue_comparison();
  void continue_claim();
  // Returns a reachable member that forbids `promote --force`, or "".
  [[nodiscard]] MemberAddress find_superior_member() const;
  [[nodiscard]] bool has_every_acknowledged_write() const;
  [[nodiscard]] bool start_forced_promotion();
  void continue_forced_promotion();
  void end_promotion(bool is_refusal, const std::string& text);

  // primary.cc
  void become_primary(const GroupRecord& record);
  void reset_primary_state();
  // Ends the lease and the term. `successor_id` is as in MemberReport.
  void release_term(const DirectoryId& successor_id);
  void run_primary();
  void record_progress();
  [[nodiscard]] bool is_record_logged() const;
  [[nodiscard]] bool has_committed_own_term() const;
  [[nodiscard]] BootTime compute_lease_deadline(const VoterList& voters,
                                                std::size_t min_count) const;
  // Of the lease from a majority that has at least `min_count` voters, or all.
  [[nodiscard]] BootTime get_lease_deadline(std::size_t min_count = 0) const;
  // With fewer than --min-copies voters, a write could only wait.
  [[nodiscard]] BootTime get_serving_deadline() const {
    return get_lease_deadline(state_.min_copy_count);
  }
  [[nodiscard]] bool has_lease() const { return inputs_.now < get_lease_deadline(); }
  [[nodiscard]] bool may_serve() const;
  [[nodiscard]] bool is_blocked() const;
  [[nodiscard]] bool is_responsive(const Peer& peer) const;
  [[nodiscard]] bool is_responsive_voter(const Voter& voter) const;
  [[nodiscard]] bool has_lag_below(const PeerEntry& entry, Duration max_lag) const;
  [[nodiscard]] bool is_in_sync(const PeerEntry& entry) const;
  [[nodiscard]] ReplicaOrders make_primary_orders() const;

  // handover.cc
  [[nodiscard]] bool may_succeed(const PeerEntry& entry, Duration max_lag) const;
  // Returns the best successor if the others could serve without this member, or else null.
  [[nodiscard]] const PeerEntry* find_replacement() const;
  [[nodiscard]] bool is_disk_much_slower();
  void hand_over_term();
  void continue_handover();

  // list_changes.cc
  [[nodiscard]] bool may_write_key() const;
  // Returns since when that voter has not been in sync.
  [[nodiscard]] BootTime get_in_sync_time(const Voter& voter) const;
  // Each returns the new list, or an empty one.
  [[nodiscard]] VoterList plan_address_change() const;
  [[nodiscard]] VoterList plan_removal() const;
  [[nodiscard]] VoterList plan_addition() const;
  void change_list();
  void finish_list_change(bool is_written);

  // consensus_status.cc
  [[nodiscard]] std::string describe_key_obstacle() const;
  [[nodiscard]] std::string describe_primary_wait() const;
  [[nodiscard]] std::string describe_election_wait() const;
  [[nodiscard]] std::string describe_wait() const;
  void append_member_statuses(GroupStatus& status) const;
  void update_resumption_deadline();
  void publish_status();

  ConsensusOptions options_;
  GroupState& state_;
  MemberAddress own_address_;
  Replica& replica_;
  ControlLink& link_;
  std::mt19937_64 random_;
  std::uint64_t process_id_ = random_();
  KeyClient key_;
  ConsensusInputs inputs_;
  BootTime start_time_;
  BootTime resume_time_;  // When this process started, or continued after a pause.
  BootTime next_step_time_;

  ReplicaState local_;
  VoterList voters_;  // Of local_.record.
  Ballot ballot_;
  BootTime ballot_time_ = BootTime::min();  // When it was last not durable.
  std::uint64_t group_id_;
  BootTime announcement_time_ = BootTime::min();  // When a member with a list last named it.
  MemberRole role_ = MemberRole::kFollower;
  BootTime role_time_;
  ConsensusRecord record_;
  std::map<MemberAddress, Peer, std::less<>> peers_;
  bool has_learned_forced_term_;
  Term key_forced_term_ = 0;

  // For a member that is not the primary.
  MemberAddress primary_address_;  // Of the current term, or "".
  BootTime grace_start_time_;      // No lease that this member has granted began later.
  Term released_term_ = 0;         // These two are as in MemberReport.
  DirectoryId successor_id_{};
  BootTime release_time_ = BootTime::min();
  BootTime search_start_time_;  // Since then, this member could have stood for a term.
  BootTime min_candidacy_time_ = BootTime::min();
  BootTime candidacy_deadline_;
  Term candidacy_term_ = 0;  // It wins that term with a majority of votes, however late.
  bool is_in_sync_ = false;  // As the last serving primary has reported.
  std::optional<ReadIndex> read_index_;
  BootTime confirmation_time_;  // See GroupStatus.
  // The list of a claim or a change, from its start until its write to the key has ended.
  std::optional<GroupRecord> proposal_;
  std::optional<GroupKey> claimed_key_;  // The value that the claim may replace.
  bool claimed_stale_key_ = false;
  bool is_writing_key_ = false;
  std::string promotion_warning_;

  // For a primary.
  VoterList next_voters_;  // Of record_.record, which the log may not have yet.
  Lsn committed_lsn_ = 0;
  Lsn acknowledged_lsn_ = 0;
  BootTime inherited_lease_deadline_ = BootTime::min();  // From the previous process.
  BootTime lease_time_;                                  // When it last had a lease.
  BootTime writable_time_;                               // When its log was last not stuck.
  bool is_serving_ = false;
  bool has_fenced_key_ = false;  // No earlier write to the key can still apply.
  BootTime min_change_time_ = BootTime::min();
  MemberAddress handover_address_;
  BootTime handover_time_ = BootTime::min();  // Of its start, or of its failure.
  BootTime slowness_sample_time_;
  Duration slow_disk_duration_{};  // See is_disk_much_slower().

  std::string wait_description_;
  BootTime wait_log_time_ = BootTime::max();
};

}  // namespace pagepool::consensus
