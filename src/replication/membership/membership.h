#pragma once

#include <functional>
#include <map>
#include <random>
#include <string>

#include "layout/group_state.h"
#include "replication/data_path.h"
#include "replication/membership/configuration.h"
#include "replication/membership/heartbeat.h"
#include "replication/membership/member_identity.h"
#include "replication/membership/store_view.h"
#include "replication/membership/timeouts.h"

namespace pagepool {

struct MembershipOptions {
  bool may_create_group = false;
  std::uint32_t page_size_bytes = 0;
  std::uint64_t log_size_bytes = 0;
  std::uint64_t random_seed = 0;  // Different in each process.
  // Gets the number of a configuration that adds an in-sync member to the one on the disk, before
  // this member sends it to anybody. It must not block.
  std::function<void(std::uint64_t)> on_unstored_addition{};
};

struct MembershipInputs {
  BootTime now;
  TimePoint monotonic_time;    // For MemberProgress::wait_start_time.
  Duration unix_time{};        // It orders forced claims that do not know of each other.
  bool is_restarting = false;  // A restart or a stop is about to end this process.
  bool is_stopping = false;    // It is a stop.
};

// Decides which member is the primary and whom it awaits, by the rules of spec/group.pml. It does
// no I/O and reads no clock. Each step receives, decides, stores its decisions in `state`, and only
// then acts on them, so a new object with the same `state` continues wherever this one ends.
class Membership {
 public:
  Membership(const MembershipOptions& options, const StoredIdentity& identity, GroupState& state,
             ConfigurationStore& store, DataPath& data_path, ControlLink& link, BootTime now);

  // Returns the time until the next step, unless a message or a reply of the store arrives.
  Duration run_step(const MembershipInputs& inputs);

  // Returns what the caller must write to disk and then pass to confirm_identity(), if anything.
  [[nodiscard]] std::optional<StoredIdentity> get_unsaved_identity() const;
  void confirm_identity(const StoredIdentity& identity);

 private:
  struct Peer {
    Heartbeat heartbeat;  // The newest.
    BootTime receive_time = BootTime::min();
    // When this process sent the heartbeat that it echoes. The peer's report is newer than that.
    BootTime echoed_time = BootTime::min();
    bool needs_reply = false;
    BootTime empty_disk_time = BootTime::min();  // When it last reported one, or an older copy.

    // For a primary.
    BootTime lease_deadline = BootTime::min();
    // Its next process sends heartbeats before it accepts the primary's, and so grants no lease
    // yet.
    BootTime restart_deadline = BootTime::min();
    BootTime grant_time = BootTime::min();  // Both count towards kMemberTimeout.
    BootTime streaming_time = BootTime::min();
    BootTime min_rejoin_time = BootTime::min();
    std::uint64_t admitted_start_id = 0;  // See propose_replacement().
    std::uint64_t proposed_start_id = 0;
  };

  [[nodiscard]] const GroupConfiguration& get_configuration() const {
    return record_.configuration;
  }
  [[nodiscard]] bool has_configuration() const { return get_configuration().number != 0; }
  [[nodiscard]] bool has_proposal() const { return record_.proposal.number != 0; }
  [[nodiscard]] bool has_forced_proposal() const {
    return record_.proposal.number >= get_configuration().number + kMinForcedIncrement;
  }
  [[nodiscard]] bool is_primary() const {
    return record_.claim_id != 0 && record_.claim_id == get_configuration().claim_id;
  }
  [[nodiscard]] bool has_resigned() const {
    return record_.resigned_term != 0 && record_.resigned_term == get_configuration().term;
  }
  [[nodiscard]] bool has_elapsed(BootTime start_time, Duration duration) const {
    return inputs_.now >= start_time + duration;
  }
  // Whether messages pass in both directions.
  [[nodiscard]] bool is_reachable(const Peer& peer) const {
    return !has_elapsed(peer.echoed_time, kMemberTimeout);
  }
  [[nodiscard]] bool is_promotion_forced() const {
    return inputs_.now < state_.forced_promotion_deadline.load();
  }
  [[nodiscard]] bool is_promotion_requested() const {
    return inputs_.now < state_.promotion_deadline.load() || is_promotion_forced();
  }

  // membership.cc: what every member does.
  bool receive_heartbeats();
  void receive_heartbeat(const MemberAddress& sender, const Heartbeat& heartbeat);
  // Returns why this directory cannot belong to the group of `configuration`, or "".
  [[nodiscard]] std::string find_conflict(const GroupConfiguration& configuration) const;
  void consider_configuration(const GroupConfiguration& configuration);
  void adopt_configuration(const GroupConfiguration& configuration);
  void create_group();
  void update_peers();
  void restart_timeouts();
  void update_trust();
  // Also ends a suspension.
  void set_trust(bool is_trusted) {
    record_.is_trusted = is_trusted;
    record_.has_suspended_trust = false;
  }
  // Returns the start at `address` that has trust in the current configuration, or 0 if unknown.
  [[nodiscard]] std::uint64_t find_trusted_start_id(const MemberAddress& address) const;
  // Returns those that the proposal leaves their trust.
  [[nodiscard]] TrustedStarts list_trusted_starts() const;
  [[nodiscard]] bool has_newer_writes(const Peer& peer) const;
  [[nodiscard]] DiskState get_disk_state() const;
  // Whether that member's disk would have any later configuration in which it took part.
  [[nodiscard]] bool is_witness(std::string_view address) const;
  [[nodiscard]] bool is_informed_witness(std::string_view address) const;
  [[nodiscard]] std::uint32_t count_in_sync_witnesses() const;
  // Whether an in-sync member has run since it was confirmed, so that its disk is no older copy.
  [[nodiscard]] bool has_running_witness() const;
  // See StoredIdentity::is_witnessed.
  [[nodiscard]] bool are_in_sync_disks_witnessed() const;
  // Whether the members that could know of a later configuration are too few to have served.
  [[nodiscard]] bool has_enough_witnesses() const;
  // Whether a rewrite of the key, or a claim without trust, needs that member's report.
  [[nodiscard]] bool is_report_required(const MemberAddress& address) const;
  // Whether etcd has run since a primary last confirmed this disk, so that its key is the newest.
  [[nodiscard]] bool has_store_outlasted_disk() const;
  [[nodiscard]] std::uint32_t get_unix_time_s() const {
    return static_cast<std::uint32_t>(inputs_.unix_time / std::chrono::seconds(1));
  }
  [[nodiscard]] bool is_term_durable() const;
  [[nodiscard]] bool is_configuration_durable() const;
  [[nodiscard]] bool is_store_current() const;
  [[nodiscard]] bool is_store_outdated() const;
  [[nodiscard]] bool may_rewrite_store() const;
  // The lowest --min-copies that a member is known to have.
  [[nodiscard]] std::uint32_t get_lowest_min_copy_count() const;
  [[nodiscard]] bool is_outvoted(const GroupConfiguration& loser,
                                 const GroupConfiguration& winner) const;
  [[nodiscard]] bool has_lost_to_store() const;
  // Whether the key may have been restored since the reply on which the proposal was based.
  [[nodiscard]] bool is_proposal_outdated() const;
  // It can still apply. The term of such a claim then has no primary, as after a restart.
  void withdraw_proposal();
  void make_decisions();
  void report_unstored_addition();
  void apply_decisions();
  // Whether this primary has restarted and not yet claimed its next term.
  [[nodiscard]] bool is_resuming() const;
  void update_resumption_deadline();
  void send_store_request();
  void send_heartbeats();

  // election.cc: a member that is not the primary.
  [[nodiscard]] const Peer* find_primary_peer() const;
  [[nodiscard]] bool can_any_standby_claim() const;
  [[nodiscard]] bool is_admitted(const Peer& primary) const;
  void update_following();
  // Whether the primary's last heartbeat lists this member as in sync, and the local log has what
  // had committed by then.
  [[nodiscard]] bool is_confirmed_by_primary() const;
  // Returns what keeps this member from claiming the next term, or "".
  [[nodiscard]] std::string find_claim_obstacle() const;
  [[nodiscard]] std::string find_log_obstacle() const;
  [[nodiscard]] std::string find_comparison_obstacle() const;
  [[nodiscard]] bool has_grace_period_ended() const;
  // Whether the local log provably has every acknowledged write.
  [[nodiscard]] bool is_log_complete() const;
  [[nodiscard]] bool has_store_outlasted_confirmation() const;
  [[nodiscard]] bool has_enough_voters() const;
  [[nodiscard]] bool has_recent_store_reply() const;
  void claim_term(const GroupConfiguration& base);
  [[nodiscard]] bool should_withdraw_claim() const;
  // Returns a reachable member that has not reported its log, or "".
  [[nodiscard]] MemberAddress find_unranked_peer() const;
  void force_promotion();
  void end_promotion(bool is_refusal, const std::string& text);

  // primary.cc
  void begin_term();
  void resign_term();
  void run_primary();
  // Whether a stalled standby blocks the skip that the copy to its replacement waits for.
  [[nodiscard]] bool is_skip_stalled() const;
  [[nodiscard]] bool is_follower(const Peer& peer) const;
  [[nodiscard]] std::uint32_t count_followers() const;
  // Whether the followers could serve without this member.
  [[nodiscard]] bool is_replaceable() const;
  [[nodiscard]] bool has_begun_term() const;
  // Returns a member whose log this member needs before its term begins, or "".
  [[nodiscard]] MemberAddress find_longer_log() const;
  // Returns false if this member must resign.
  [[nodiscard]] bool check_term_start();
  void confirm_configuration();
  // Returns true once etcd has just accepted a change, which it proposes if necessary.
  [[nodiscard]] bool probe_store();
  [[nodiscard]] bool is_healthy_follower(const MemberAddress& address) const;
  // Returns true if the local disk blocks writes that the followers could serve.
  [[nodiscard]] bool check_disk_stall();
  void hand_over_term();
  void continue_handover();
  [[nodiscard]] bool is_lagging(const MemberAddress& address, Duration timeout) const;
  [[nodiscard]] bool may_change_store() const;
  [[nodiscard]] bool may_propose() const;
  void propose_number(std::uint64_t increment);
  void propose_replacement();
  [[nodiscard]] bool needs_new_number() const;
  [[nodiscard]] bool has_store_outlasted_lease(const Peer& peer) const;
  // Whether no member that is missing can have served with the previous start at that address.
  [[nodiscard]] bool may_admit(const Peer& peer) const;
  // Whether that member provably has not served in a term that a restored key lacks.
  [[nodiscard]] bool may_remove(const Peer& peer) const;
  // Whether that in-sync member has trust and was reachable when the term was claimed.
  [[nodiscard]] bool is_needed_as_successor(const MemberAddress& address) const;
  void propose_removal();
  // Returns the only in-sync member that grants no lease, if it may be removed, or "".
  [[nodiscard]] MemberAddress find_lost_member() const;
  void propose_addition();
  void propose_change(const MemberAddress& address, bool is_member_in_sync);
  [[nodiscard]] bool may_serve() const;
  [[nodiscard]] BootTime compute_lease_deadline() const;
  [[nodiscard]] bool is_blocked() const;
  [[nodiscard]] StreamOrders make_primary_orders() const;

  // status.cc
  [[nodiscard]] std::string describe_wait() const;
  [[nodiscard]] std::string describe_primary_wait() const;
  [[nodiscard]] std::string describe_store_obstacle() const;
  void publish_status();

  MembershipOptions options_;
  GroupState& state_;
  MemberAddress own_address_;
  StoreView store_;
  DataPath& data_path_;
  ControlLink& link_;
  std::mt19937_64 random_;
  std::uint64_t process_id_ = random_();
  MembershipInputs inputs_;
  BootTime start_time_;
  BootTime next_step_time_;
  BootTime next_heartbeat_time_;

  MembershipRecord record_;
  StoredIdentity durable_identity_;
  std::uint64_t reported_addition_number_ = 0;
  std::uint64_t founded_group_id_;
  std::map<MemberAddress, Peer, std::less<>> peers_;
  MemberReport report_;   // The last one sent.
  BootTime report_time_;  // When it changed.
  BootTime resume_time_;  // When this process started, or continued after a pause.
  BootTime proposal_basis_time_ = BootTime::min();  // Its rules allow for a restore until then.
  bool is_serving_ = false;
  BootTime confirmation_time_;  // See GroupStatus.
  // `pagepool restart` has started this instance from a primary, with the same disk.
  bool continues_primary_ = state_.resumption_deadline.load() != BootTime();

  bool is_following_ = false;
  // No lease that this member has granted began later.
  BootTime grace_start_time_;
  // Since then the configuration and the local log have not changed.
  BootTime comparison_start_time_;
  bool needs_store_reply_ = false;  // It would claim a term if it had a recent one.
  std::string promotion_warning_;

  bool has_complete_log_ = false;  // See StreamOrders.
  BootTime term_start_time_;
  // No in-sync disk was confirmed at the claim, so a removed member's further batches of the same
  // term may be committed ones.
  bool needs_removed_logs_ = false;
  MemberAddress joining_member_;  // Awaited, so that its addition can be proposed.
  MemberAddress successor_;       // Set from the start of a planned switchover.
  BootTime handover_start_time_;  // Of the switchover, and then of the offer.
  // It reports a resignation, which it revokes if no claim follows.
  bool is_term_offered_ = false;
  std::uint64_t handover_number_ = 0;     // Of the change that tests etcd before a resignation.
  std::optional<LogRank> progress_rank_;  // Before the term has begun.
  BootTime progress_time_;
  BootTime writable_time_;  // When the log was last not stuck.
  BootTime durable_time_;   // When the disk last had the current configuration.
  // The local log at the last but one and the last change of the configuration.
  std::array<std::optional<LogRank>, 2> change_ranks_;

  std::string wait_description_;
  BootTime wait_log_time_ = BootTime::max();
};

}  // namespace pagepool
