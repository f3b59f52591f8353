// How a primary gives its role to a standby: on request, or because of its own disk.

#include <algorithm>

#include "base/log.h"
#include "replication/consensus/consensus.h"

namespace pagepool::consensus {
namespace {

// The disk is much slower if a batch waits this long for it alone, during most of kSlowDiskTimeout.
constexpr Duration kMinSlowDiskLag = std::chrono::milliseconds(40);
constexpr int kSlowDiskFactor = 4;
constexpr Duration kSlowDiskTimeout = std::chrono::seconds(3);
// Otherwise disks that only the primary's load slows down would pass the role around.
constexpr Duration kMinSlowTermDuration = std::chrono::seconds(10);

}  // namespace

bool Consensus::may_succeed(const PeerEntry& entry, Duration max_lag) const {
  const MemberReport& report = entry.second.get_report();
  return is_voter(local_.record, entry.second.get_id()) && report.is_eligible &&
         !report.is_restarting && is_responsive(entry.second) &&
         (!has_committed_own_term() || has_lag_below(entry, max_lag));
}

const Consensus::PeerEntry* Consensus::find_replacement() const {
  const PeerEntry* successor = nullptr;
  std::size_t member_count = 0;
  std::size_t voter_count = 0;
  for (const PeerEntry& entry : peers_) {
    if (!is_responsive(entry.second) || !entry.second.get_report().is_healthy) continue;
    ++member_count;
    voter_count += is_voter(local_.record, entry.second.get_id()) ? 1 : 0;
    // Only the successor must be current. Another member may lag because it needs the local disk.
    if (may_succeed(entry, kMemberTimeout) &&
        (successor == nullptr || entry.second.heartbeat.rank > successor->second.heartbeat.rank)) {
      successor = &entry;
    }
  }
  const bool has_quorum = voter_count >= get_majority_size(voters_.size()) ||
                          (voters_.size() == 2 && is_list_committed() && key_.is_available());
  return has_quorum && member_count >= state_.min_copy_count ? successor : nullptr;
}

bool Consensus::is_disk_much_slower() {
  const Duration own_lag = replica_.get_progress(own_address_).lag;
  const bool is_slower =
      is_serving_ && own_lag >= kMinSlowDiskLag &&
      std::ranges::all_of(voters_, [&](const Voter& voter) {
        return voter.id == ballot_.id ||
               replica_.get_progress(voter.address).lag < own_lag / kSlowDiskFactor;
      });
  const Duration elapsed =
      std::min(inputs_.now - std::exchange(slowness_sample_time_, inputs_.now), kHeartbeatInterval);
  slow_disk_duration_ = std::clamp(slow_disk_duration_ + (is_slower ? elapsed : -elapsed / 2),
                                   Duration::zero(), kSlowDiskTimeout);
  return slow_disk_duration_ == kSlowDiskTimeout && !replica_.has_attached_processes() &&
         has_elapsed(role_time_, kMinSlowTermDuration);
}

void Consensus::hand_over_term() {
  if (!handover_address_.empty()) return continue_handover();
  const bool has_begun = local_.record_term == ballot_.term ||
                         !has_elapsed(role_time_, kDiskStallTimeout - kMemberTimeout);
  if (!local_.is_stuck && !local_.has_unapplied_commits && has_begun) writable_time_ = inputs_.now;
  const bool is_slow = is_disk_much_slower();
  const PeerEntry* successor = nullptr;
  if (has_elapsed(std::max(writable_time_, resume_time_), kMemberTimeout)) {
    successor = find_replacement();
    if (successor == nullptr) return;
    log_warning(
        "resigning term {} and handing the group over to {}, because the local disk "
        "blocks writes",
        ballot_.term, successor->first);
    return release_term(successor->second.get_id());
  }
  if (!is_serving_ || !is_record_logged() || !is_list_committed() ||
      !has_elapsed(handover_time_, kGracePeriod)) {
    return;
  }
  if (is_slow) successor = find_replacement();
  for (const PeerEntry& entry : peers_) {
    if (entry.second.get_report().requests_promotion && may_succeed(entry, kMaxCurrentLag))
      successor = &entry;
  }
  if (successor == nullptr) return;
  log_info("handing the group over to {}{}", successor->first,
           is_slow ? ", because the local disk is much slower" : "");
  handover_address_ = successor->first;
  handover_time_ = inputs_.now;
}

// The term ends once the target has the whole log. Until then nothing is irrevocable.
void Consensus::continue_handover() {
  const ReplicaProgress progress = replica_.get_progress(handover_address_);
  if (replica_.is_log_acknowledged() && progress.confirmed_lsn >= committed_lsn_ &&
      is_record_logged() && is_voter(local_.record, progress.id)) {
    return release_term(progress.id);
  }
  if (!has_elapsed(handover_time_, kGracePeriod)) return;
  log_warning("continuing term {}, because {} has not received the whole log", ballot_.term,
              handover_address_);
  handover_address_.clear();
  handover_time_ = inputs_.now;
}

}  // namespace pagepool::consensus
