// How a primary changes the list: by one voter at a time, first in the key and then in the log.

#include <algorithm>

#include "base/log.h"
#include "replication/consensus/consensus.h"

namespace pagepool::consensus {
namespace {

// Each removal of a slow partner has delayed writes by kMemberTimeout.
constexpr Duration kSlowPartnerRejoinDelay = std::chrono::seconds(5);

}  // namespace

// The key's revision is from an earlier time than this check of the lease.
bool Consensus::may_write_key() const {
  return key_.may_write() && may_overwrite_key() && has_committed_own_term() &&
         is_record_logged() && is_list_committed() && has_lease();
}

BootTime Consensus::get_in_sync_time(const Voter& voter) const {
  if (voter.id == ballot_.id) return BootTime::max();
  const PeerEntry* entry = find_peer(voter.id);
  if (entry == nullptr) {
    const auto successor = peers_.find(voter.address);
    // Its directory is gone, since another one answers at its address.
    if (successor == peers_.end() || is_reachable(successor->second)) return BootTime::min();
  }
  const BootTime start_time = std::max(role_time_, resume_time_);
  if (entry == nullptr) return start_time;
  return std::max({start_time, entry->second.in_sync_time,
                   std::min(inputs_.now, entry->second.restart_deadline)});
}

VoterList Consensus::plan_address_change() const {
  VoterList voters = voters_;
  for (Voter& voter : voters) {
    const PeerEntry* entry = find_peer(voter.id);
    if (voter.id == ballot_.id) voter.address = own_address_;
    if (entry != nullptr && is_responsive(entry->second)) voter.address = entry->first;
  }
  return voters != voters_ ? voters : VoterList();
}

VoterList Consensus::plan_removal() const {
  if (voters_.size() <= state_.min_copy_count) return {};
  VoterList voters = voters_;
  const auto worst =
      std::ranges::min_element(voters, {}, std::bind_front(&Consensus::get_in_sync_time, this));
  const bool is_replaced = get_in_sync_time(*worst) == BootTime::min() &&
                           std::ranges::count(voters, worst->address, &Voter::address) > 1;
  if (voters.size() <= kTargetVoterCount && !is_replaced) {
    if (state_.min_copy_count != 1) return {};
    // A pair waits for its partner, and must remove it before the lease ends.
    const bool is_pair = voters.size() == 2;
    const PeerEntry* entry = find_peer(worst->id);
    BootTime time = std::max(role_time_, resume_time_);
    if (entry != nullptr) {
      const Peer& peer = entry->second;
      time = std::max(time, is_pair ? std::min(peer.current_time, peer.grant_time)
                                    : std::max(peer.grant_time, peer.restart_deadline));
      if (is_pair && peer.get_report().is_restarting) time = BootTime::min();
    }
    if (!has_elapsed(time, is_pair ? kMemberTimeout : kGracePeriod)) return {};
  }
  voters.erase(worst);
  return voters;
}

VoterList Consensus::plan_addition() const {
  const auto is_replaceable = [this](const Voter& voter) {
    return voter.id != ballot_.id && has_elapsed(get_in_sync_time(voter), kGracePeriod);
  };
  if (voters_.size() > kTargetVoterCount ||
      (voters_.size() == kTargetVoterCount && std::ranges::none_of(voters_, is_replaceable))) {
    return {};
  }
  for (const PeerEntry& entry : peers_) {
    const auto& [address, peer] = entry;
    if (!is_voter(local_.record, peer.get_id()) && has_lag_below(entry, kMaxCurrentLag) &&
        replica_.get_progress(address).confirmed_lsn >=
            replica_.get_term_opening()->record_end_lsn &&
        peer.get_report().is_complete && !peer.get_report().is_restarting &&
        inputs_.now >= peer.min_rejoin_time) {
      VoterList voters = voters_;
      voters.push_back({peer.get_id(), address});
      return voters;
    }
  }
  return {};
}

void Consensus::change_list() {
  if (!may_write_key() || inputs_.now < min_change_time_ || !handover_address_.empty() ||
      inputs_.is_restarting) {
    return;
  }
  VoterList voters = plan_address_change();
  if (voters.empty()) voters = plan_removal();
  if (voters.empty()) voters = plan_addition();
  // Otherwise the change could not commit, and would end the lease.
  if (!voters.empty() &&
      has_majority(voters, std::bind_front(&Consensus::is_responsive_voter, this))) {
    proposal_ = record_.record;
    set_voters(*proposal_, voters,
               draw_list_id(*proposal_,
                            is_forced_list(*proposal_) && voters.size() < state_.min_copy_count));
    log_info("changing the group's voters to {}", describe_voters(voters));
  } else if (has_fenced_key_ && is_key_current() &&
             key_.get_key()->list_id == record_.record.list_id) {
    return;
  }
  key_.write_key(make_key(proposal_.value_or(record_.record)));
  is_writing_key_ = true;
}

void Consensus::finish_list_change(bool is_written) {
  const std::optional<GroupRecord> proposal = std::exchange(proposal_, std::nullopt);
  has_fenced_key_ = is_written;
  if (!is_written) min_change_time_ = inputs_.now + draw_delay(kHeartbeatInterval / 2);
  if (!is_written || !proposal) return;
  for (auto& [address, peer] : peers_) {
    if (voters_.size() == 2 && !is_voter(*proposal, peer.get_id()) && is_responsive(peer) &&
        is_voter(local_.record, peer.get_id()) && !peer.get_report().is_restarting &&
        replica_.get_progress(address).is_streaming) {
      peer.min_rejoin_time = inputs_.now + kSlowPartnerRejoinDelay;
    }
  }
  record_.record = *proposal;
  next_voters_ = list_voters(*proposal);
  inherited_lease_deadline_ = BootTime::min();
}

}  // namespace pagepool::consensus
