// What a member tells operators and Sentinel clients.

#include "base/log.h"
#include "replication/membership/membership.h"

namespace pagepool {

std::string Membership::describe_store_obstacle() const {
  if (!store_.is_available()) return store_.get_error();
  if (is_store_outdated()) {
    return "the etcd key is missing or outdated, and restoring it needs every in-sync member, or "
           "every member if one has an empty or old disk; if "
           "one is lost, run pagepool promote --force";
  }
  const GroupConfiguration& stored = store_.get_configuration();
  if (stored.number == 0) return "etcd has no such group; its first member needs --init";
  if (std::string conflict = find_conflict(stored); !conflict.empty()) return conflict;
  return fmt::format(
      "the etcd key ({}) contradicts this member's configuration ({}); start all members, or run "
      "pagepool promote "
      "--force on the member that served last",
      describe_configuration(stored), describe_configuration(get_configuration()));
}

std::string Membership::describe_primary_wait() const {
  if (!successor_.empty()) return fmt::format("the switchover to {}", successor_);
  const std::string remedy =
      is_store_current() ? "start a member, or run pagepool promote --force to serve with one copy"
                         : describe_store_obstacle();
  for (const auto& [address, peer] : peers_) {
    if (is_in_sync(get_configuration(), address) && inputs_.now >= peer.lease_deadline) {
      if (is_store_current() && !may_remove(peer)) {
        return fmt::format("a lease from {}, which may have served if etcd was restored: {}",
                           address, remedy);
      }
      return fmt::format("a lease from {}: {}", address, remedy);
    }
  }
  if (!is_term_durable()) return "the disk to store the new term";
  if (const MemberAddress address = find_longer_log(); !address.empty())
    return fmt::format(
        "the longer log of {}; if this lasts, run pagepool promote --force on that member",
        address);
  if (is_sole_claim(get_configuration())) return "etcd to confirm the new term";
  if (!promotion_warning_.empty() && !has_begun_term())
    return "a checkpoint and a catalog entry, after which the forced promotion takes effect: " +
           promotion_warning_;
  if (may_serve()) return "the in-sync members to receive this member's log";
  return fmt::format("--min-copies {} in-sync members: {}", state_.min_copy_count, remedy);
}

std::string Membership::describe_wait() const {
  if (is_serving_) return "";
  if (is_primary()) return describe_primary_wait();
  if (!record_.has_read_store) return "the group's configuration: " + describe_store_obstacle();
  if (has_proposal()) return "etcd to answer this member's claim";
  if (const MemberAddress address = find_unranked_peer(); is_promotion_forced() && !address.empty())
    return fmt::format("{} to report its log, which may be newer; stop that member first", address);
  if (const Peer* primary = find_primary_peer(); primary != nullptr && is_reachable(*primary) &&
                                                 primary->heartbeat.report.is_primary &&
                                                 !is_admitted(*primary))
    return "the primary to record this member's start in etcd";
  if (!is_following_) return "a primary: " + find_claim_obstacle();
  if (const std::string obstacle = data_path_.get_copy_obstacle(); !obstacle.empty()) {
    return fmt::format(
        "an operator: {}; to keep this member's pages, stop the others and run pagepool promote "
        "--force on it; to discard them, start it with an empty directory",
        obstacle);
  }
  if (record_.is_trusted && is_in_sync(get_configuration(), own_address_)) {
    return find_primary_peer()->heartbeat.report.is_serving ? "" : "the primary to serve";
  }
  if (!is_in_sync(get_configuration(), own_address_) &&
      count_in_sync_members(get_configuration()) == kMaxMemberCount) {
    return fmt::format("one of the {} in-sync members to stop", kMaxMemberCount);
  }
  return fmt::format("the pages and log of {}", get_configuration().get_primary());
}

void Membership::publish_status() {
  // Every failover passes through several waits, so only a lasting one is logged.
  if (std::string description = describe_wait(); description != wait_description_) {
    wait_description_ = std::move(description);
    wait_log_time_ = wait_description_.empty() ? BootTime::max() : inputs_.now + 2 * kGracePeriod;
    if (is_serving_) log_info("serving as the primary of term {}", get_configuration().term);
  } else if (inputs_.now >= wait_log_time_) {
    wait_log_time_ = BootTime::max();
    log_warning("waiting for {}", wait_description_);
  }

  GroupStatus status{.is_standby = record_.is_trusted &&
                                   is_in_sync(get_configuration(), own_address_) &&
                                   durable_identity_.disk_state == DiskState::kConfirmed,
                     .is_store_available = store_.is_available(),
                     // A standby waits for its removal, so that it delays no write.
                     .is_restart_acknowledged =
                         inputs_.is_restarting && !inputs_.is_stopping &&
                         inputs_.now >= state_.resumption_deadline.load() &&
                         (!is_following_ || !is_in_sync(get_configuration(), own_address_) ||
                          count_in_sync_members(get_configuration()) <= state_.min_copy_count),
                     .term = get_configuration().term,
                     .primary_address = MemberAddressText(get_configuration().get_primary()),
                     .confirmation_time = confirmation_time_,
                     .waiting_for = GroupMessageText(wait_description_)};
  if (const Peer* primary = find_primary_peer();
      primary != nullptr && primary->heartbeat.report.is_serving) {
    status.primary_deadline = primary->receive_time + kMemberTimeout;
  }
  const auto append_member = [&](const MemberAddress& address, bool is_member_reachable) {
    if (status.member_count == status.members.size()) return;
    const MemberProgress progress = is_primary() && address != own_address_
                                        ? data_path_.get_progress(address)
                                        : MemberProgress{};
    status.members[status.member_count++] = {
        .member = {MemberAddressText(address), is_in_sync(get_configuration(), address)},
        .is_reachable = is_member_reachable,
        .durable_lsn = progress.durable_lsn,
        .copied_page_count = progress.copied_page_count};
  };
  append_member(own_address_, /*is_member_reachable=*/true);
  for (const auto& [address, peer] : peers_) {
    append_member(address, is_reachable(peer));
    if (is_reachable(peer) && peer.echoed_time < report_time_) {
      status.is_restart_acknowledged = false;
    }
  }
  state_.status.store(status);
}

}  // namespace pagepool
