// What a member does while it is the primary: it collects leases, and changes the in-sync set.

#include "base/log.h"
#include "replication/membership/membership.h"

namespace pagepool {
namespace {

// Each removal of a slow member has delayed writes by kMemberTimeout.
constexpr Duration kSlowMemberRejoinDelay = std::chrono::seconds(5);
// See needs_new_number(). etcd keeps each change until a compaction.
constexpr Duration kSoleMemberChangeInterval = std::chrono::seconds(30);

}  // namespace

void Membership::begin_term() {
  record_.confirmed = get_configuration();
  term_start_time_ = progress_time_ = writable_time_ = durable_time_ = inputs_.now;
  joining_member_.clear();
  for (auto& [address, peer] : peers_) {
    peer.lease_deadline = peer.min_rejoin_time = BootTime::min();
    peer.grant_time = peer.streaming_time = is_reachable(peer) ? inputs_.now : BootTime::min();
    peer.admitted_start_id = 0;
  }
}

void Membership::resign_term() {
  record_.claim_id = 0;
  record_.proposal = {};  // Whether it applies no longer matters to this member.
  record_.resigned_term = get_configuration().term;
  is_term_offered_ = false;
  grace_start_time_ = comparison_start_time_ = inputs_.now;
}

void Membership::run_primary() {
  if (data_path_.has_failed()) {
    log_error("resigning term {}, because the log cannot be written", get_configuration().term);
    return resign_term();
  }
  const bool is_alone_by_force =
      get_configuration().is_forced && count_in_sync_members(get_configuration()) == 1;
  // The copy that would replace a lost standby must not wait for it. A new term skips LSNs alone.
  const bool needs_new_term =
      data_path_.is_skip_pending() && is_log_complete() &&
      has_elapsed(std::max(compute_lease_deadline(), resume_time_), kGracePeriod);
  const bool needs_resignation =
      (!is_serving_ && (needs_new_term || (is_promotion_forced() && !is_alone_by_force))) ||
      is_skip_stalled();
  if (needs_resignation && has_elapsed(term_start_time_, kGracePeriod)) {
    needs_store_reply_ = !has_recent_store_reply();
    if (!needs_store_reply_) return resign_term();
  }
  if (!check_term_start()) return resign_term();
  for (auto& [address, peer] : peers_) {
    if (!has_begun_term() ||
        data_path_.get_progress(address).state == MemberProgress::State::kStreaming) {
      peer.streaming_time = inputs_.now;
    }
  }
  confirm_configuration();
  if (may_propose()) propose_removal();
  propose_replacement();
  if (may_propose() && needs_new_number()) propose_number(1);
  propose_addition();
  hand_over_term();
}

// A standby whose disk stalls still grants leases.
bool Membership::is_skip_stalled() const {
  const auto is_stalled = [&](const auto& entry) {
    return is_in_sync(get_configuration(), entry.first) &&
           data_path_.get_progress(entry.first).state != MemberProgress::State::kCopying &&
           is_lagging(entry.first, kDiskStallTimeout);
  };
  const auto is_replacement = [&](const auto& entry) {
    return !is_in_sync(get_configuration(), entry.first) && is_follower(entry.second);
  };
  return data_path_.is_skip_pending() && is_log_complete() &&
         std::ranges::any_of(peers_, is_stalled) && std::ranges::any_of(peers_, is_replacement);
}

bool Membership::is_follower(const Peer& peer) const {
  const MemberReport& report = peer.heartbeat.report;
  return report.is_following && have_same_claim(report.configuration, get_configuration()) &&
         !has_elapsed(peer.receive_time, kGracePeriod);
}

std::uint32_t Membership::count_followers() const {
  return std::ranges::count_if(peers_,
                               [&](const auto& entry) { return is_follower(entry.second); });
}

bool Membership::is_replaceable() const {
  return count_followers() >= state_.min_copy_count &&
         std::ranges::any_of(peers_, [&](const auto& entry) {
           return is_follower(entry.second) && is_in_sync(get_configuration(), entry.first);
         });
}

bool Membership::has_begun_term() const {
  return data_path_.is_synchronized() ||
         data_path_.get_log_rank().value_or(LogRank{}).term == get_configuration().term;
}

MemberAddress Membership::find_longer_log() const {
  if (has_begun_term()) return "";
  const std::optional<LogRank> own_rank = data_path_.get_log_rank();
  for (const auto& [address, peer] : peers_) {
    const std::optional<LogRank>& rank = peer.heartbeat.log_rank;
    if (rank <= own_rank || rank->term == get_configuration().term) continue;
    if (is_in_sync(get_configuration(), address) ? is_follower(peer)
                                                 : needs_removed_logs_ && is_reachable(peer) &&
                                                       own_rank && rank->term == own_rank->term) {
      return address;
    }
  }
  return "";
}

bool Membership::check_term_start() {
  const std::optional<LogRank> rank = data_path_.get_log_rank();
  const MemberAddress address = find_longer_log();
  // The log can store a part of the term's gap and then stall.
  const bool is_term_stored =
      has_begun_term() && (data_path_.is_synchronized() || !data_path_.is_log_stuck());
  if (std::exchange(progress_rank_, rank) != rank || is_term_stored ||
      (address.empty() && !is_replaceable())) {
    progress_time_ = inputs_.now;
  }
  if (!has_elapsed(std::max(progress_time_, resume_time_), kTermStartTimeout)) return true;
  log_error("resigning term {}, because {}", get_configuration().term,
            address.empty() ? "the disk has not stored it"
                            : fmt::format("the longer log of {} cannot be fetched", address));
  if (!address.empty()) set_trust(false);
  return false;
}

// A removed member is awaited until every remaining one has the removal on disk. Then no majority
// can miss it, even if etcd returns to an older state.
void Membership::confirm_configuration() {
  const bool is_known = std::ranges::all_of(peers_, [&](const auto& entry) {
    const MemberReport& report = entry.second.heartbeat.report;
    return !is_in_sync(get_configuration(), entry.first) ||
           (have_same_claim(report.configuration, get_configuration()) &&
            report.durable_number == get_configuration().number);
  });
  if (is_known && is_configuration_durable()) record_.confirmed = get_configuration();
}

// A switchover in which etcd refuses the claim stops the group until the offer has ended.
bool Membership::probe_store() {
  if (!may_change_store()) return false;
  if (handover_number_ == get_configuration().number &&
      !has_elapsed(comparison_start_time_, kGracePeriod))
    return true;
  handover_number_ = get_configuration().number + 1;
  propose_number(1);
  return false;
}

bool Membership::is_healthy_follower(const MemberAddress& address) const {
  const Peer& peer = peers_.at(address);
  return is_follower(peer) && peer.heartbeat.has_log_space && !is_lagging(address, kMemberTimeout);
}

bool Membership::check_disk_stall() {
  if (!data_path_.is_log_stuck()) writable_time_ = inputs_.now;
  if (is_configuration_durable()) durable_time_ = inputs_.now;
  if (!has_elapsed(std::max(writable_time_, resume_time_), kMemberTimeout) &&
      !has_elapsed(std::max(durable_time_, resume_time_), kDiskStallTimeout))
    return false;
  // Only the successor must be current. Another member may lag because it needs the local disk.
  const std::uint32_t healthy_count = std::ranges::count_if(peers_, [&](const auto& entry) {
    const auto& [address, peer] = entry;
    return is_in_sync(get_configuration(), address)
               ? is_healthy_follower(address)
               : is_follower(peer) && peer.heartbeat.has_log_space;
  });
  return healthy_count >= state_.min_copy_count;
}

// After an offer, every earlier lease has ended, and a member grants a new one only without a
// claim.
void Membership::continue_handover() {
  const bool has_timed_out = has_elapsed(handover_start_time_, kGracePeriod);
  if (!is_term_offered_ && (has_timed_out || data_path_.is_log_committed())) {
    is_term_offered_ = true;
    handover_start_time_ = inputs_.now;
  } else if (has_timed_out) {
    log_warning("continuing term {}, because {} has not claimed the next one",
                get_configuration().term, successor_);
    is_term_offered_ = false;
    successor_.clear();
    restart_timeouts();
  }
}

// It does not wait for the local disk, whose stall may be the reason.
void Membership::hand_over_term() {
  if (!successor_.empty()) return continue_handover();
  const bool needs_successor = check_disk_stall();
  for (const auto& [address, peer] : peers_) {
    const MemberReport& report = peer.heartbeat.report;
    const bool is_candidate =
        report.requests_promotion ||
        (needs_successor && is_healthy_follower(address) && report.has_current_store);
    if (is_serving_ && is_candidate && report.configuration == get_configuration() &&
        report.durable_number == get_configuration().number && is_reachable(peer) &&
        is_in_sync(get_configuration(), address) && probe_store()) {
      log_info("handing the group over to {}{}", address,
               needs_successor ? ", because the local disk blocks writes" : "");
      successor_ = address;
      handover_start_time_ = inputs_.now;
      return;
    }
  }
}

bool Membership::is_lagging(const MemberAddress& address, Duration timeout) const {
  return has_elapsed(peers_.at(address).streaming_time, timeout) ||
         (data_path_.get_progress(address).wait_start_time <= inputs_.monotonic_time - timeout &&
          has_elapsed(resume_time_, timeout));
}

bool Membership::may_change_store() const {
  return !has_proposal() && successor_.empty() && is_store_current();
}

bool Membership::may_propose() const { return may_change_store() && is_configuration_durable(); }

void Membership::propose_number(std::uint64_t increment) {
  record_.proposal = get_configuration();
  record_.proposal.number += increment;
}

// A new start at an in-sync address may be on another host, while the previous one is paused or cut
// off. A skipped number ends that one's trust, so the new start follows only after it.
void Membership::propose_replacement() {
  bool has_new_start = false;
  for (auto& [address, peer] : peers_) {
    const Heartbeat& heartbeat = peer.heartbeat;
    const bool is_current = heartbeat.report.configuration == get_configuration();
    if (!is_in_sync(get_configuration(), address) ||
        (peer.admitted_start_id == 0 && heartbeat.start_id == find_trusted_start_id(address))) {
      peer.admitted_start_id = heartbeat.start_id;
    } else if (peer.admitted_start_id != heartbeat.start_id && is_current && is_reachable(peer) &&
               may_change_store() && may_admit(peer)) {
      peer.proposed_start_id = heartbeat.start_id;
      has_new_start = true;
    }
  }
  if (has_new_start) propose_number(2);
}

bool Membership::needs_new_number() const {
  if (is_sole_claim(get_configuration())) return true;
  if (!is_serving_ || inputs_.is_restarting) return false;
  // Only etcd can show that the only in-sync disk is an older copy, once it is two changes ahead.
  if (count_in_sync_members(get_configuration()) == 1 &&
      change_ranks_.front() != data_path_.get_log_rank() &&
      has_elapsed(comparison_start_time_, kSoleMemberChangeInterval))
    return true;
  // A member whose server belongs to another etcd cluster misses this change.
  return store_.has_unverified_server() || std::ranges::any_of(peers_, [&](const auto& entry) {
           const Heartbeat& heartbeat = entry.second.heartbeat;
           return heartbeat.has_unverified_server && heartbeat.report.has_current_store &&
                  heartbeat.report.configuration == get_configuration();
         });
}

// The counterpart of is_log_complete(): a restored key also hides a claim from the old primary.
bool Membership::has_store_outlasted_lease(const Peer& peer) const {
  const BootTime follow_time =
      std::max(record_.claim_time + kLeaseDuration, peer.lease_deadline) - kLeaseDuration;
  return store_.get_restore_time() < follow_time;
}

// Each other in-sync member must grant a lease, or be removed.
bool Membership::may_admit(const Peer& peer) const {
  // That disk would have the later term. It need not have this member's last change.
  if (peer.heartbeat.log_rank && !peer.heartbeat.has_lost_disk()) return true;
  return has_store_outlasted_lease(peer) || std::ranges::all_of(peers_, [&](const auto& entry) {
           return is_in_sync(get_configuration(), entry.first) ||
                  !is_report_required(entry.first) || is_informed_witness(entry.first);
         });
}

bool Membership::may_remove(const Peer& peer) const {
  return has_store_outlasted_lease(peer) || has_enough_witnesses();
}

// No write waits before the term has begun, and this member's disk may be unable to store it.
bool Membership::is_needed_as_successor(const MemberAddress& address) const {
  const Peer& peer = peers_.at(address);
  return !has_begun_term() && peer.grant_time >= term_start_time_ &&
         (peer.heartbeat.is_trusted || peer.heartbeat.start_id == find_trusted_start_id(address));
}

// The members that stay must be clearly better. If all fail together, the fault is probably here,
// and any of them should be able to take over.
void Membership::propose_removal() {
  std::uint32_t responsive_count = 1;
  std::uint32_t current_count = 1;
  for (const auto& [address, peer] : peers_) {
    if (!is_in_sync(get_configuration(), address) || peer.heartbeat.report.is_restarting ||
        has_elapsed(peer.grant_time, kMemberTimeout / 2)) {
      continue;
    }
    ++responsive_count;
    if (!is_lagging(address, kMemberTimeout / 2)) ++current_count;
  }
  for (auto& [address, peer] : peers_) {
    if (!is_in_sync(get_configuration(), address) || !may_remove(peer) ||
        is_needed_as_successor(address))
      continue;
    if (has_elapsed(peer.grant_time, kMemberTimeout) || peer.heartbeat.report.is_restarting) {
      if (responsive_count < state_.min_copy_count) continue;
      log_warning("removing {} from the in-sync members: it {}", address,
                  peer.heartbeat.report.is_restarting ? "restarts" : "grants no lease");
    } else {
      if (!is_lagging(address, kMemberTimeout) || current_count < state_.min_copy_count) continue;
      log_warning("removing {} from the in-sync members: it lags by over {}", address,
                  format_duration(kMemberTimeout));
      if (peer.streaming_time == inputs_.now) {
        peer.min_rejoin_time = inputs_.now + kSlowMemberRejoinDelay;
      }
    }
    return propose_change(address, /*is_member_in_sync=*/false);
  }
}

MemberAddress Membership::find_lost_member() const {
  const auto is_lost = [&](const auto& entry) {
    return is_in_sync(get_configuration(), entry.first) &&
           has_elapsed(entry.second.grant_time, kGracePeriod) &&
           inputs_.now >= entry.second.restart_deadline;
  };
  if (std::ranges::count_if(peers_, is_lost) != 1) return "";
  const auto& [address, peer] = *std::ranges::find_if(peers_, is_lost);
  return may_remove(peer) ? address : "";
}

void Membership::propose_addition() {
  const auto may_join = [&](const auto& entry) {
    const auto& [address, peer] = entry;
    return !is_in_sync(get_configuration(), address) && !peer.heartbeat.report.is_restarting &&
           inputs_.now + kLeaseDuration - kMemberTimeout < peer.lease_deadline &&
           (inputs_.now >= peer.min_rejoin_time || !is_serving_) &&
           !is_lagging(address, kMemberTimeout) &&
           (address == joining_member_ || data_path_.get_progress(address).is_current);
  };
  const auto candidate = std::ranges::find_if(peers_, may_join);
  if (candidate == peers_.end() || !may_propose() ||
      (count_in_sync_members(get_configuration()) == kMaxMemberCount &&
       find_lost_member().empty())) {
    joining_member_.clear();
  } else if (std::exchange(joining_member_, candidate->first) == candidate->first &&
             data_path_.get_progress(joining_member_).has_committed_log) {
    propose_change(joining_member_, /*is_member_in_sync=*/true);
  }
}

void Membership::propose_change(const MemberAddress& address, bool is_member_in_sync) {
  propose_number(1);
  GroupConfiguration& proposal = record_.proposal;
  // With --min-copies 3, a removal before the addition would commit batches with two copies.
  if (is_member_in_sync && count_in_sync_members(proposal) == kMaxMemberCount)
    set_member(proposal, find_lost_member(), /*is_member_in_sync=*/false);
  set_member(proposal, address, is_member_in_sync);
  if (count_in_sync_members(proposal) >= state_.min_copy_count) proposal.is_forced = false;
}

bool Membership::may_serve() const {
  return is_term_durable() && successor_.empty() && !is_sole_claim(get_configuration()) &&
         (count_in_sync_members(get_configuration()) >= state_.min_copy_count ||
          get_configuration().is_forced);
}

// Any member that etcd may list as in sync can claim the next term.
BootTime Membership::compute_lease_deadline() const {
  BootTime deadline = inputs_.now + kLeaseDuration;
  for (const auto& [address, peer] : peers_) {
    if (is_in_sync(get_configuration(), address) || is_in_sync(record_.proposal, address)) {
      deadline = std::min(deadline, peer.lease_deadline);
    }
  }
  return deadline;
}

bool Membership::is_blocked() const {
  const BootTime start_time = std::max({compute_lease_deadline(), term_start_time_, resume_time_});
  const std::uint32_t reachable_count =
      std::ranges::count_if(peers_, [&](const auto& entry) { return is_reachable(entry.second); });
  return has_elapsed(start_time, kMemberTimeout) &&
         (!store_.is_available() || 1 + reachable_count < state_.min_copy_count);
}

StreamOrders Membership::make_primary_orders() const {
  const MemberAddress longer_log_address = find_longer_log();
  StreamOrders orders{.role = StreamRole::kPrimary,
                      .term = get_configuration().term,
                      .accepts_writes = may_serve(),
                      .may_begin_term = is_term_durable() && longer_log_address.empty() &&
                                        (1 + count_followers() >= state_.min_copy_count ||
                                         get_configuration().is_forced),
                      .has_complete_log = has_complete_log_};
  for (const auto& [address, peer] : peers_) {
    if (is_in_sync(get_configuration(), address) || is_in_sync(record_.proposal, address) ||
        is_in_sync(record_.confirmed, address) || address == joining_member_ ||
        address == longer_log_address) {
      orders.awaited.push_back(address);
    }
  }
  orders.members = orders.awaited;
  for (const auto& [address, peer] : peers_) {
    if (orders.members.size() < kMaxMemberCount && peer.heartbeat.report.is_following &&
        !has_elapsed(peer.receive_time, kGracePeriod) &&
        std::ranges::count(orders.awaited, address) == 0) {
      orders.members.push_back(address);
    }
  }
  return orders;
}

}  // namespace pagepool
