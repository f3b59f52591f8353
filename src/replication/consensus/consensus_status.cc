// What a member tells operators, Sentinel clients and waiting requests.

#include <algorithm>

#include "base/log.h"
#include "replication/consensus/consensus.h"

namespace pagepool::consensus {

std::string Consensus::describe_key_obstacle() const {
  if (!key_.is_available()) return key_.get_error();
  const GroupKey* key = key_.get_key();
  if (key == nullptr && !has_list()) return "etcd has no such group; its first member needs --init";
  if (key != nullptr && !(key->is_founding && has_list())) {
    if (std::string conflict = find_key_conflict(*key); !conflict.empty()) return conflict;
  }
  if (!has_list()) return "the etcd key is outdated, and no member has contacted this one";
  return fmt::format(
      "the etcd key is missing or outdated, so every member must answer, but {} does not; if it "
      "is lost, run pagepool promote --force",
      find_silent_address());
}

std::string Consensus::describe_primary_wait() const {
  if (!handover_address_.empty()) return fmt::format("the switchover to {}", handover_address_);
  if (local_.record_term != ballot_.term) {
    if (promotion_warning_.empty()) return "the disk to store the new term";
    return "a checkpoint and a catalog entry, after which the forced promotion takes effect: " +
           promotion_warning_;
  }
  const std::string remedy =
      key_.is_available() ? "start a member, or run pagepool promote --force to serve with one copy"
                          : key_.get_error();
  const auto silent = std::ranges::find_if_not(
      next_voters_, std::bind_front(&Consensus::is_responsive_voter, this));
  if (inputs_.now >= get_serving_deadline() && silent != next_voters_.end())
    return fmt::format("a lease from {}: {}", silent->address, remedy);
  if (voters_.size() >= state_.min_copy_count)
    return "the in-sync members to receive this member's log";
  return fmt::format("--min-copies {} in-sync members: {}", state_.min_copy_count, remedy);
}

std::string Consensus::describe_election_wait() const {
  if (local_.rank.term < get_known_forced_term())
    return "another member was promoted by force, and this one lacks its log";
  if (!local_.is_complete || (!has_list() && !owns_key()))
    return "this member has no complete copy of the group's pages";
  if (local_.has_failed || !is_ballot_durable())
    return "the local log has not completed its writes";
  if (!has_grace_period_ended(ballot_.term + 1))
    return "the last primary's lease may not have ended";
  if (has_lost_majority_of_ids()) {
    const std::string obstacle = find_comparison_obstacle();
    return fmt::format("a majority of the voters has lost its data or its witness{}",
                       obstacle.empty() ? ""
                                        : fmt::format(", and {}; if this lasts, run pagepool "
                                                      "promote --force on the newest member",
                                                      obstacle));
  }
  if (has_list() && !is_voter(local_.record, ballot_.id)) return "this member is not a voter";
  for (const auto& [address, peer] : peers_) {
    if (is_reachable(peer) && peer.heartbeat.rank > local_.rank)
      return fmt::format("{} has a newer log", address);
  }
  return fmt::format(
      "fewer than {} members are available; start another, or run pagepool promote --force",
      has_list() ? get_majority_size(voters_.size()) : state_.min_copy_count);
}

std::string Consensus::describe_wait() const {
  if (is_serving_) return "";
  if (is_primary()) return describe_primary_wait();
  if (role_ == MemberRole::kForcing && key_.is_available())
    return "the reachable members to store the forced term; stop them first";
  if (role_ >= MemberRole::kForcing) return "etcd to answer this member's claim";
  if (!is_following()) {
    if (!has_learned_forced_term_ || (is_promotion_forced() && !key_.is_available()))
      return "the group's configuration: " + describe_key_obstacle();
    return "a primary: " + describe_election_wait();
  }
  if (const std::string obstacle = replica_.get_copy_obstacle(); !obstacle.empty()) {
    return fmt::format(
        "an operator: {}; to keep this member's pages, stop the others and run pagepool promote "
        "--force on it; to discard them, start it with an empty directory",
        obstacle);
  }
  if (is_in_sync_)
    return find_primary_peer()->get_report().is_serving ? "" : "the primary to serve";
  if (local_.is_complete && !is_voter(local_.record, ballot_.id) &&
      !has_elapsed(confirmation_time_, kMaxInSyncLag)) {
    return voters_.size() >= kTargetVoterCount &&
                   std::ranges::count(voters_, own_address_, &Voter::address) == 0
               ? fmt::format("one of the {} in-sync members to stop", kTargetVoterCount)
               : "the primary to record this member in etcd";
  }
  return fmt::format("the pages and log of {}", primary_address_);
}

// A standby hears only the primary, and repeats what that reports of the others.
void Consensus::append_member_statuses(GroupStatus& status) const {
  status.members[status.member_count++] = {
      .member = {MemberAddressText(own_address_), is_primary() || status.is_standby},
      .is_reachable = true};
  const Peer* primary = find_primary_peer();
  const bool has_masks =
      primary != nullptr && primary->get_report().list_id == local_.record.list_id;
  for (const PeerEntry& entry : peers_) {
    const auto& [address, peer] = entry;
    MemberStatus member{.member = {MemberAddressText(address)}, .is_reachable = is_reachable(peer)};
    if (is_primary()) {
      const ReplicaProgress progress = replica_.get_progress(address);
      member.member.is_in_sync = is_in_sync(entry);
      member.durable_lsn = progress.confirmed_lsn;
      member.copied_page_count = progress.copied_page_count;
    }
    bool is_listed = false;
    for (std::size_t index = 0; index < voters_.size(); ++index) {
      if (voters_[index].address != address) continue;
      is_listed = true;
      if (!has_masks) continue;
      const MemberReport& report = primary->get_report();
      member.member.is_in_sync |= (report.in_sync_voter_mask >> index & 1) != 0;
      member.is_reachable |= is_following() && (report.reachable_voter_mask >> index & 1) != 0;
    }
    if ((is_listed || !has_elapsed(peer.receive_time, kGracePeriod)) &&
        status.member_count < status.members.size()) {
      status.members[status.member_count++] = member;
    }
  }
}

// Requests begin to wait for a restarting standby before the lease ends, so that none fails.
void Consensus::update_resumption_deadline() {
  if (is_following() || (is_serving_ && inputs_.now + kMemberTimeout < get_serving_deadline()))
    return state_.resumption_deadline.store({});
  for (const auto& [address, peer] : peers_) {
    if (is_primary() && inputs_.now < peer.restart_deadline &&
        is_voter(local_.record, peer.get_id())) {
      state_.resumption_deadline.store_maximum(peer.restart_deadline);
    }
  }
}

void Consensus::publish_status() {
  // Every failover passes through several waits, so only a lasting one is logged.
  if (std::string description = describe_wait(); description != wait_description_) {
    wait_description_ = std::move(description);
    wait_log_time_ = wait_description_.empty() ? BootTime::max() : inputs_.now + 2 * kGracePeriod;
    if (is_serving_ && wait_description_.empty())
      log_info("serving as the primary of term {}", ballot_.term);
  } else if (inputs_.now >= wait_log_time_) {
    wait_log_time_ = BootTime::max();
    log_warning("waiting for {}", wait_description_);
  }

  const bool is_restart_known = std::ranges::all_of(peers_, [this](const PeerEntry& entry) {
    const Peer& peer = entry.second;
    // A partner with --min-copies 1 waits for its removal, so that it delays no write.
    const bool awaits_removal =
        peer.is_accepted && state_.min_copy_count == 1 && voters_.size() == 2 &&
        peer.get_report().list_id == local_.record.list_id && is_voter(local_.record, ballot_.id);
    return !is_reachable(peer) || (peer.echoed_time >= peer.change_time && !awaits_removal);
  });
  GroupStatus status{
      .is_standby = is_in_sync_ && is_eligible(),
      .is_store_available = key_.is_available(),
      .is_restart_acknowledged = inputs_.is_restarting && !inputs_.is_stopping &&
                                 inputs_.now >= state_.resumption_deadline.load() &&
                                 is_restart_known,
      .term = ballot_.term,
      .primary_address = MemberAddressText(is_primary() ? own_address_ : primary_address_),
      .confirmation_time = confirmation_time_,
      .waiting_for = GroupMessageText(wait_description_)};
  if (const Peer* primary = find_primary_peer();
      primary != nullptr && primary->get_report().is_serving) {
    status.primary_deadline = primary->receive_time + kMemberTimeout;
  }
  append_member_statuses(status);
  state_.status.store(status);
}

}  // namespace pagepool::consensus
