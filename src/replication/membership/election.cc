// What a member does while it is not the primary: it follows one, or claims the next term.

#include "base/log.h"
#include "replication/membership/membership.h"

namespace pagepool {

// Returns null unless the primary has sent a heartbeat in its term.
const Membership::Peer* Membership::find_primary_peer() const {
  const auto entry = peers_.find(get_configuration().get_primary());
  if (entry == peers_.end()) return nullptr;
  const GroupConfiguration& reported = entry->second.heartbeat.report.configuration;
  return have_same_claim(reported, get_configuration()) ? &entry->second : nullptr;
}

bool Membership::can_any_standby_claim() const {
  return is_store_current() || std::ranges::any_of(peers_, [&](const auto& entry) {
           const MemberReport& report = entry.second.heartbeat.report;
           return is_reachable(entry.second) && report.has_current_store && !report.is_primary &&
                  is_in_sync(get_configuration(), entry.first);
         });
}

// See propose_replacement(). A primary that knows no start at this address admits a trusted one.
bool Membership::is_admitted(const Peer& primary) const {
  const std::uint64_t start_id = state_.start_id.load();
  const std::uint64_t admitted_id = primary.heartbeat.admitted_start_id;
  return admitted_id == start_id || (admitted_id == 0 && record_.is_trusted) ||
         !is_in_sync(get_configuration(), own_address_);
}

void Membership::update_following() {
  const Peer* primary = find_primary_peer();
  if (primary != nullptr && primary->heartbeat.report.is_primary) {
    const MemberReport& report = primary->heartbeat.report;
    const bool should_replace =
        (report.is_blocked && can_any_standby_claim()) ||
        (!report.is_serving && is_promotion_forced() && report.successor != own_address_);
    if (!should_replace && !has_elapsed(primary->receive_time, kGracePeriod)) {
      grace_start_time_ = std::max(grace_start_time_, primary->receive_time);
      is_following_ = record_.has_read_store && !has_proposal() && is_term_durable() &&
                      !data_path_.has_failed() && is_admitted(*primary);
    }
  }
  if (is_following_ || report_.is_following || !data_path_.get_log_rank()) {
    comparison_start_time_ = inputs_.now;
  }
}

// The address alone proves nothing, because another host may have had it for a while.
bool Membership::is_confirmed_by_primary() const {
  const Peer* primary = find_primary_peer();
  if (primary == nullptr || !is_reachable(*primary) || !data_path_.is_synchronized()) return false;
  const Heartbeat& heartbeat = primary->heartbeat;
  return heartbeat.report.is_primary && heartbeat.report.configuration == get_configuration() &&
         is_in_sync(get_configuration(), own_address_) && heartbeat.log_rank &&
         data_path_.get_log_rank() >= heartbeat.log_rank;
}

bool Membership::has_grace_period_ended() const {
  // The only holder of this term's leases was an earlier start of this instance. Being named as the
  // primary is not enough: a claim can apply late, after its sender has restarted and granted one.
  if (is_term_durable() && durable_identity_.has_been_primary && !has_resigned() &&
      get_configuration().get_primary() == own_address_) {
    return true;
  }
  if (const Peer* primary = find_primary_peer()) {
    const MemberReport& report = primary->heartbeat.report;
    if (report.has_resigned && (report.successor.empty() || report.successor == own_address_)) {
      return true;
    }
    if (report.is_restarting && !has_elapsed(grace_start_time_, kPrimaryRestartTimeout)) {
      return false;
    }
  }
  return has_elapsed(grace_start_time_, kGracePeriod) && has_elapsed(resume_time_, kMemberTimeout);
}

// A claim is useless unless enough members would follow. Their reports also keep a removed member
// from claiming with a restored etcd key that still lists it.
bool Membership::has_enough_voters() const {
  const std::uint32_t voter_count = std::ranges::count_if(peers_, [&](const auto& entry) {
    const MemberReport& report = entry.second.heartbeat.report;
    return is_reachable(entry.second) && report.configuration == get_configuration() &&
           !report.is_following && (!report.is_primary || report.is_blocked);
  });
  return 1 + voter_count >= state_.min_copy_count || get_configuration().is_forced;
}

bool Membership::has_recent_store_reply() const {
  return store_.is_available() && !has_elapsed(store_.get_writable_time(), 2 * kHeartbeatInterval);
}

std::string Membership::find_log_obstacle() const {
  const std::optional<LogRank> rank = data_path_.get_log_rank();
  if (!rank || data_path_.has_failed()) return "the local log has not completed its writes";
  const bool is_founder = founded_group_id_ == get_configuration().group_id;
  if (rank->end_lsn != 0 && (rank->term != 0 || is_founder)) return "";
  return "this member has no complete copy of the group's pages";
}

std::string Membership::find_comparison_obstacle() const {
  for (const auto& [address, peer] : peers_) {
    if (is_report_required(address) &&
        (peer.echoed_time <= comparison_start_time_ || !peer.heartbeat.log_rank)) {
      return fmt::format(
          "{}, so this member must compare its log with that of {}; if that member is lost, run "
          "pagepool promote --force",
          record_.is_trusted ? "etcd may have been restored" : "no primary has confirmed this disk",
          address);
    }
    if (peer.heartbeat.has_lost_disk() && is_report_required(address) &&
        !is_in_sync(get_configuration(), address) && !has_store_outlasted_disk()) {
      return fmt::format(
          "etcd and the in-sync disks may be older copies, and {} has lost the disk that could "
          "tell; run pagepool promote --force",
          address);
    }
    const bool is_longer = peer.heartbeat.log_rank > data_path_.get_log_rank();
    if (is_longer && is_in_sync(get_configuration(), address))
      return fmt::format("{} has a newer log", address);
    if (has_newer_writes(peer) ||
        (is_longer && is_reachable(peer) && count_in_sync_witnesses() == 0 &&
         count_in_sync_members(get_configuration()) == 1)) {
      return fmt::format(
          "{} has a newer log, but is not in sync; run pagepool promote --force on that member",
          address);
    }
  }
  if (get_disk_state() != DiskState::kOutdated || count_in_sync_witnesses() != 0) return "";
  return "this data directory is older than the one with which this address last served, and no "
         "other in-sync member has a current one; "
         "start with that directory, or run pagepool promote --force";
}

// A restored key lists a member that has missed its removal. Either etcd has run since the member
// was last confirmed, or the members that could know of a removal are too few to have served.
bool Membership::is_log_complete() const {
  if (!record_.is_trusted || !is_store_current()) return false;
  // A term that this log lacks may have served with another host at this address, unless its
  // primary is known to check starts. Release 0.4.0, which may have stored the key, did not.
  const Term log_term = data_path_.get_log_rank().value_or(LogRank{}).term;
  const auto claimant = peers_.find(get_configuration().get_primary());
  const bool checks_starts =
      claimant != peers_.end() && claimant->second.heartbeat.timestamp.time != BootTime();
  const Peer* primary = find_primary_peer();
  if (log_term != get_configuration().term &&
      (primary == nullptr ? !checks_starts : primary->heartbeat.served_term > log_term))
    return false;
  return has_store_outlasted_confirmation() || has_enough_witnesses();
}

bool Membership::has_store_outlasted_confirmation() const {
  return confirmation_time_ != BootTime() && store_.get_restore_time() < confirmation_time_;
}

std::string Membership::find_claim_obstacle() const {
  if (!is_store_current()) return describe_store_obstacle();
  if (!is_in_sync(get_configuration(), own_address_)) return "this member is not in sync";
  if (std::string obstacle = find_log_obstacle(); !obstacle.empty()) return obstacle;
  if (!has_grace_period_ended()) return "the last primary's lease may not have ended";
  if (!is_configuration_durable()) return "the disk has not stored the group's configuration";
  if (!is_log_complete()) {
    if (std::string obstacle = find_comparison_obstacle(); !obstacle.empty()) return obstacle;
  }
  if (has_enough_voters()) return "";
  return fmt::format(
      "fewer than --min-copies {} members are available; start another, or run pagepool promote "
      "--force",
      state_.min_copy_count);
}

void Membership::claim_term(const GroupConfiguration& base) {
  GroupConfiguration& claim = record_.proposal;
  needs_removed_logs_ = !base.is_forced && count_in_sync_witnesses() == 0;
  record_.claim_time = inputs_.now;
  has_complete_log_ = false;
  claim = base;
  claim.term_start_number = ++claim.number;
  ++claim.term;
  claim.claim_id = record_.claim_id = random_() | 1;
  claim.primary_index = set_member(claim, own_address_, /*is_member_in_sync=*/true);
}

bool Membership::should_withdraw_claim() const {
  // The operator may have started the other members since.
  if (has_forced_proposal()) return !is_promotion_forced();
  // The primary can serve without etcd once this member follows it again.
  const Peer* primary = find_primary_peer();
  return has_proposal() && !store_.is_available() &&
         has_elapsed(record_.claim_time, kGracePeriod) && primary != nullptr &&
         is_reachable(*primary) && primary->heartbeat.report.is_primary;
}

MemberAddress Membership::find_unranked_peer() const {
  for (const auto& [address, peer] : peers_) {
    if (is_reachable(peer) && !peer.heartbeat.log_rank) return address;
  }
  return "";
}

void Membership::force_promotion() {
  // Witnesses know nothing of a member that a restored key does not list.
  const bool is_complete = is_log_complete() && has_store_outlasted_confirmation();
  const std::optional<LogRank> rank = data_path_.get_log_rank();
  if (!rank) return;
  if (const std::string obstacle = find_log_obstacle(); !obstacle.empty()) {
    return end_promotion(/*is_refusal=*/true, obstacle);
  }
  // With a serving primary this is an ordinary switchover.
  if (record_.is_trusted && (is_following_ || !has_grace_period_ended())) return;
  needs_store_reply_ = !has_recent_store_reply();
  if (record_.is_trusted && needs_store_reply_) return;
  for (const auto& [address, peer] : peers_) {
    if (is_complete || !is_reachable(peer)) continue;
    if (peer.heartbeat.report.is_serving || peer.heartbeat.log_rank > rank) {
      return end_promotion(
          /*is_refusal=*/true,
          fmt::format("{} serves or has a newer log; promote that member, or stop it first",
                      address));
    }
  }
  if (is_following_ || !has_grace_period_ended() || !has_elapsed(start_time_, kGracePeriod)) return;
  if (!is_configuration_durable() || (!is_complete && !find_unranked_peer().empty())) return;
  const GroupConfiguration& stored = store_.get_configuration();
  if (needs_store_reply_ || (!is_store_outdated() && !find_conflict(stored).empty())) return;

  const Peer* primary = find_primary_peer();
  if (primary != nullptr && primary->heartbeat.report.successor == own_address_) {
    if (find_claim_obstacle().empty()) return claim_term(get_configuration());
    // The third member's vote can arrive after the resignation.
    if (!has_elapsed(grace_start_time_, kGracePeriod)) return;
  }
  GroupConfiguration base = get_configuration();
  for (GroupMember& member : base.members) member.is_in_sync = false;
  base.is_forced = true;
  // The key may have been restored, so the claim skips every number and term that a lost member can
  // have, also from an earlier forced claim.
  const std::uint64_t unix_time_us =
      std::max<std::int64_t>(inputs_.unix_time / std::chrono::microseconds(1), 0);
  base.number = std::max(std::max(base.number, stored.number) + kMinForcedIncrement, unix_time_us);
  base.term =
      std::max(std::max({base.term, stored.term, rank->term}) + kMinForcedIncrement, unix_time_us);
  claim_term(base);
  has_complete_log_ = is_complete;
  promotion_warning_ = fmt::format(
      "{}; writes have one copy until another member has caught up",
      is_complete
          ? "no acknowledged write is lost"
          : fmt::format("any write that the group acknowledged after LSN {} of term {} is lost",
                        rank->end_lsn, rank->term));
  log_warning("forcing a promotion: {}", promotion_warning_);
}

void Membership::end_promotion(bool is_refusal, const std::string& text) {
  state_.promotion_deadline.store({});
  state_.forced_promotion_deadline.store({});
  state_.promotion_notice.store({is_refusal, GroupMessageText(text)});
}

}  // namespace pagepool
