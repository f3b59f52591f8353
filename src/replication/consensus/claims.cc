// Lists that a member sets through etcd, without an election: the first one, those after the
// takeover of a pair and after a comparison of all logs, and that of `promote --force`.

#include <algorithm>
#include <set>

#include "base/log.h"
#include "replication/consensus/consensus.h"

namespace pagepool::consensus {

bool Consensus::owns_key() const {
  const GroupKey* key = key_.get_key();
  return is_key_current() && key->author_id == ballot_.id &&
         (key->list_id == local_.record.list_id || key->previous_list_id == local_.record.list_id);
}

// The members of a group whose key is lost get time to announce it.
void Consensus::found_group() {
  if (!options_.may_create_group || !may_change_group() || !key_.may_write() ||
      key_.get_key() != nullptr || !has_elapsed(start_time_, kGracePeriod)) {
    return;
  }
  GroupRecord record{};
  set_voters(record, {{ballot_.id, own_address_}}, draw_id());
  GroupKey key = make_key(record);
  key.group_id = random_() | 1;
  key.author_id = ballot_.id;
  key.is_founding = true;
  key_.write_key(key);
}

bool Consensus::may_need_claim() const {
  return !has_list() || voters_.size() == 2 || is_promotion_forced() ||
         role_ > MemberRole::kCandidate || has_lost_majority_of_ids();
}

// Until it could serve, a founder logs nothing, and so can still join another group.
bool Consensus::should_claim_first_term() const {
  const std::uint32_t peer_count = std::ranges::count_if(
      peers_, [this](const PeerEntry& entry) { return is_reachable(entry.second); });
  return owns_key() && 1 + peer_count >= state_.min_copy_count;
}

// The survivor commits alone, so that whichever member catches up first can become its partner. It
// serves only once the list has --min-copies voters again.
bool Consensus::should_take_over() const {
  if (voters_.size() != 2 || !is_voter(local_.record, ballot_.id) || !is_key_current())
    return false;
  if (!owns_key() && !(key_.get_key()->list_id == local_.record.list_id && is_list_committed()))
    return false;
  const PeerEntry* partner = find_peer(voters_[voters_[0].id == ballot_.id ? 1 : 0].id);
  if (partner != nullptr && !has_elapsed(partner->second.echoed_time, kGracePeriod)) {
    // An election comes first. It fails if the partner's witness is ahead, or its disk stalls.
    if (is_primary() || !has_elapsed(search_start_time_, 2 * kGracePeriod)) return false;
  } else if (partner != nullptr && inputs_.now < partner->second.restart_deadline) {
    return false;
  }
  // Without a member to serve with, it would only keep the partner from taking over.
  return state_.min_copy_count == 1 || std::ranges::any_of(peers_, [this](const PeerEntry& entry) {
           const MemberReport& report = entry.second.get_report();
           return is_reachable(entry.second) && report.is_healthy &&
                  report.ballot.term == ballot_.term;
         });
}

bool Consensus::has_lost_majority_of_ids() const {
  return has_list() && find_silent_address().empty() &&
         !has_majority(voters_, [this](const Voter& voter) {
           const PeerEntry* entry = find_peer(voter.id);
           return voter.id == ballot_.id || (entry != nullptr && is_reachable(entry->second));
         });
}

// Requires has_lost_majority_of_ids().
std::string Consensus::find_comparison_obstacle() const {
  if (std::ranges::count(voters_, own_address_, &Voter::address) == 0)
    return "this member's address is not in the list";
  for (const auto& [address, peer] : peers_) {
    if (is_reachable(peer) && peer.heartbeat.rank > local_.rank)
      return fmt::format("{} has a newer log", address);
  }
  std::set<std::string_view> addresses;
  std::uint32_t empty_count = 0;
  bool is_committed = is_list_committed();
  for (const Voter& voter : voters_) {
    if (!addresses.insert(voter.address).second || voter.address == own_address_) continue;
    const Peer& peer = peers_.at(voter.address);
    empty_count += peer.heartbeat.rank.term == 0 ? 1 : 0;
    is_committed |=
        peer.get_report().is_list_committed && peer.get_report().list_id == local_.record.list_id;
  }
  // Nobody else answers for such a list, and any copy of the log has it.
  if (addresses.size() == 1 && !local_.has_own_last_term)
    return "this directory is not the one with which this address last served";
  if (empty_count >= 2) return "two members are empty, and may have had the only copies of a write";
  if (owns_key()) return "";
  if (!is_committed) return "no member knows that the last change of the list has committed";
  if (is_key_current())
    return key_.get_key()->list_id == local_.record.list_id ? "" : "the key has another list";
  return may_overwrite_key() && addresses.size() >= 3 ? "" : "the key is missing or outdated";
}

bool Consensus::should_compare_logs() const {
  return has_lost_majority_of_ids() && find_comparison_obstacle().empty();
}

// A claim raises the term, which deposes any primary. So it must not start in vain.
bool Consensus::has_recent_key() const {
  return key_.is_available() && !has_elapsed(key_.get_reply_time(), kMemberTimeout);
}

bool Consensus::start_claim() {
  if (!has_grace_period_ended(ballot_.term + 1)) {
    if (const Peer* primary = find_primary_peer();
        primary == nullptr || primary->get_report().is_serving || !is_promotion_forced()) {
      search_start_time_ = inputs_.now;
    }
    return false;
  }
  if (!may_need_claim() || !has_recent_key() || !local_.is_complete || local_.has_failed ||
      local_.rank.term < get_known_forced_term() || !is_ballot_durable() ||
      inputs_.now < candidacy_deadline_ || should_defer_candidacy() ||
      !has_elapsed(resume_time_, kMemberTimeout)) {
    return false;
  }
  const bool needs_comparison = !(has_list() ? should_take_over() : should_claim_first_term());
  if (needs_comparison && !should_compare_logs()) return false;
  if (!primary_address_.empty()) become_follower();
  if (!local_.is_settled) return false;

  stand_for_term(needs_comparison ? MemberRole::kComparing : MemberRole::kClaimant,
                 ballot_.term + 1);
  claimed_key_ = key_.get_key() != nullptr ? std::optional(*key_.get_key()) : std::nullopt;
  claimed_stale_key_ = key_.is_stale();
  if (!needs_comparison) {
    prepare_claim({{ballot_.id, own_address_}});
  } else if (log_warning("comparing all logs, because a majority of the voters has new ids");
             is_voter(local_.record, ballot_.id)) {
    ballot_.vote = ballot_.id = draw_id();
  }
  return true;
}

void Consensus::prepare_claim(const VoterList& voters) {
  proposal_ = make_term_record();
  if (role_ == MemberRole::kForcing) proposal_->forced_term = ballot_.term;
  set_voters(*proposal_, voters,
             draw_list_id(*proposal_, role_ == MemberRole::kForcing || is_forced_list(*proposal_)));
  log_info("claiming term {} with the voters {}", ballot_.term, describe_voters(voters));
}

// With a new id, this member can never again elect anybody by the old list.
void Consensus::answer_comparison() {
  if (ballot_.vote != DirectoryId{} || !primary_address_.empty()) return;
  for (const auto& [address, peer] : peers_) {
    const MemberReport& report = peer.get_report();
    if (report.role == MemberRole::kComparing && report.ballot.term == ballot_.term &&
        has_grace_period_ended(ballot_.term) && local_.rank <= peer.heartbeat.rank) {
      become_follower();
      ballot_.vote = peer.get_id();
      ballot_time_ = inputs_.now;
      if (report.replaced_id == ballot_.id) ballot_.id = draw_id();
      return;
    }
  }
}

void Consensus::continue_comparison() {
  if (!is_ballot_durable()) {
    candidacy_deadline_ = inputs_.now + draw_delay(kGracePeriod);
    return;
  }
  VoterList voters = {{ballot_.id, own_address_}};
  for (const auto& [id, address] : voters_) {
    if (std::ranges::count(voters, address, &Voter::address) != 0) continue;
    const Ballot& ballot = peers_.at(address).get_report().ballot;
    if (ballot.term != ballot_.term || ballot.vote != ballot_.id ||
        is_voter(local_.record, ballot.id) ||
        std::ranges::count(voters, ballot.id, &Voter::id) != 0) {
      if (inputs_.now >= candidacy_deadline_) become_follower();
      return;
    }
    voters.push_back({ballot.id, address});
  }
  role_ = MemberRole::kClaimant;
  prepare_claim(voters);
  continue_claim();
}

// The claim was checked against `claimed_key_`, so it must replace no other value.
void Consensus::continue_claim() {
  if (is_writing_key_ || !is_ballot_durable() || local_.group_id != group_id_) return;
  const GroupKey* stored = key_.get_key();
  const bool is_same_key = stored != nullptr ? claimed_key_ == *stored : !claimed_key_;
  if (!key_.is_available() || !is_same_key || key_.is_stale() != claimed_stale_key_)
    return become_follower();
  if (!key_.may_write()) return;
  GroupKey key = make_key(*proposal_);
  key.author_id = ballot_.id;
  key.previous_list_id = local_.record.list_id;
  key_.write_key(key);
  is_writing_key_ = true;
}

MemberAddress Consensus::find_superior_member() const {
  for (const auto& [address, peer] : peers_) {
    if (is_reachable(peer) &&
        (peer.get_report().is_serving || peer.heartbeat.log_rank > local_.log_rank))
      return address;
  }
  return "";
}

bool Consensus::has_every_acknowledged_write() const {
  if (!local_.is_complete || !is_key_current() || !is_list_committed() ||
      key_.get_key()->list_id != local_.record.list_id) {
    return false;
  }
  // Each later primary has sent its writes to at least this many voters.
  const std::size_t copy_count =
      std::max(get_majority_size(voters_.size()),
               std::min<std::size_t>(state_.min_copy_count, voters_.size()));
  const std::size_t unknown_count = std::ranges::count_if(voters_, [this](const Voter& voter) {
    const PeerEntry* entry = find_peer(voter.id);
    return voter.id != ballot_.id && (entry == nullptr || !is_reachable(entry->second) ||
                                      entry->second.heartbeat.rank > local_.rank);
  });
  return unknown_count < copy_count;
}

// An ordinary election or claim has had its chance before this starts.
bool Consensus::start_forced_promotion() {
  if (!is_promotion_forced()) return false;
  const auto refuse = [this](const std::string& text) {
    end_promotion(/*is_refusal=*/true, text);
    return false;
  };
  if (local_.is_copying || (local_.log_rank.term == 0 && !owns_key()))
    return refuse("this member has no complete copy of the group's pages");
  // Beside a serving primary it is an ordinary handover.
  const Peer* primary = find_primary_peer();
  if (is_following() && is_in_sync_ && is_eligible()) return false;
  const bool is_ready = has_grace_period_ended(ballot_.term + 1) &&
                        has_elapsed(search_start_time_, kElectionTimeout) &&
                        has_elapsed(resume_time_, kGracePeriod) &&
                        inputs_.now >= candidacy_deadline_;
  if (!is_ready && (primary == nullptr || !primary->get_report().is_serving)) return false;
  if (const MemberAddress address = find_superior_member(); !address.empty()) {
    return refuse(fmt::format("{} serves or has a newer log; promote that member, or stop it first",
                              address));
  }
  if (!is_ready || !has_recent_key() || !may_overwrite_key() || local_.has_failed) return false;
  if (!primary_address_.empty()) become_follower();
  if (!local_.is_settled) return false;

  // The term exceeds every one that a lost member can have, also from an earlier forced promotion.
  const Term unix_time_us =
      std::max<std::int64_t>(inputs_.unix_time / std::chrono::microseconds(1), 0);
  const Term known_term = std::max(ballot_.term, get_known_forced_term());
  stand_for_term(MemberRole::kForcing, std::max(known_term + kMinForcedIncrement, unix_time_us));
  prepare_claim({{ballot_.id, own_address_}});
  return true;
}

void Consensus::continue_forced_promotion() {
  if (!is_promotion_forced()) return become_follower();
  if (!is_ballot_durable() || !key_.is_available() || !may_overwrite_key()) return;
  for (const auto& [address, peer] : peers_) {
    if (is_reachable(peer) && peer.get_report().ballot.term != ballot_.term) return;
  }
  if (!find_superior_member().empty()) return become_follower();
  const bool is_lossless = has_every_acknowledged_write();
  record_.needs_new_versions = !is_lossless;
  promotion_warning_ = fmt::format(
      "{}; writes have one copy until another member has caught up",
      is_lossless
          ? "no acknowledged write is lost"
          : fmt::format("any write that the group acknowledged after LSN {} of term {} is lost",
                        local_.log_rank.end_lsn, local_.log_rank.term));
  log_warning("forcing a promotion: {}", promotion_warning_);
  claimed_key_ = key_.get_key() != nullptr ? std::optional(*key_.get_key()) : std::nullopt;
  claimed_stale_key_ = key_.is_stale();
  role_ = MemberRole::kClaimant;
  continue_claim();
}

void Consensus::end_promotion(bool is_refusal, const std::string& text) {
  state_.promotion_deadline.store({});
  state_.forced_promotion_deadline.store({});
  state_.promotion_notice.store({is_refusal, GroupMessageText(text)});
}

}  // namespace pagepool::consensus
