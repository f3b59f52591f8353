// What a member does while it is the primary: it collects leases, and changes the in-sync set.

#include "base/log.h"
#include "replication/membership/membership.h"

namespace pagepool {
namespace {

// Each removal of a slow member has delayed writes by kMemberTimeout.
constexpr Duration kSlowMemberRejoinDelay = std::chrono::seconds(5);

}  // namespace

void Membership::begin_term() {
  record_.confirmed = get_configuration();
  term_start_time_ = inputs_.now;
  joining_member_.clear();
  for (auto& [address, peer] : peers_) {
    peer.lease_deadline = peer.min_rejoin_time = BootTime::min();
    peer.grant_time = peer.streaming_time = is_reachable(peer) ? inputs_.now : BootTime::min();
  }
}

void Membership::resign_term() {
  record_.claim_id = 0;
  record_.proposal = {};  // Whether it applies no longer matters to this member.
  record_.resigned_term = get_configuration().term;
  grace_start_time_ = comparison_start_time_ = inputs_.now;
}

void Membership::run_primary() {
  if (data_path_.has_failed()) {
    log_error("resigning term {}, because the log cannot be written", get_configuration().term);
    return resign_term();
  }
  const bool is_alone_by_force =
      get_configuration().is_forced && count_in_sync_members(get_configuration()) == 1;
  if (is_promotion_forced() && !is_serving_ && !is_alone_by_force &&
      has_elapsed(term_start_time_, kGracePeriod)) {
    return resign_term();
  }
  for (auto& [address, peer] : peers_) {
    if (data_path_.get_progress(address).state == MemberProgress::State::kStreaming) {
      peer.streaming_time = inputs_.now;
    }
  }
  confirm_configuration();
  if (!has_proposal() && is_store_current()) propose_removal();
  propose_addition();
  hand_over_term();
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
  if (is_known && !get_unsaved_identity()) record_.confirmed = get_configuration();
}

void Membership::hand_over_term() {
  if (!successor_.empty()) {
    if (data_path_.is_log_committed() || has_elapsed(handover_start_time_, kGracePeriod)) {
      resign_term();
    }
    return;
  }
  for (const auto& [address, peer] : peers_) {
    const MemberReport& report = peer.heartbeat.report;
    if (is_serving_ && report.requests_promotion && report.configuration == get_configuration() &&
        is_reachable(peer) && is_in_sync(get_configuration(), address) && !has_proposal()) {
      log_info("handing the group over to {}", address);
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
    if (!is_in_sync(get_configuration(), address)) continue;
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
  if (candidate == peers_.end() || has_proposal() || !is_store_current() ||
      count_in_sync_members(get_configuration()) == kMaxMemberCount) {
    joining_member_.clear();
  } else if (std::exchange(joining_member_, candidate->first) == candidate->first &&
             data_path_.get_progress(joining_member_).has_committed_log) {
    propose_change(joining_member_, /*is_member_in_sync=*/true);
  }
}

void Membership::propose_change(const MemberAddress& address, bool is_member_in_sync) {
  GroupConfiguration& proposal = record_.proposal;
  proposal = get_configuration();
  ++proposal.number;
  set_member(proposal, address, is_member_in_sync);
  if (count_in_sync_members(proposal) >= state_.min_copy_count) proposal.is_forced = false;
}

bool Membership::may_serve() const {
  return is_term_durable() && successor_.empty() &&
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
  StreamOrders orders{.role = StreamRole::kPrimary,
                      .term = get_configuration().term,
                      .accepts_writes = may_serve()};
  for (const auto& [address, peer] : peers_) {
    if (is_in_sync(get_configuration(), address) || is_in_sync(record_.proposal, address) ||
        is_in_sync(record_.confirmed, address) || address == joining_member_) {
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
