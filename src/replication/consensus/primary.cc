// What a member does while it is the primary: it collects leases and confirmations.

#include <algorithm>
#include <array>

#include "base/log.h"
#include "replication/consensus/consensus.h"

namespace pagepool::consensus {
namespace {

constexpr std::size_t kMaxNonVoterCount = 2;

}  // namespace

void Consensus::become_primary(const GroupRecord& record) {
  record_.primary_term = ballot_.term;
  record_.record = record;
  record_.needs_new_versions &= record.forced_term == ballot_.term;
  log_info("beginning term {} as the primary", ballot_.term);
  role_ = MemberRole::kPrimary;
  role_time_ = inputs_.now;
  candidacy_term_ = 0;
  proposal_.reset();
  has_learned_forced_term_ = true;
  reset_primary_state();
}

void Consensus::reset_primary_state() {
  next_voters_ = list_voters(record_.record);
  committed_lsn_ = acknowledged_lsn_ = 0;
  inherited_lease_deadline_ = min_change_time_ = handover_time_ = BootTime::min();
  lease_time_ = writable_time_ = slowness_sample_time_ = inputs_.now;
  slow_disk_duration_ = {};
  has_fenced_key_ = false;
  update_peers();
  for (auto& [address, peer] : peers_) peer.grant_time = peer.min_rejoin_time = BootTime::min();
}

void Consensus::release_term(const DirectoryId& successor_id) {
  become_follower();
  released_term_ = ballot_.term;
  successor_id_ = successor_id;
  release_time_ = inputs_.now;
  min_candidacy_time_ = successor_id == ballot_.id ? BootTime::min() : inputs_.now + kGracePeriod;
}

void Consensus::run_primary() {
  if (local_.has_failed) {
    log_error("resigning term {}, because the log cannot be written", ballot_.term);
    return release_term({});
  }
  if (get_known_forced_term() > ballot_.term) {
    log_error("resigning term {}, because another member was promoted by force", ballot_.term);
    return release_term({});
  }
  if (has_lease()) lease_time_ = inputs_.now;
  record_progress();
  if (is_blocked() && has_recent_key() && (should_take_over() || should_compare_logs())) {
    return release_term(ballot_.id);
  }
  const bool is_alone_by_force = is_forced_list(record_.record) && next_voters_.size() == 1;
  if (is_promotion_forced() && !is_alone_by_force && !is_serving_ &&
      has_elapsed(std::max(role_time_, resume_time_), kGracePeriod) && has_recent_key()) {
    release_term(ballot_.id);
    min_candidacy_time_ = inputs_.now + 2 * kGracePeriod;  // An election would not help.
    return;
  }
  change_list();
  hand_over_term();
}

void Consensus::record_progress() {
  std::size_t in_sync_count = 1;
  Lsn common_lsn = committed_lsn_;
  for (auto& entry : peers_) {
    if (has_lag_below(entry, kMemberTimeout)) entry.second.current_time = inputs_.now;
    if (!is_in_sync(entry)) continue;
    entry.second.in_sync_time = inputs_.now;
    ++in_sync_count;
    common_lsn = std::min(common_lsn, replica_.get_progress(entry.first).confirmed_lsn);
  }
  if (in_sync_count > 1 && in_sync_count == voters_.size()) replica_.record_common_lsn(common_lsn);
}

bool Consensus::is_record_logged() const {
  return local_.record_term == ballot_.term && local_.record.list_id == record_.record.list_id;
}

bool Consensus::has_committed_own_term() const { return committed_lsn_ != 0; }

bool Consensus::advance_commit() {
  if (!is_primary() || local_.record_term != ballot_.term) return false;
  const std::optional<TermOpening> opening = replica_.get_term_opening();
  if (!opening) return false;
  std::array<Lsn, kMaxListedMemberCount> storage{};
  const std::span lsns = std::span(storage).first(voters_.size());
  const auto confirm_lsn = [&](const DirectoryId& id, Lsn lsn) {
    const auto voter = std::ranges::find(voters_, id, &Voter::id);
    if (voter != voters_.end())
      lsns[voter - voters_.begin()] = std::max(lsns[voter - voters_.begin()], lsn);
  };
  confirm_lsn(ballot_.id, local_.confirmed_lsn);
  for (const auto& [address, peer] : peers_) {
    const ReplicaProgress progress = replica_.get_progress(address);
    if (progress.id != ballot_.id) confirm_lsn(progress.id, progress.confirmed_lsn);
  }
  const Lsn majority_lsn =
      std::min(local_.confirmed_lsn, find_quorum_value(lsns, get_majority_size(lsns.size())));
  const Lsn old_committed_lsn = committed_lsn_;
  if (const Lsn lsn = std::max(majority_lsn, local_.committed_lsn); lsn >= opening->record_end_lsn)
    committed_lsn_ = std::max(committed_lsn_, lsn);
  const std::size_t copy_count = std::min<std::size_t>(state_.min_copy_count, lsns.size());
  acknowledged_lsn_ =
      std::max(acknowledged_lsn_, std::min(committed_lsn_, find_quorum_value(lsns, copy_count)));
  replica_.commit_log(committed_lsn_, acknowledged_lsn_);
  const bool has_committed_record =
      old_committed_lsn <= local_.record_lsn && committed_lsn_ > local_.record_lsn;
  if (has_committed_record) next_step_time_ = {};
  return has_committed_record;
}

BootTime Consensus::compute_lease_deadline(const VoterList& voters, std::size_t min_count) const {
  std::array<BootTime, kMaxListedMemberCount> storage;
  const std::span start_times = std::span(storage).first(voters.size());
  std::ranges::transform(voters, start_times.begin(), [this](const Voter& voter) {
    const PeerEntry* entry = find_peer(voter.id);
    if (voter.id == ballot_.id) return inputs_.now;
    return entry != nullptr ? entry->second.grant_time : BootTime::min();
  });
  const std::size_t count = std::clamp(min_count, get_majority_size(voters.size()), voters.size());
  return find_quorum_value(start_times, count) + kLeaseDuration;
}

// While a change is being appended, the log may have either list.
BootTime Consensus::get_lease_deadline(std::size_t min_count) const {
  BootTime deadline = compute_lease_deadline(next_voters_, min_count);
  if (local_.record_term == ballot_.term && !is_record_logged())
    deadline = std::min(deadline, compute_lease_deadline(voters_, min_count));
  return std::max(deadline, inherited_lease_deadline_);
}

bool Consensus::may_serve() const {
  if (!handover_address_.empty()) return false;
  // The previous process of this member has checked the rest.
  if (state_.serving_term.load() == ballot_.term) return true;
  const std::optional<TermOpening> opening = replica_.get_term_opening();
  return opening && local_.published_lsn >= opening->end_lsn && has_committed_own_term() &&
         (voters_.size() >= state_.min_copy_count || is_forced_list(local_.record));
}

bool Consensus::is_blocked() const {
  return !has_lease() && has_elapsed(std::max(lease_time_, resume_time_), kMemberTimeout / 2);
}

bool Consensus::is_responsive(const Peer& peer) const {
  return !has_elapsed(peer.grant_time, kMemberTimeout);
}

bool Consensus::is_responsive_voter(const Voter& voter) const {
  const PeerEntry* entry = find_peer(voter.id);
  return voter.id == ballot_.id || (entry != nullptr && is_responsive(entry->second));
}

// A member that lacks only uncommitted batches does not lag, since it may not have been sent them.
bool Consensus::has_lag_below(const PeerEntry& entry, Duration max_lag) const {
  const ReplicaProgress progress = replica_.get_progress(entry.first);
  if (!progress.is_streaming || progress.id != entry.second.get_id() ||
      !is_responsive(entry.second) || !has_committed_own_term()) {
    return false;
  }
  const bool is_needed = is_voter(local_.record, progress.id) && voters_.size() <= 2;
  return progress.lag < max_lag || (!is_needed && progress.confirmed_lsn >= committed_lsn_);
}

bool Consensus::is_in_sync(const PeerEntry& entry) const {
  const ReplicaProgress progress = replica_.get_progress(entry.first);
  return is_voter(local_.record, entry.second.get_id()) && entry.second.get_report().is_complete &&
         has_lag_below(entry,
                       progress.confirmed_lsn >= committed_lsn_ ? Duration::max() : kMaxInSyncLag);
}

ReplicaOrders Consensus::make_primary_orders() const {
  ReplicaOrders orders{.role = StreamRole::kPrimary,
                       .term = ballot_.term,
                       .record = record_.record,
                       .accepts_writes = may_serve(),
                       .needs_new_versions = record_.needs_new_versions};
  std::size_t non_voter_count = 0;
  for (const auto& [address, peer] : peers_) {
    const bool is_listed = std::ranges::count(next_voters_, address, &Voter::address) != 0;
    if (is_listed ||
        (!has_elapsed(std::max(peer.grant_time, resume_time_), kGracePeriod) &&
         peer.grant_time != BootTime::min() && ++non_voter_count <= kMaxNonVoterCount)) {
      orders.members.push_back(address);
    }
  }
  return orders;
}

}  // namespace pagepool::consensus
