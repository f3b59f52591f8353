#include "replication/membership/membership.h"

#include "base/log.h"

namespace pagepool {
namespace {

// The data path does not announce its progress, so a member in transition polls it more often.
constexpr Duration kSteadyStepInterval = kHeartbeatInterval / 2;
constexpr Duration kTransitionStepInterval = std::chrono::milliseconds(5);

}  // namespace

Membership::Membership(const MembershipOptions& options, const StoredIdentity& identity,
                       GroupState& state, ConfigurationStore& store, DataPath& data_path,
                       ControlLink& link, BootTime now)
    : options_(options),
      state_(state),
      own_address_(state.own_address.get_text()),
      store_(store, state.store_history),
      data_path_(data_path),
      link_(link),
      random_(options.random_seed),
      inputs_{.now = now},
      start_time_(now),
      record_(state.record.load()),
      durable_identity_(identity),
      founded_group_id_(identity.founded_group_id),
      confirmation_time_(state.status.load().confirmation_time),
      grace_start_time_(now),
      comparison_start_time_(now),
      term_start_time_(now) {
  if (state_.start_id.load() == 0) state_.start_id.store(process_id_);
  // A group that was created but not saved has had no effect.
  if (!has_configuration() || identity.configuration.number == 0) {
    record_ = {.configuration = identity.configuration};
  }
  update_peers();
  restart_timeouts();
  if (state_.serving_term.load() == 0) return;
  for (auto& [address, peer] : peers_) {
    if (is_in_sync(get_configuration(), address)) peer.lease_deadline = state.lease_deadline.load();
  }
}

Duration Membership::run_step(const MembershipInputs& inputs) {
  const bool was_paused = inputs.now >= inputs_.now + kMemberTimeout / 2;
  inputs_ = inputs;
  if (was_paused) restart_timeouts();
  const bool has_reply = store_.receive_reply(inputs_.now);
  if (has_reply && store_.is_available()) {
    consider_configuration(store_.get_configuration());
    record_.has_read_store |= is_store_current();
  }
  if (receive_heartbeats() || has_reply || inputs_.now >= next_step_time_) {
    make_decisions();
    apply_decisions();
    const bool is_steady =
        is_following_ || (is_serving_ && joining_member_.empty() && successor_.empty());
    next_step_time_ = inputs_.now + (is_steady ? kSteadyStepInterval : kTransitionStepInterval);
  }
  return next_step_time_ - inputs_.now;
}

std::optional<StoredIdentity> Membership::get_unsaved_identity() const {
  // Otherwise one restart of etcd would count against every later start of this member.
  const bool needs_new_date =
      record_.is_trusted && is_store_current() && !has_store_outlasted_disk() &&
      confirmation_time_ != BootTime() &&
      store_.get_restore_time() < confirmation_time_ - std::chrono::seconds(1) &&
      durable_identity_.confirmation_unix_time_s != get_unix_time_s();
  const bool is_witnessed =
      durable_identity_.is_witnessed || (record_.is_trusted && state_.has_host_witness);
  if (is_configuration_durable() && durable_identity_.disk_state == get_disk_state() &&
      durable_identity_.is_witnessed == is_witnessed && !needs_new_date) {
    return std::nullopt;
  }
  StoredIdentity identity = durable_identity_;
  identity.configuration = get_configuration();
  identity.founded_group_id = founded_group_id_;
  identity.has_been_primary = is_primary() || (is_term_durable() && identity.has_been_primary);
  identity.disk_state = get_disk_state();
  identity.is_witnessed = is_witnessed;
  if (record_.is_trusted) identity.confirmation_unix_time_s = get_unix_time_s();
  return identity;
}

void Membership::confirm_identity(const StoredIdentity& identity) {
  durable_identity_ = identity;
  next_step_time_ = {};
}

bool Membership::receive_heartbeats() {
  bool has_heartbeat = false;
  while (const std::optional<ControlMessage> message = link_.receive_message()) {
    const Result<Heartbeat> heartbeat = decode_heartbeat(message->payload);
    if (!heartbeat || message->sender == own_address_) continue;
    receive_heartbeat(message->sender, *heartbeat);
    has_heartbeat = true;
  }
  return has_heartbeat;
}

void Membership::receive_heartbeat(const MemberAddress& sender, const Heartbeat& heartbeat) {
  const GroupConfiguration& configuration = heartbeat.report.configuration;
  // The primary has skipped numbers only for other addresses.
  const bool keeps_trust = record_.is_trusted && heartbeat.report.is_primary &&
                           heartbeat.admitted_start_id == state_.start_id.load() &&
                           have_same_claim(configuration, get_configuration());
  consider_configuration(configuration);
  if (keeps_trust) set_trust(true);
  if (configuration.group_id != get_configuration().group_id) return;
  Peer& peer = peers_[sender];
  if (heartbeat.start_id == peer.heartbeat.start_id &&
      heartbeat.timestamp.time < peer.heartbeat.timestamp.time) {
    return;
  }
  peer.needs_reply = heartbeat.report.is_primary && !is_primary();
  peer.heartbeat = heartbeat;
  peer.receive_time = inputs_.now;
  if (heartbeat.has_lost_disk()) peer.empty_disk_time = inputs_.now;
  if (heartbeat.report.is_restarting) peer.restart_deadline = inputs_.now + kPrimaryRestartTimeout;
  peer.echoed_time =
      heartbeat.echo.process_id == process_id_ ? heartbeat.echo.time : BootTime::min();
  if (is_primary() && heartbeat.report.is_following && configuration.claim_id == record_.claim_id) {
    peer.lease_deadline = std::max(peer.lease_deadline, peer.echoed_time + kLeaseDuration);
    peer.grant_time = std::max(peer.grant_time, peer.echoed_time);
  }
}

std::string Membership::find_conflict(const GroupConfiguration& configuration) const {
  if (configuration.group_id == get_configuration().group_id) return "";
  // Several members can create the group at once. Until the first claim, etcd decides between them.
  if (get_configuration().claim_id != 0) {
    return fmt::format(
        "the key has group_id={}, but this data directory belongs to group_id={}; check --group "
        "and --etcd",
        configuration.group_id, get_configuration().group_id);
  }
  if (durable_identity_.has_own_volumes) {
    return "the group exists, and its pages would replace the volumes in this data directory; "
           "join with an empty directory";
  }
  if (configuration.page_size_bytes != options_.page_size_bytes ||
      configuration.log_size_bytes != options_.log_size_bytes) {
    return fmt::format(
        "the group has other sizes; join with an empty directory, --page-size {} and --wal-size {}",
        configuration.page_size_bytes, configuration.log_size_bytes);
  }
  return "";
}

void Membership::consider_configuration(const GroupConfiguration& configuration) {
  if (configuration.number == 0) return;
  if (configuration.group_id == get_configuration().group_id) {
    if (is_successor(configuration, get_configuration())) adopt_configuration(configuration);
  } else if (find_conflict(configuration).empty()) {
    record_ = {};
    adopt_configuration(configuration);
  }
}

void Membership::adopt_configuration(const GroupConfiguration& configuration) {
  log_info("group configuration: {}", describe_configuration(configuration));
  const bool is_new_term = !have_same_claim(configuration, get_configuration());
  const bool is_own_change = !is_new_term && configuration == record_.proposal;
  // In the changes between them, another host may have taken this member's address.
  if (configuration.number != get_configuration().number + 1 && !is_own_change)
    record_.has_suspended_trust |= std::exchange(record_.is_trusted, false);
  for (auto& [address, peer] : peers_) {
    const std::uint64_t start_id = std::exchange(peer.proposed_start_id, 0);
    if (is_own_change && start_id != 0) peer.admitted_start_id = start_id;
  }
  change_ranks_ = {change_ranks_.back(), data_path_.get_log_rank()};
  record_.configuration = configuration;
  record_.proposal = {};  // It was based on an older number, so it has applied or never will.
  comparison_start_time_ = inputs_.now;
  update_peers();
  if (!is_primary()) record_.claim_id = 0;
  if (!is_new_term) return;
  grace_start_time_ = inputs_.now;
  successor_.clear();
  is_term_offered_ = false;
  if (is_primary()) begin_term();
}

// The members of a group whose key is lost get time to announce it.
void Membership::create_group() {
  const std::optional<LogRank> rank = data_path_.get_log_rank();
  if (!options_.may_create_group || !store_.is_available() ||
      store_.get_configuration().number != 0 || !has_elapsed(start_time_, kGracePeriod) || !rank) {
    return;
  }
  founded_group_id_ = random_() | 1;
  GroupConfiguration configuration{.group_id = founded_group_id_,
                                   .number = 1,
                                   .term = rank->term,
                                   .log_size_bytes = options_.log_size_bytes,
                                   .page_size_bytes = options_.page_size_bytes};
  set_member(configuration, own_address_, /*is_member_in_sync=*/true);
  adopt_configuration(configuration);
}

void Membership::update_peers() {
  const std::array configurations = {&record_.configuration, &record_.proposal, &record_.confirmed};
  std::erase_if(peers_, [&](const auto& entry) {
    return has_elapsed(entry.second.receive_time, kGracePeriod) &&
           std::ranges::none_of(configurations, [&](const GroupConfiguration* configuration) {
             return find_member(*configuration, entry.first) != nullptr;
           });
  });
  for (const GroupConfiguration* configuration : configurations) {
    for (const GroupMember& member : configuration->get_members()) {
      const MemberAddress address(member.address.get_text());
      if (address != own_address_) peers_.try_emplace(address);
    }
  }
}

// Silence while this process did not run says nothing about the others.
void Membership::restart_timeouts() {
  resume_time_ = inputs_.now;
  for (auto& [address, peer] : peers_) peer.grant_time = peer.streaming_time = inputs_.now;
}

void Membership::update_trust() {
  if (data_path_.get_log_rank() == LogRank{} || !is_in_sync(get_configuration(), own_address_)) {
    return set_trust(false);
  }
  if (is_primary() ? data_path_.is_synchronized() : is_confirmed_by_primary())
    return set_trust(true);
  if (std::ranges::any_of(peers_,
                          [&](const auto& entry) { return has_newer_writes(entry.second); }))
    return set_trust(false);
  if (record_.has_suspended_trust && find_trusted_start_id(own_address_) == state_.start_id.load())
    set_trust(true);
}

std::uint64_t Membership::find_trusted_start_id(const MemberAddress& address) const {
  if (!is_in_sync(get_configuration(), address)) return 0;
  if (address == own_address_ && record_.is_trusted) return state_.start_id.load();
  if (const auto peer = peers_.find(address); peer != peers_.end()) {
    const Heartbeat& heartbeat = peer->second.heartbeat;
    if (heartbeat.is_trusted && heartbeat.report.configuration == get_configuration())
      return heartbeat.start_id;
  }
  return is_store_current() ? store_.find_trusted_start_id(address) : 0;
}

TrustedStarts Membership::list_trusted_starts() const {
  TrustedStarts starts;
  for (const GroupMember& member : record_.proposal.get_members()) {
    const MemberAddress address(member.address.get_text());
    const auto peer = peers_.find(address);
    const bool is_replaced = peer != peers_.end() && peer->second.proposed_start_id != 0;
    const std::uint64_t start_id = find_trusted_start_id(address);
    if (member.is_in_sync && !is_replaced && start_id != 0) starts.emplace(address, start_id);
  }
  return starts;
}

bool Membership::has_newer_writes(const Peer& peer) const {
  const std::optional<LogRank> rank = data_path_.get_log_rank();
  return rank && is_reachable(peer) && peer.heartbeat.served_term > rank->term;
}

DiskState Membership::get_disk_state() const {
  if (record_.is_trusted) return DiskState::kConfirmed;
  if (is_configuration_durable()) return durable_identity_.disk_state;
  // A crash can interrupt any change of the only in-sync member, in which no other takes part.
  if (get_configuration().number == durable_identity_.configuration.number + 1 &&
      count_in_sync_members(durable_identity_.configuration) == 1 &&
      count_in_sync_members(get_configuration()) == 1)
    return durable_identity_.disk_state;
  if (is_primary()) return DiskState::kUnconfirmed;
  // A member stores each configuration before it proposes the next.
  const bool has_missed_own_change =
      get_configuration().get_primary() == own_address_ &&
      count_in_sync_members(get_configuration()) == 1 &&
      get_configuration().number > durable_identity_.configuration.number + 1;
  return has_missed_own_change || durable_identity_.disk_state == DiskState::kOutdated
             ? DiskState::kOutdated
             : DiskState::kUnconfirmed;
}

bool Membership::is_witness(std::string_view address) const {
  std::optional<LogRank> rank = data_path_.get_log_rank();
  bool is_unconfirmed = get_disk_state() != DiskState::kConfirmed;
  if (const auto peer = peers_.find(address); peer != peers_.end()) {
    const Heartbeat& heartbeat = peer->second.heartbeat;
    if (!is_reachable(peer->second) || heartbeat.report.configuration != get_configuration())
      return false;
    rank = heartbeat.log_rank;
    is_unconfirmed = heartbeat.is_unconfirmed;
  }
  return rank && rank->term != 0 && !(is_unconfirmed && is_in_sync(get_configuration(), address));
}

std::uint32_t Membership::count_in_sync_witnesses() const {
  return std::ranges::count_if(get_configuration().get_members(), [&](const GroupMember& member) {
    return member.is_in_sync && is_witness(member.address.get_text());
  });
}

bool Membership::has_running_witness() const {
  return record_.is_trusted || continues_primary_ ||
         std::ranges::any_of(peers_, [&](const auto& entry) {
           return entry.second.heartbeat.is_trusted && is_witness(entry.first);
         });
}

bool Membership::are_in_sync_disks_witnessed() const {
  return std::ranges::all_of(get_configuration().get_members(), [&](const GroupMember& member) {
    const auto peer = peers_.find(member.address.get_text());
    return !member.is_in_sync || (peer == peers_.end() ? durable_identity_.is_witnessed
                                                       : peer->second.heartbeat.is_witnessed);
  });
}

// A copy from this member does not restore what an empty or older disk knew.
bool Membership::is_informed_witness(std::string_view address) const {
  const auto peer = peers_.find(address);
  return is_witness(address) &&
         (peer == peers_.end() ||
          peer->second.empty_disk_time <= std::max(confirmation_time_, record_.claim_time));
}

bool Membership::has_enough_witnesses() const {
  const std::uint32_t unknown_count = std::ranges::count_if(
      get_configuration().get_members(),
      [&](const GroupMember& member) { return !is_informed_witness(member.address.get_text()); });
  // A witness may have been replaced by a fourth address since the snapshot.
  if (store_.get_snapshot_restore_time() > std::max(confirmation_time_, record_.claim_time))
    return unknown_count == 0;
  // An unknown member may have added others.
  const std::size_t unlisted_count =
      unknown_count == 0 ? 0 : kMaxMemberCount - get_configuration().member_count;
  return unknown_count + unlisted_count < get_lowest_min_copy_count();
}

// An empty or old disk repeats any configuration that it is told, and all in-sync disks can have
// returned to an earlier state with etcd. The members that were added since may then be the only
// ones with the newest writes.
bool Membership::is_report_required(const MemberAddress& address) const {
  const GroupMember* member = find_member(get_configuration(), address);
  if (member == nullptr || member->is_in_sync) return member != nullptr;
  if (has_store_outlasted_disk()) return count_in_sync_witnesses() == 0;
  return count_in_sync_witnesses() < count_in_sync_members(get_configuration()) ||
         !(has_running_witness() || are_in_sync_disks_witnessed());
}

bool Membership::has_store_outlasted_disk() const {
  const std::chrono::seconds unix_time(durable_identity_.confirmation_unix_time_s);
  // The local date may have been set back since. That of etcd is rounded.
  if (store_.get_server_start_unix_time() > unix_time + std::chrono::seconds(1)) return false;
  const Duration age = inputs_.unix_time - unix_time;
  return durable_identity_.confirmation_unix_time_s != 0 && age >= Duration::zero() &&
         is_store_current() && store_.get_restore_time() < inputs_.now - age;
}

bool Membership::is_configuration_durable() const {
  return is_term_durable() && durable_identity_.configuration.number == get_configuration().number;
}

bool Membership::is_term_durable() const {
  return have_same_claim(durable_identity_.configuration, get_configuration());
}

bool Membership::is_store_current() const {
  return has_configuration() && store_.is_available() &&
         store_.get_configuration() == get_configuration();
}

bool Membership::is_store_outdated() const {
  const GroupConfiguration& stored = store_.get_configuration();
  // An empty member with --init can create a group where the key is lost. That has no writes yet.
  const bool is_unused = stored.claim_id == 0 && get_configuration().claim_id != 0;
  return has_configuration() && store_.is_available() &&
         (stored.number == 0 || is_unused || is_successor(get_configuration(), stored));
}

// Only an in-sync member can have changed the configuration, so it is the newest if none of them
// knows another.
bool Membership::may_rewrite_store() const {
  if (store_.is_available() && are_rivals(store_.get_configuration(), get_configuration())) {
    return is_term_durable() && is_outvoted(store_.get_configuration(), get_configuration());
  }
  if (!is_store_outdated() || !report_.has_outdated_store || !is_term_durable() ||
      report_.configuration != get_configuration()) {
    return false;
  }
  return std::ranges::all_of(peers_, [&](const auto& entry) {
    const MemberReport& report = entry.second.heartbeat.report;
    return !is_report_required(entry.first) ||
           (entry.second.echoed_time > report_time_ && is_reachable(entry.second) &&
            report.has_outdated_store && report.configuration == get_configuration());
  });
}

std::uint32_t Membership::get_lowest_min_copy_count() const {
  std::uint32_t count = state_.min_copy_count;
  for (const auto& [address, peer] : peers_) count = std::min(count, peer.heartbeat.min_copy_count);
  return count;
}

// A primary serves only once --min-copies members have its claim on disk, and they give that up
// only by this rule. So `loser` has never served if all but fewer of its members have its rival
// `winner`.
bool Membership::is_outvoted(const GroupConfiguration& loser,
                             const GroupConfiguration& winner) const {
  const std::uint32_t remaining_count =
      std::ranges::count_if(loser.get_members(), [&](const GroupMember& member) {
        if (member.address.get_text() == own_address_) return get_configuration() != winner;
        const auto peer = peers_.find(member.address.get_text());
        if (peer == peers_.end() || !is_reachable(peer->second)) return true;
        const MemberReport& report = peer->second.heartbeat.report;
        return report.configuration != winner || report.durable_number != winner.number;
      });
  return !loser.is_forced && remaining_count < get_lowest_min_copy_count();
}

bool Membership::has_lost_to_store() const {
  const GroupConfiguration& stored = store_.get_configuration();
  return store_.is_available() && are_rivals(stored, get_configuration()) &&
         is_outvoted(get_configuration(), stored);
}

// An addition needs no such proof, and its member must be awaited until the outcome is known.
bool Membership::is_proposal_outdated() const {
  const auto is_added = [&](const GroupMember& member) {
    return member.is_in_sync && !is_in_sync(get_configuration(), member.address.get_text());
  };
  return has_proposal() && !has_forced_proposal() && is_store_current() &&
         store_.get_restore_time() > proposal_basis_time_ &&
         std::ranges::none_of(record_.proposal.get_members(), is_added);
}

void Membership::withdraw_proposal() {
  record_.proposal = {};
  for (auto& [address, peer] : peers_) peer.proposed_start_id = 0;
  if (is_primary()) return;
  record_.claim_id = 0;
  promotion_warning_.clear();
}

void Membership::make_decisions() {
  needs_store_reply_ = false;
  is_following_ = false;
  if (!has_configuration()) return create_group();
  if (has_lost_to_store()) {
    record_ = {.configuration = get_configuration()};
    adopt_configuration(store_.get_configuration());
  }
  update_peers();
  update_trust();
  const bool has_failed_claim = !is_primary() && should_withdraw_claim();
  if (has_failed_claim) store_.start_write_probe(inputs_.now);
  if (has_failed_claim || is_proposal_outdated()) withdraw_proposal();
  if (!has_proposal())
    proposal_basis_time_ = std::max(store_.get_reply_time(), store_.get_restore_time());
  if (is_primary()) return run_primary();
  // A forced claim also replaces a key other than the one for which the log was complete.
  if (store_.is_available() && !is_store_current()) has_complete_log_ = false;
  update_following();
  if (has_proposal()) return;
  if (is_promotion_forced()) return force_promotion();
  if (is_following_ || !find_claim_obstacle().empty()) return;
  // A claimant follows no primary until it knows the outcome, so it must not claim in vain.
  needs_store_reply_ = !has_recent_store_reply();
  if (!needs_store_reply_) claim_term(get_configuration());
}

void Membership::report_unstored_addition() {
  const auto is_added = [&](const GroupMember& member) {
    return member.is_in_sync &&
           !is_in_sync(durable_identity_.configuration, member.address.get_text());
  };
  for (const GroupConfiguration* configuration : {&record_.configuration, &record_.proposal}) {
    // A forced proposal that is withdrawn would leave a number that no later change reaches.
    if (configuration == &record_.proposal && has_forced_proposal()) continue;
    if (options_.on_unstored_addition && configuration->number > reported_addition_number_ &&
        std::ranges::any_of(configuration->get_members(), is_added)) {
      reported_addition_number_ = configuration->number;
      options_.on_unstored_addition(reported_addition_number_);
    }
  }
}

void Membership::apply_decisions() {
  report_unstored_addition();
  const bool is_ready = is_primary() && may_serve();
  if (state_.serving_term.load() != 0 && !is_ready) {
    state_.serving_term.store(0);
    state_.lease_deadline.store_minimum(inputs_.now);
  }
  if (record_ != state_.record.load()) state_.record.store(record_);

  if (is_primary()) {
    data_path_.set_orders(make_primary_orders());
  } else if (is_following_) {
    data_path_.set_orders({.role = StreamRole::kStandby,
                           .term = get_configuration().term,
                           .primary = MemberAddress(get_configuration().get_primary())});
  } else {
    data_path_.set_orders({});
  }

  is_serving_ = false;
  // With an unconfirmed disk, a crash would make the only in-sync member wait for all others.
  const bool awaits_disk = count_in_sync_members(get_configuration()) == 1 &&
                           state_.serving_term.load() == 0 && get_unsaved_identity();
  if (is_ready && data_path_.is_synchronized() && !awaits_disk) {
    const BootTime deadline = compute_lease_deadline();
    state_.lease_deadline.store(deadline);
    state_.serving_term.store(get_configuration().term);
    is_serving_ = inputs_.now < deadline;
  }
  if (is_serving_) {
    confirmation_time_ = inputs_.now;
  } else if (is_confirmed_by_primary() && find_primary_peer()->heartbeat.report.is_serving) {
    confirmation_time_ = std::max(confirmation_time_, find_primary_peer()->echoed_time);
  }
  update_resumption_deadline();
  send_store_request();
  send_heartbeats();
  publish_status();
  if (is_serving_ && is_promotion_requested()) {
    end_promotion(/*is_refusal=*/false, std::exchange(promotion_warning_, {}));
  }
}

bool Membership::is_resuming() const {
  return !is_primary() && get_configuration().get_primary() == own_address_ &&
         inputs_.now < state_.resumption_deadline.load();
}

// Requests begin to wait for a restarting standby before its lease ends, so that none fails.
void Membership::update_resumption_deadline() {
  if (is_following_ || (is_serving_ && inputs_.now + kMemberTimeout < compute_lease_deadline()))
    return state_.resumption_deadline.store({});
  for (const auto& [address, peer] : peers_) {
    if (is_primary() && inputs_.now < peer.restart_deadline &&
        is_in_sync(get_configuration(), address))
      state_.resumption_deadline.store_maximum(peer.restart_deadline);
  }
}

void Membership::send_store_request() {
  if (has_proposal() && (is_store_current() || (has_forced_proposal() && store_.is_available()))) {
    return store_.replace_value(inputs_.now, record_.proposal, list_trusted_starts());
  }
  if (may_rewrite_store()) return store_.replace_value(inputs_.now, get_configuration());
  if (needs_store_reply_) return store_.start_write_probe(inputs_.now);
  const bool is_urgent =
      has_proposal() ||
      (store_.is_available() &&
       (!is_store_current() || std::ranges::any_of(peers_, [&](const auto& entry) {
         return is_reachable(entry.second) && entry.second.heartbeat.report.has_outdated_store;
       })));
  store_.refresh_value(inputs_.now, is_urgent ? 2 * kHeartbeatInterval : kStorePollInterval);
}

void Membership::send_heartbeats() {
  if (!has_configuration()) return;
  // The standbys wait for a primary that restarts, but not for one that stops.
  const bool is_restarting = inputs_.is_stopping ? get_configuration().get_primary() != own_address_
                                                 : inputs_.is_restarting || is_resuming();
  const MemberReport report{
      .configuration = get_configuration(),
      .durable_number = is_term_durable() ? durable_identity_.configuration.number : 0,
      .has_outdated_store = is_store_outdated(),
      .has_current_store = is_store_current(),
      .is_restarting = is_restarting,
      .is_following = is_following_,
      .requests_promotion =
          is_following_ && record_.is_trusted && is_store_current() && is_promotion_requested(),
      .is_primary = is_primary() && !is_term_offered_,
      .is_serving = is_serving_,
      .is_blocked = is_primary() && !is_term_offered_ && is_blocked(),
      .has_resigned = has_resigned() || is_term_offered_,
      .successor = successor_};
  const bool is_due = report != report_ || inputs_.now >= next_heartbeat_time_;
  if (report != report_) report_time_ = inputs_.now;
  if (is_due) next_heartbeat_time_ = inputs_.now + kHeartbeatInterval;
  report_ = report;
  for (auto& [address, peer] : peers_) {
    if (!std::exchange(peer.needs_reply, false) && !is_due) continue;
    link_.send_message(
        address, encode_heartbeat({.report = report,
                                   .log_rank = data_path_.get_log_rank(),
                                   .timestamp = {process_id_, inputs_.now},
                                   .echo = peer.heartbeat.timestamp,
                                   .served_term = data_path_.get_served_term(),
                                   .is_unconfirmed = get_disk_state() != DiskState::kConfirmed,
                                   .min_copy_count = state_.min_copy_count,
                                   .is_trusted = record_.is_trusted,
                                   .has_unverified_server = store_.has_unverified_server(),
                                   .has_log_space = data_path_.has_log_space(),
                                   .is_witnessed = durable_identity_.is_witnessed,
                                   .is_outdated = get_disk_state() == DiskState::kOutdated,
                                   .start_id = state_.start_id.load(),
                                   .admitted_start_id = peer.admitted_start_id}));
  }
}

}  // namespace pagepool
