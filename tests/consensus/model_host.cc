#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "consensus/model_group.h"
#include "storage/encoding.h"

namespace pagepool::consensus::model {
namespace {

void require(bool condition, const char* description) {
  if (!condition) throw Violation(description);
}

// Whether `log` starts with the first `count` batches of `other`.
bool has_prefix(const Log& log, const Log& other, std::size_t count) {
  return count == 0 || (log.size() >= count && log[count - 1].serial == other[count - 1].serial);
}

void copy_prefix(const Log& log, std::size_t count, Log& target) {
  if (count > target.size()) target.insert(target.end(), &log[target.size()], log.data() + count);
}

}  // namespace

BootTime Host::get_clock() const { return BootTime(group_.now * clock_percent / 100); }

bool Host::is_serving() const {
  return is_running() && state->serving_term.load() != 0 &&
         get_clock() < state->lease_deadline.load();
}

LogEnd Host::get_confirmed_end() const {
  return {disk.log.size() + 1, disk.log.empty() ? LoggedGroupRecord() : *disk.log.back().group};
}

void Host::start_instance() {
  if (!witness || witness->ballot.id != disk.ballot.id || disk.ballot.id == DirectoryId{}) {
    disk.ballot.id = std::bit_cast<DirectoryId>(std::array{group_.random(), group_.random()});
    witness = {disk.ballot, get_confirmed_end()};
  }
  if (witness->ballot.term >= disk.ballot.term) disk.ballot = witness->ballot;
  requested_ballot_ = disk.ballot;
  requested_group_id_ = disk.group_id;
  log_ = disk.log;
  append_times_.assign(log_.size(), Duration());
  committed_count_ = published_count_ = disk.committed_count;
  orders_ = {};
  opening_.reset();
  sync_end_time_.reset();
  is_restarting = false;
  start_time = group_.now;
  state = std::make_unique<GroupState>();
  state->own_address = MemberAddressText(address);
  state->min_copy_count = group_.min_copy_count;
  replace_replicator();
}

void Host::lose_power() {
  consensus_.reset();
  state.reset();
  sessions_.clear();
  orders_ = {};
  ++epoch_;
}

void Host::replace_replicator() {
  inbox_.clear();
  sessions_.clear();
  ++epoch_;
  ++etcd_request_number_;
  wake_time_ = {};
  consensus_.emplace(
      ConsensusOptions{.may_create_group = may_create_group, .random_seed = group_.random()},
      *state, *this, *this, *this, get_clock());
}

void Host::request_promotion(bool is_forced) {
  (is_forced ? state->forced_promotion_deadline : state->promotion_deadline)
      .store(get_clock() + 8s);
}

ReplicaState Host::load_state() {
  const LogEnd& confirmed = witness->confirmed;
  return {
      .group_id = disk.group_id,
      .ballot = disk.ballot,
      .requested_ballot = requested_ballot_,
      .rank = confirmed.get_rank(),
      .log_rank = disk.log.empty() ? MemberRank()
                                   : MemberRank{disk.log.back().group->term, disk.log.size() + 1},
      .record = confirmed.group.record,
      .record_term = confirmed.group.term,
      .record_lsn = confirmed.group.lsn,
      .confirmed_lsn = disk.log.size() + 1,
      .committed_lsn = committed_count_ + 1,
      .published_lsn = published_count_ + 1,
      .has_own_last_term = disk.own_term == confirmed.group.term,
      .is_copying = disk.is_copying,
      .is_complete = !disk.is_copying && confirmed.lsn == disk.log.size() + 1 &&
                     confirmed.group.term == (disk.log.empty() ? 0 : disk.log.back().group->term),
      .is_settled = orders_.role != StreamRole::kPrimary && log_.size() == disk.log.size(),
      .is_stuck = sync_end_time_ && group_.now > *sync_end_time_ + kDiskStallTimeout};
}

void Host::set_orders(const ReplicaOrders& orders) {
  if (orders.role != orders_.role || orders.term != orders_.term ||
      orders.primary != orders_.primary) {
    ++epoch_;
    sessions_.clear();
    opening_.reset();
    if (orders.role == StreamRole::kPrimary) {
      require(disk.ballot.term == orders.term, "a primary has not stored its term");
      require(group_.primaries_.emplace(orders.term, disk.ballot.id).second,
              "a term has begun twice");
    }
  }
  orders_ = orders;
  std::erase_if(sessions_, [&](const auto& entry) {
    return std::ranges::count(orders.members, entry.first) == 0;
  });
  for (const MemberAddress& member : orders.members) sessions_.try_emplace(member);
}

ReplicaProgress Host::get_progress(const MemberAddress& member) const {
  const auto session = sessions_.find(member);
  ReplicaProgress progress =
      session != sessions_.end() ? session->second.progress : ReplicaProgress();
  if (member == address) progress = {disk.ballot.id, true, disk.log.size() + 1};
  if (progress.is_streaming) {
    progress.lag = progress.confirmed_lsn > log_.size()
                       ? Duration()
                       : group_.now - append_times_[progress.confirmed_lsn - 1];
  }
  return progress;
}

void Host::commit_log(Lsn committed_lsn, Lsn acknowledged_lsn) {
  if (committed_lsn <= committed_count_ + 1 && acknowledged_lsn <= published_count_ + 1) return;
  const std::size_t count = committed_lsn - 1;
  require(log_[count - 1].group->term == orders_.term, "copies of an earlier term have committed");
  if (const Term term = orders_.record.forced_term; term > group_.forced_term_) {
    group_.forced_term_ = term;
    const bool is_lossless =
        has_prefix(log_, group_.acknowledged_log, group_.acknowledged_log.size());
    require(is_lossless || (group_.allows_forced_loss && orders_.needs_new_versions),
            "a forced promotion has lost a write");
    group_.committed_log_.clear();
    if (!is_lossless) group_.acknowledged_log.clear();
    group_.acknowledgement_times_.assign(group_.acknowledged_log.size(), group_.now);
  }
  require(has_prefix(log_, group_.committed_log_, std::min(count, group_.committed_log_.size())),
          "two logs have committed different batches");
  copy_prefix(log_, count, group_.committed_log_);
  committed_count_ = std::max(committed_count_, count);
  if (acknowledged_lsn <= published_count_ + 1) return;

  publish_entries(acknowledged_lsn - 1);
  const std::size_t copy_count = std::ranges::count_if(group_.hosts, [&](const Host& host) {
    return host.disk.is_copying || has_prefix(host.disk.log, log_, published_count_);
  });
  const GroupRecord& record = disk.log.back().group->record;
  if (record.member_count < group_.min_copy_count && !is_forced_list(record)) {
    require(!is_serving(), "a primary serves with too few voters");
    return;  // No client learns of these batches.
  }
  require(copy_count + (group_.has_lost_disk ? 1 : 0) >=
              std::min<std::size_t>(group_.min_copy_count, record.member_count),
          "a write has too few copies");
  copy_prefix(log_, published_count_, group_.acknowledged_log);
  group_.acknowledgement_times_.resize(group_.acknowledged_log.size(), group_.now);
}

void Host::publish_entries(std::size_t count) {
  published_count_ = std::max(published_count_, count);
  committed_count_ = std::max(committed_count_, count);
}

void Host::send_message(const MemberAddress& receiver, std::string_view payload) {
  ++sent_message_count;
  require(load_record<Heartbeat>(std::as_bytes(std::span(payload))).report.ballot == disk.ballot,
          "a message has a term or vote that a power loss would undo");
  Host* other = group_.find_host(receiver);
  if (other == nullptr || group_.is_cut[index][other->index]) return;
  other->inbox_.emplace(group_.draw_arrival_time(), ControlMessage{address, std::string(payload)});
}

std::optional<ControlMessage> Host::receive_message() {
  if (inbox_.empty() || inbox_.begin()->first > group_.now) return std::nullopt;
  return std::move(inbox_.extract(inbox_.begin()).mapped());
}

// A request can apply after its timeout, and after the death of its sender.
void Host::start_request(const std::optional<StoredValue>& replacement) {
  ++etcd_request_count;
  etcd_result_ = make_error(ErrorCode::kTimeout, "etcd has not answered");
  etcd_result_time_ = group_.now + 1s;
  const std::uint64_t number = ++etcd_request_number_;
  if (group_.is_cut[index][kEtcdIndex]) return;
  group_.events_.emplace(group_.draw_arrival_time(), [=, this] {
    StoredValue& value = group_.etcd_value;
    if (replacement && replacement->revision == value.revision) {
      value.revision = ++group_.etcd_revision_;
      value.text = replacement->text;
    }
    if (number != etcd_request_number_ || group_.is_cut[kEtcdIndex][index]) return;
    etcd_result_ = value;
    etcd_result_time_ = group_.draw_arrival_time();
  });
}

std::optional<Result<StoredValue>> Host::take_result() {
  if (group_.now < etcd_result_time_) return std::nullopt;
  ++etcd_request_number_;
  return std::exchange(etcd_result_, std::nullopt);
}

void Host::run_step() {
  if (!is_running() || group_.now < pause_end_time) return;
  sync_disk();
  const bool has_input = (!inbox_.empty() && inbox_.begin()->first <= group_.now) ||
                         (etcd_result_ && etcd_result_time_ <= group_.now);
  if (has_input || group_.now >= wake_time_) {
    const Duration delay = consensus_->run_step(
        {.now = get_clock(), .unix_time = group_.now + 500'000h, .is_restarting = is_restarting});
    wake_time_ = group_.now + delay * 100 / clock_percent;
  }
  if (orders_.role != StreamRole::kPrimary) return;
  append_entries();
  for (auto& [member, session] : sessions_) advance_session(member, session);
  if (consensus_->advance_commit()) wake_time_ = {};
}

void Host::sync_disk() {
  // The committed count trails, except where it passes a list.
  const bool has_work = log_.size() != disk.log.size() || requested_ballot_ != disk.ballot ||
                        requested_group_id_ != disk.group_id ||
                        (committed_count_ > disk.committed_count &&
                         log_[committed_count_ - 1].group->lsn > disk.committed_count);
  if (!sync_end_time_ && has_work) {
    sync_end_time_ = group_.now + group_.draw_duration(sync_time / 2, sync_time);
    synced_count_ = log_.size();
  }
  if (!sync_end_time_ || group_.now < std::max(*sync_end_time_, stall_end_time)) return;
  sync_end_time_.reset();
  copy_prefix(log_, std::min(synced_count_, log_.size()), disk.log);
  disk.committed_count = std::min(committed_count_, disk.log.size());
  disk.group_id = requested_group_id_;
  if (!disk.log.empty() && disk.log.back().group->record.primary_id == disk.ballot.id)
    disk.own_term = disk.log.back().group->term;
  witness->ballot = disk.ballot = requested_ballot_;
  if (const LogEnd end = get_confirmed_end(); end.get_rank() > witness->confirmed.get_rank())
    witness->confirmed = end;
  wake_time_ = {};
}

void Host::append_entries() {
  auto group = log_.empty() ? nullptr : log_.back().group;
  const Lsn lsn = log_.size() + 1;
  if (group == nullptr || group->term != orders_.term) {
    opening_ = {lsn + 1, lsn + 1};
  } else if (group->record.list_id == orders_.record.list_id) {
    if (orders_.accepts_writes && is_serving() && log_.size() - published_count_ < 16 &&
        group_.draw_boolean(group_.write_probability)) {
      log_.push_back({group_.next_serial_++, group});
      append_times_.push_back(group_.now);
    }
    return;
  }
  group = std::make_shared<LoggedGroupRecord>(LoggedGroupRecord{orders_.record, orders_.term, lsn});
  log_.push_back({group_.next_serial_++, group});
  append_times_.push_back(group_.now);
}

// Truncates the standby's log to the common prefix, or begins a copy.
void Host::match_log(Host& standby) {
  std::size_t count = std::min(standby.log_.size(), log_.size());
  while (!has_prefix(standby.log_, log_, count)) --count;
  const bool discards_published = count < standby.published_count_;
  require(!discards_published || standby.log_.back().group->term < group_.forced_term_ ||
              orders_.record.forced_term > group_.forced_term_,
          "a standby discards a published batch");
  if (count < standby.log_.size()) {
    const bool was_complete = standby.load_state().is_complete;
    standby.log_.resize(count);
    standby.disk.log.resize(count);
    if (was_complete && !discards_published)
      standby.witness->confirmed = standby.get_confirmed_end();
  }
  if (discards_published ||
      (count < published_count_ && group_.draw_boolean(group_.copy_probability))) {
    standby.disk.is_copying = true;
    standby.disk.log.clear();
    standby.log_.clear();
    standby.committed_count_ = standby.published_count_ = standby.disk.committed_count = 0;
  }
  standby.append_times_.resize(standby.log_.size());
  standby.wake_time_ = {};
}

void Host::advance_session(const MemberAddress& member, Session& session) {
  for (auto& queue = session.confirmations; !queue.empty() && queue.front().first <= group_.now;
       queue.pop_front()) {
    session.progress = queue.front().second;
  }
  Host* standby = group_.find_host(member);
  if (standby != session.standby || (standby && standby->epoch_ != session.standby_epoch)) {
    // A confirmation can arrive after its sender has crashed or voted.
    if (!session.confirmations.empty()) return;
    session = {standby, standby ? standby->epoch_ : 0};
  }
  if (standby == nullptr || !group_.may_communicate(*this, *standby) ||
      standby->orders_.role != StreamRole::kStandby || standby->orders_.term != orders_.term ||
      standby->orders_.primary != address || group_.draw_boolean(0.3)) {
    return;
  }
  if (!session.is_matched) {
    if (standby->log_.size() != standby->disk.log.size() || group_.now < standby->stall_end_time)
      return;
    match_log(*standby);
    session.is_matched = true;
  }
  const DirectoryId& id = standby->disk.ballot.id;
  if (standby->disk.is_copying) {
    if (group_.now < standby->stall_end_time || !group_.draw_boolean(0.01)) return;
    copy_prefix(log_, published_count_, standby->log_);
    standby->disk.log = standby->log_;
    standby->publish_entries(published_count_);
    standby->disk.committed_count = published_count_;
    standby->disk.is_copying = false;
    standby->sync_end_time_ = group_.now;
  }
  const std::size_t sent_count = is_voter(orders_.record, id) ? log_.size() : committed_count_;
  copy_prefix(log_, std::min(sent_count, standby->log_.size() + 8), standby->log_);
  standby->append_times_.resize(standby->log_.size());
  if (const std::size_t count = std::min(committed_count_, standby->disk.log.size());
      count > standby->published_count_) {
    standby->publish_entries(count);
    standby->wake_time_ = {};
  }
  const ReplicaProgress progress{id, true, standby->disk.log.size() + 1};
  const ReplicaProgress& last =
      session.confirmations.empty() ? session.progress : session.confirmations.back().second;
  if (progress.confirmed_lsn != last.confirmed_lsn)
    session.confirmations.emplace_back(group_.draw_arrival_time(), progress);
}

void Group::check_reads() {
  for (const Host& host : hosts) {
    if (host.is_serving()) {
      require(host.published_count_ >= acknowledged_log.size() &&
                  has_prefix(host.log_, acknowledged_log, acknowledged_log.size()),
              "a primary serves without an acknowledged write");
    } else if (host.is_running() && draw_boolean(0.02)) {
      const GroupStatus status = host.get_status();
      const Duration time = status.confirmation_time.time_since_epoch() * 100 / host.clock_percent;
      const std::size_t count = std::ranges::lower_bound(acknowledgement_times_, time - 1us) -
                                acknowledgement_times_.begin();
      require(
          !status.is_standby || host.disk.is_copying ||
              (host.published_count_ >= count && has_prefix(host.log_, acknowledged_log, count)),
          "a standby lacks a write from before its confirmation");
    }
  }
}

}  // namespace pagepool::consensus::model
