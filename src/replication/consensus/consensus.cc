#include "replication/consensus/consensus.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/log.h"
#include "storage/encoding.h"

namespace pagepool::consensus {
namespace {

constexpr Duration kTransitionStepInterval = std::chrono::milliseconds(5);
constexpr Duration kUrgentHeartbeatInterval = std::chrono::milliseconds(15);
// Keeps the connection between two standbys open for their election.
constexpr Duration kKeepaliveInterval = std::chrono::seconds(5);
constexpr Duration kPeerExpiryTime = 2 * kKeepaliveInterval;
constexpr Duration kPrimaryKeyPollInterval = std::chrono::seconds(10);
constexpr Duration kStandbyKeyPollInterval = std::chrono::seconds(30);
constexpr Duration kUrgentKeyPollInterval = std::chrono::milliseconds(200);

}  // namespace

Consensus::Consensus(const ConsensusOptions& options, GroupState& state, ConfigurationStore& store,
                     Replica& replica, ControlLink& link, BootTime now)
    : options_(options),
      state_(state),
      own_address_(state.own_address.get_text()),
      replica_(replica),
      link_(link),
      random_(options.random_seed),
      key_(store, random_()),
      inputs_{.now = now},
      start_time_(now),
      resume_time_(now),
      local_(replica.load_state()),
      voters_(list_voters(local_.record)),
      ballot_(local_.requested_ballot),
      group_id_(local_.group_id),
      role_time_(now),
      record_(state.consensus.load()),
      has_learned_forced_term_(record_.is_admitted),
      grace_start_time_(now),
      search_start_time_(now),
      is_in_sync_(state.status.load().is_standby),
      confirmation_time_(state.status.load().confirmation_time) {
  update_peers();
  if (record_.primary_term != 0 && record_.primary_term == ballot_.term) {
    role_ = MemberRole::kPrimary;
    reset_primary_state();
    if (state_.serving_term.load() == 0) return;
    inherited_lease_deadline_ = state_.lease_deadline.load();
    committed_lsn_ = local_.committed_lsn;
    return;
  }
  record_.primary_term = 0;
  // The only holder of this term's leases was an earlier process of this member.
  if (local_.record_term == ballot_.term && local_.record.primary_id == ballot_.id) {
    released_term_ = ballot_.term;
    successor_id_ = ballot_.id;
    release_time_ = now;
  }
}

Duration Consensus::run_step(const ConsensusInputs& inputs) {
  // Silence while this process did not run says nothing about the others.
  if (inputs.now >= inputs_.now + kMemberTimeout) resume_time_ = inputs.now;
  const bool is_due =
      inputs.now >= next_step_time_ || inputs.is_restarting != inputs_.is_restarting;
  inputs_ = inputs;
  const bool has_new_state = load_replica_state();
  const bool has_heartbeat = receive_heartbeats();
  const KeyClient::Event event = key_.receive_reply(inputs_.now);
  if (!is_due && !has_new_state && !has_heartbeat && event == KeyClient::Event::kNone)
    return next_step_time_ - inputs_.now;

  if (event != KeyClient::Event::kNone && key_.is_available()) read_key();
  if (event > KeyClient::Event::kRead && std::exchange(is_writing_key_, false)) {
    if (is_primary()) {
      finish_list_change(event == KeyClient::Event::kWritten);
    } else if (event == KeyClient::Event::kWritten) {
      become_primary(*proposal_);
    } else {
      become_follower();
      min_candidacy_time_ = inputs_.now + draw_delay(kElectionTimeout / 3);
    }
  }
  make_decisions();
  const bool is_steady = is_primary() ? is_serving_ : is_following();
  next_step_time_ = inputs_.now + (is_steady ? kHeartbeatInterval : kTransitionStepInterval);
  apply_decisions();
  return next_step_time_ - inputs_.now;
}

// Returns whether a decision may depend on the change.
bool Consensus::load_replica_state() {
  const auto get_summary = [this] {
    return std::tuple(local_.ballot, local_.group_id, local_.record_term, local_.record_lsn,
                      local_.is_complete, local_.has_failed, local_.is_stuck,
                      read_index_ && local_.published_lsn >= read_index_->lsn);
  };
  const auto old_summary = get_summary();
  const MemberListId old_list_id = local_.record.list_id;
  local_ = replica_.load_state();
  if (local_.record.list_id != old_list_id) {
    voters_ = list_voters(local_.record);
    inherited_lease_deadline_ = BootTime::min();
    log_info("the group's voters are {}", describe_voters(voters_));
  }
  if (!is_ballot_durable()) ballot_time_ = inputs_.now;
  return get_summary() != old_summary;
}

bool Consensus::receive_heartbeats() {
  bool has_heartbeat = false;
  while (const std::optional<ControlMessage> message = link_.receive_message()) {
    const auto bytes = std::as_bytes(std::span(message->payload));
    if (bytes.size() < sizeof(Heartbeat) || message->sender == own_address_) continue;
    receive_heartbeat(message->sender, load_record<Heartbeat>(bytes));
    has_heartbeat = true;
  }
  return has_heartbeat;
}

void Consensus::receive_heartbeat(const MemberAddress& sender, const Heartbeat& heartbeat) {
  const MemberReport& report = heartbeat.report;
  if (report.list_id != MemberListId{} || report.role == MemberRole::kPrimary) {
    if (may_change_group() && !local_.has_own_volumes) join_group(report.group_id);
    if (report.group_id == group_id_) announcement_time_ = inputs_.now;
  }
  if (group_id_ == 0 || report.group_id != group_id_ || report.ballot.id == ballot_.id) return;

  Peer& peer = peers_[sender];
  const Timestamp& previous = peer.heartbeat.timestamp;
  if (heartbeat.timestamp.process_id == previous.process_id &&
      heartbeat.timestamp.time < previous.time) {
    return;
  }
  if (report.ballot.id != peer.get_id())
    peer.grant_time = peer.in_sync_time = peer.current_time = BootTime::min();
  peer.heartbeat = heartbeat;
  peer.receive_time = inputs_.now;
  peer.echoed_time =
      heartbeat.echo.process_id == process_id_ ? heartbeat.echo.time : BootTime::min();
  peer.needs_reply |= heartbeat.requests_reply != 0;
  peer.is_accepted = false;
  if (report.is_restarting) peer.restart_deadline = inputs_.now + kPrimaryRestartTimeout;

  if (report.ballot.term > ballot_.term) adopt_term(report.ballot.term);
  if (report.ballot.term != ballot_.term) return;
  if (is_primary()) {
    if (report.grants_lease) peer.grant_time = std::max(peer.grant_time, peer.echoed_time);
  } else if (report.role == MemberRole::kPrimary) {
    accept_heartbeat(sender, peer);
  } else {
    accept_waiver(report);
  }
}

void Consensus::adopt_term(Term term) {
  become_follower();
  ballot_.term = term;
  ballot_.vote = {};
  ballot_time_ = inputs_.now;
  min_candidacy_time_ = std::max(min_candidacy_time_, inputs_.now + draw_delay(kElectionTimeout));
}

// From here on this member confirms no batch of its term, so its rank may decide a vote.
void Consensus::become_follower() {
  if (is_primary()) {
    log_info("term {} has ended", ballot_.term);
    state_.serving_term.store(0);
    state_.lease_deadline.store_minimum(inputs_.now);
    record_.primary_term = 0;
    state_.consensus.store(record_);
    is_serving_ = false;
    handover_address_.clear();
    search_start_time_ = inputs_.now;
  }
  replica_.set_orders({});
  role_ = MemberRole::kFollower;
  role_time_ = inputs_.now;
  candidacy_term_ = 0;
  primary_address_.clear();
  proposal_.reset();
  is_writing_key_ = false;
  promotion_warning_.clear();
  for (auto& [address, peer] : peers_) peer.is_accepted = false;
}

void Consensus::make_decisions() {
  if (!has_list()) found_group();
  if (group_id_ == 0) return;
  update_peers();
  // A forced member's own log names the forced term, so each address must answer.
  if (key_.is_available() && may_overwrite_key() && !is_key_current() && has_list() &&
      find_silent_address().empty()) {
    has_learned_forced_term_ = true;
  }
  if (is_primary()) run_primary();
  if (is_primary()) return;
  update_confirmation();
  cast_vote();
  answer_comparison();
  switch (role_) {
    case MemberRole::kComparing:
      return continue_comparison();
    case MemberRole::kForcing:
      return continue_forced_promotion();
    case MemberRole::kClaimant:
      return continue_claim();
    default:
      if (!start_forced_promotion() && !start_claim()) run_election();
  }
}

std::string Consensus::find_key_conflict(const GroupKey& key) const {
  if (key.group_id == group_id_ || key.author_id == ballot_.id) return "";
  if (!may_change_group() && (has_list() || local_.is_copying)) {
    return fmt::format(
        "the key has group_id={}, but this data directory belongs to group_id={}; check --group "
        "and --etcd",
        key.group_id, group_id_);
  }
  if (local_.has_own_volumes) {
    return "the group exists, and its pages would replace the volumes in this data directory; "
           "join with an empty directory";
  }
  if (key.page_size_bytes != options_.page_size_bytes ||
      key.log_size_bytes != options_.log_size_bytes) {
    return fmt::format(
        "the group has other sizes; join with an empty directory, --page-size {} and --wal-size {}",
        key.page_size_bytes, key.log_size_bytes);
  }
  return "";
}

// Several members can create the group at once, and an empty one can do so after the key's loss.
bool Consensus::may_change_group() const {
  return group_id_ == 0 || (!has_list() && !local_.is_copying && !is_primary() &&
                            has_elapsed(announcement_time_, kGracePeriod));
}

void Consensus::join_group(std::uint64_t group_id) {
  if (std::exchange(group_id_, group_id) == group_id) return;
  become_follower();
  peers_.clear();
  has_learned_forced_term_ = false;
  key_forced_term_ = 0;
}

void Consensus::read_key() {
  const GroupKey* key = key_.get_key();
  if (key == nullptr) return;
  if (may_change_group() && find_key_conflict(*key).empty()) join_group(key->group_id);
  if (key->group_id != group_id_) return;
  key_forced_term_ = key->forced_term;
  has_learned_forced_term_ |= is_key_current();
}

bool Consensus::is_key_current() const {
  return !key_.is_stale() && key_.get_key()->group_id == group_id_ &&
         !(key_.get_key()->is_founding && has_list());
}

bool Consensus::may_overwrite_key() const {
  const GroupKey* key = key_.get_key();
  return key == nullptr || key->group_id == group_id_ || key->is_founding;
}

GroupKey Consensus::make_key(const GroupRecord& record) const {
  return {.group_id = group_id_,
          .term = ballot_.term,
          .forced_term = record.forced_term,
          .list_id = record.list_id,
          .voters = list_voters(record),
          .log_size_bytes = options_.log_size_bytes,
          .page_size_bytes = options_.page_size_bytes};
}

void Consensus::update_peers() {
  VoterList voters = voters_;
  if (is_primary()) {
    std::ranges::copy(next_voters_, std::back_inserter(voters));
  } else if (const GroupKey* key = key_.get_key();
             key != nullptr && key->group_id == group_id_ && !is_following()) {
    std::ranges::copy(key->voters, std::back_inserter(voters));
  }
  std::erase_if(peers_, [&](const PeerEntry& entry) {
    return has_elapsed(entry.second.receive_time, kPeerExpiryTime) &&
           entry.second.get_report().forced_term <= local_.rank.term &&
           std::ranges::count(voters, entry.first, &Voter::address) == 0;
  });
  for (const Voter& voter : voters) {
    if (voter.address != own_address_) peers_.try_emplace(voter.address);
  }
}

const Consensus::PeerEntry* Consensus::find_peer(const DirectoryId& id) const {
  const PeerEntry* newest = nullptr;
  for (const PeerEntry& entry : peers_) {
    if (entry.second.get_id() == id &&
        (newest == nullptr || entry.second.receive_time > newest->second.receive_time)) {
      newest = &entry;
    }
  }
  return newest;
}

MemberAddress Consensus::find_silent_address() const {
  for (const auto& [id, address] : voters_) {
    const auto peer = peers_.find(address);
    if (address != own_address_ && (peer == peers_.end() || !is_reachable(peer->second)))
      return address;
  }
  return "";
}

Term Consensus::get_known_forced_term() const {
  Term term = key_forced_term_;
  for (const auto& [address, peer] : peers_) term = std::max(term, peer.get_report().forced_term);
  return term;
}

bool Consensus::is_admitted() const {
  return has_learned_forced_term_ && local_.rank.term >= get_known_forced_term();
}

bool Consensus::is_list_committed() const {
  const Lsn list_lsn = local_.record.list_lsn != 0 ? local_.record.list_lsn : local_.record_lsn;
  return has_list() && local_.is_complete && local_.committed_lsn > list_lsn;
}

DirectoryId Consensus::draw_id() {
  return std::bit_cast<DirectoryId>(std::array{random_() | 1, random_()});
}

MemberListId Consensus::draw_list_id(const GroupRecord& record, bool is_forced) {
  return is_forced ? std::bit_cast<MemberListId>(std::array{record.forced_term, random_()})
                   : draw_id();
}

Duration Consensus::draw_delay(Duration min_delay) {
  return min_delay + Duration(random_() % min_delay.count());
}

void Consensus::apply_decisions() {
  if (ballot_ != local_.requested_ballot) replica_.store_ballot(ballot_);
  const bool has_role = role_ != MemberRole::kFollower || !primary_address_.empty();
  if (has_role && group_id_ != local_.group_id) replica_.store_group_id(group_id_);
  record_.is_admitted = is_admitted();
  if (record_ != state_.consensus.load()) state_.consensus.store(record_);

  if (state_.serving_term.load() != 0 && !(is_primary() && may_serve())) {
    state_.serving_term.store(0);
    state_.lease_deadline.store_minimum(inputs_.now);
  }
  is_serving_ = false;
  if (is_primary()) {
    replica_.set_orders(make_primary_orders());
    if (may_serve()) {
      state_.lease_deadline.store(std::max(get_serving_deadline(), BootTime()));
      state_.serving_term.store(ballot_.term);
      is_serving_ = inputs_.now < get_serving_deadline();
    }
  } else if (!primary_address_.empty() && is_ballot_durable() && group_id_ == local_.group_id) {
    replica_.set_orders(
        {.role = StreamRole::kStandby, .term = ballot_.term, .primary = primary_address_});
  } else {
    replica_.set_orders({});
  }
  if (is_serving_) {
    confirmation_time_ = inputs_.now;
    is_in_sync_ = true;
  }
  update_resumption_deadline();
  send_key_request();
  send_heartbeats();
  publish_status();
  if (is_serving_ && is_promotion_requested())
    end_promotion(/*is_refusal=*/false, std::exchange(promotion_warning_, {}));
}

void Consensus::send_key_request() {
  const bool is_urgent = is_primary() ? !key_.is_available() || (is_blocked() && may_need_claim())
                                      : !is_following() && (!is_admitted() || may_need_claim());
  key_.refresh_key(inputs_.now, is_urgent      ? kUrgentKeyPollInterval
                                : is_primary() ? kPrimaryKeyPollInterval
                                               : kStandbyKeyPollInterval);
}

MemberReport Consensus::make_report() const {
  const bool is_forcing = proposal_ && proposal_->forced_term == ballot_.term;
  const bool has_waiver = released_term_ != 0 && released_term_ + 1 >= ballot_.term;
  MemberReport report{
      .group_id = group_id_,
      .ballot = local_.ballot,
      .forced_term = is_primary() ? record_.record.forced_term : local_.record.forced_term,
      .list_id = local_.record.list_id,
      .released_term = has_waiver ? released_term_ : 0,
      .successor_id = has_waiver ? successor_id_ : DirectoryId{},
      .role = is_ballot_durable() ? role_ : MemberRole::kFollower,
      .is_list_committed = is_list_committed(),
      .is_complete = local_.is_complete && !local_.has_unapplied_commits,
      .is_eligible = is_eligible(),
      .is_healthy = is_healthy(),
      // The standbys wait for a primary that restarts, but not for one that stops.
      .is_restarting = inputs_.is_restarting && !(inputs_.is_stopping && is_primary()),
      .requests_promotion = !is_primary() && is_promotion_requested(),
      .is_serving = is_serving_,
      .is_blocked = is_primary() && is_blocked()};
  if (is_forcing && is_ballot_durable()) report.forced_term = ballot_.term;
  for (std::size_t index = 0; is_primary() && index < voters_.size(); ++index) {
    const PeerEntry* entry = find_peer(voters_[index].id);
    const bool is_self = voters_[index].id == ballot_.id;
    report.in_sync_voter_mask |= (is_self || (entry != nullptr && is_in_sync(*entry))) << index;
    report.reachable_voter_mask |= is_responsive_voter(voters_[index]) << index;
  }
  return report;
}

// A standby only answers, unless its report changes.
void Consensus::send_heartbeats() {
  if (group_id_ == 0) return;
  const MemberReport common_report = make_report();
  const bool is_passive = is_following();
  // The first message on a connection to a restarted member is lost.
  const bool is_urgent =
      role_ != MemberRole::kFollower && !is_serving_ && !has_elapsed(role_time_, kElectionTimeout);
  const Duration interval = is_passive  ? kKeepaliveInterval
                            : is_urgent ? kUrgentHeartbeatInterval
                                        : kHeartbeatInterval;
  for (auto& [address, peer] : peers_) {
    MemberReport report = common_report;
    report.grants_lease = peer.is_accepted && is_ballot_durable();
    report.grants_pre_vote = should_grant_pre_vote(peer);
    if (report.role == MemberRole::kComparing && is_voter(local_.record, peer.get_id()))
      report.replaced_id = peer.get_id();
    const bool has_changed = std::exchange(peer.sent_report, report) != report;
    const bool is_due = has_changed || has_elapsed(peer.send_time, interval);
    if (has_changed) peer.change_time = inputs_.now;
    if (is_due) peer.send_time = inputs_.now;
    next_step_time_ = std::min(next_step_time_, peer.send_time + interval);
    if (!std::exchange(peer.needs_reply, false) && !is_due) continue;
    const Heartbeat heartbeat{.report = report,
                              .rank = local_.rank,
                              .log_rank = local_.log_rank,
                              .committed_lsn = is_primary() ? committed_lsn_ : 0,
                              .timestamp = {process_id_, inputs_.now},
                              .echo = peer.heartbeat.timestamp,
                              .requests_reply = is_due && (!is_passive || report.is_restarting)};
    link_.send_message(address, {reinterpret_cast<const char*>(&heartbeat), sizeof(heartbeat)});
  }
}

}  // namespace pagepool::consensus
