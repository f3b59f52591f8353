// What a member does while it is not the primary: it follows one, votes, or stands for a term.

#include <algorithm>
#include <bit>

#include "base/log.h"
#include "replication/consensus/consensus.h"

namespace pagepool::consensus {

void Consensus::accept_heartbeat(const MemberAddress& sender, Peer& peer) {
  const MemberReport& report = peer.get_report();
  // It was sent before that primary released the term.
  if (released_term_ == ballot_.term) return;
  // A primary that receives nothing must not keep the others from electing its successor.
  if (report.is_blocked && !is_reachable(peer)) return;
  if (!report.is_serving && is_promotion_forced() && is_reachable(peer) &&
      has_elapsed(search_start_time_, kGracePeriod)) {
    return;
  }
  if (sender != primary_address_) {
    if (is_following()) return;
    become_follower();
    primary_address_ = sender;
  }
  role_ = MemberRole::kFollower;
  peer.is_accepted = true;
  peer.restart_deadline = report.is_restarting ? peer.restart_deadline : BootTime::min();
  grace_start_time_ = inputs_.now;
  replica_.learn_commit(peer.heartbeat.committed_lsn);
  // Its forced term counts in get_known_forced_term().
  has_learned_forced_term_ |= peer.heartbeat.committed_lsn != 0;
  if (report.is_serving && !read_index_ && peer.echoed_time > confirmation_time_)
    read_index_ = {peer.echoed_time, peer.heartbeat.committed_lsn};
}

void Consensus::accept_waiver(const MemberReport& report) {
  if (report.released_term <= released_term_) return;
  released_term_ = report.released_term;
  successor_id_ = report.successor_id;
  release_time_ = inputs_.now;
  if (released_term_ != ballot_.term) return;
  become_follower();
  min_candidacy_time_ = BootTime::min();
}

const Consensus::Peer* Consensus::find_primary_peer() const {
  const auto entry = peers_.find(primary_address_);
  return entry != peers_.end() ? &entry->second : nullptr;
}

bool Consensus::is_following() const {
  return !primary_address_.empty() && !has_elapsed(grace_start_time_, kMemberTimeout);
}

// The read index proves to a backup that this member has every earlier write.
void Consensus::update_confirmation() {
  const Peer* primary = find_primary_peer();
  const bool has_primary_log = local_.is_complete && local_.rank.term == ballot_.term;
  if (primary == nullptr) read_index_.reset();
  if (read_index_ && has_primary_log && local_.published_lsn >= read_index_->lsn)
    confirmation_time_ = std::exchange(read_index_, std::nullopt)->time;
  if (!local_.is_complete || !is_voter(local_.record, ballot_.id)) {
    is_in_sync_ = false;
  } else if (primary != nullptr && primary->is_accepted && primary->get_report().is_serving) {
    const MemberReport& report = primary->get_report();
    const auto index = std::ranges::find(voters_, ballot_.id, &Voter::id) - voters_.begin();
    // The two lists differ for a moment after each change.
    if (report.list_id == local_.record.list_id) {
      is_in_sync_ = (report.in_sync_voter_mask >> index & 1) != 0;
      if (std::popcount(report.in_sync_voter_mask) == std::ssize(voters_))
        replica_.record_common_lsn(local_.committed_lsn);
    } else if (has_elapsed(confirmation_time_, kMaxInSyncLag)) {
      is_in_sync_ = false;
    }
  }
}

bool Consensus::has_grace_period_ended(Term term) const {
  return has_elapsed(grace_start_time_, kGracePeriod) ||
         (released_term_ != 0 && term == released_term_ + 1);
}

bool Consensus::may_vote(Term term, MemberRank candidate_rank) const {
  return is_admitted() && has_grace_period_ended(term) && local_.rank <= candidate_rank;
}

bool Consensus::should_grant_pre_vote(const Peer& peer) const {
  const MemberReport& report = peer.get_report();
  if (report.role != MemberRole::kPreCandidate || report.ballot.term != ballot_.term ||
      has_elapsed(peer.receive_time, kMemberTimeout) || !is_ballot_durable() ||
      !may_vote(ballot_.term + 1, peer.heartbeat.rank)) {
    return false;
  }
  if (is_primary()) return is_blocked();
  // The winner of this term needs time for its first heartbeat.
  if (role_ > MemberRole::kPreCandidate ||
      (ballot_.vote != DirectoryId{} && released_term_ != ballot_.term &&
       !has_elapsed(ballot_time_, kElectionTimeout))) {
    return false;
  }
  // Otherwise two equal members would split the votes.
  return role_ != MemberRole::kPreCandidate || local_.rank < peer.heartbeat.rank ||
         peer.get_id() < ballot_.id || has_elapsed(role_time_, kElectionTimeout);
}

void Consensus::cast_vote() {
  if (ballot_.vote != DirectoryId{} || !primary_address_.empty()) return;
  for (const auto& [address, peer] : peers_) {
    const MemberReport& report = peer.get_report();
    if (report.role == MemberRole::kCandidate && report.ballot.term == ballot_.term &&
        may_vote(ballot_.term, peer.heartbeat.rank)) {
      become_follower();
      ballot_.vote = peer.get_id();
      ballot_time_ = inputs_.now;
      return;
    }
  }
}

bool Consensus::is_eligible() const {
  return is_admitted() && local_.is_complete && !local_.has_failed &&
         is_voter(local_.record, ballot_.id);
}

bool Consensus::should_defer_candidacy() const {
  if (inputs_.now < min_candidacy_time_ || inputs_.is_restarting) return true;
  if (!is_healthy() && !has_elapsed(search_start_time_, kElectionTimeout)) return true;
  if (released_term_ == ballot_.term) {
    if (successor_id_ == DirectoryId{} || successor_id_ == ballot_.id) return false;
    const PeerEntry* successor = find_peer(successor_id_);
    // A restarted primary releases its term before it accepts connections.
    const bool is_restarting =
        successor != nullptr && inputs_.now < successor->second.restart_deadline;
    // Only a report from after the release has the successor's final rank.
    const bool is_outranked = successor != nullptr &&
                              successor->second.get_report().released_term == released_term_ &&
                              successor->second.heartbeat.rank < local_.rank;
    return !is_outranked && (is_restarting || !has_elapsed(release_time_, 2 * kElectionTimeout));
  }
  // After a pause, the primary's heartbeats may still be on their way.
  if (!has_elapsed(resume_time_, kMemberTimeout)) return true;
  if (ballot_.vote != DirectoryId{} && !has_elapsed(ballot_time_, kElectionTimeout)) return true;
  const Peer* primary = find_primary_peer();
  return primary != nullptr && inputs_.now < primary->restart_deadline;
}

bool Consensus::has_majority_of_votes() const {
  return has_majority(voters_, [this](const Voter& voter) {
    return voter.id == ballot_.id || std::ranges::any_of(peers_, [&](const PeerEntry& entry) {
             return entry.second.get_report().ballot == Ballot{voter.id, ballot_.term, ballot_.id};
           });
  });
}

GroupRecord Consensus::make_term_record() const {
  GroupRecord record = local_.record;
  record.lock_epoch = choose_lock_epoch(record, ballot_.id, ballot_.term);
  record.primary_id = ballot_.id;
  if (record.list_lsn == 0) record.list_lsn = local_.record_lsn;
  return record;
}

void Consensus::run_election() {
  if (candidacy_term_ == ballot_.term && candidacy_term_ != 0) {
    if (!is_ballot_durable()) {
      candidacy_deadline_ = inputs_.now + draw_delay(kElectionTimeout);
      return;
    }
    if (is_eligible() && has_majority_of_votes()) return become_primary(make_term_record());
    if (inputs_.now < candidacy_deadline_) return;
  }
  if (!has_grace_period_ended(ballot_.term + 1)) {
    role_ = MemberRole::kFollower;
    return;
  }
  const bool may_stand = is_eligible() && is_ballot_durable() && !should_defer_candidacy();
  if (may_stand && !primary_address_.empty()) become_follower();
  if (!may_stand || !local_.is_settled) {
    role_ = MemberRole::kFollower;
    return;
  }
  if (std::exchange(role_, MemberRole::kPreCandidate) != role_) role_time_ = inputs_.now;
  const auto grants_pre_vote = [this](const Voter& voter) {
    const PeerEntry* entry = find_peer(voter.id);
    return voter.id == ballot_.id ||
           (entry != nullptr && entry->second.echoed_time >= role_time_ &&
            is_reachable(entry->second) && entry->second.get_report().grants_pre_vote &&
            entry->second.get_report().ballot.term == ballot_.term);
  };
  if (!has_majority(voters_, grants_pre_vote)) return;
  stand_for_term(MemberRole::kCandidate, ballot_.term + 1);
  candidacy_term_ = ballot_.term;
}

void Consensus::stand_for_term(MemberRole role, Term term) {
  become_follower();
  role_ = role;
  ballot_.term = term;
  ballot_.vote = ballot_.id;
  ballot_time_ = inputs_.now;
  candidacy_deadline_ = inputs_.now + draw_delay(kElectionTimeout);
}

}  // namespace pagepool::consensus
