#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <vector>

#include "replication/membership/membership.h"

// Three Membership objects in virtual time, with a model of the network, etcd and the data path.
namespace pagepool::membership_test {

using std::chrono::milliseconds;

// The terms in which the entries were written.
using Log = std::vector<Term>;

inline constexpr int kStoreIndex = 3;

enum class PlantedBug : std::uint8_t { kNone, kIgnoredLease, kEqualRanks, kFastClock };

[[nodiscard]] inline bool starts_with(const Log& log, const Log& prefix) {
  return log.size() >= prefix.size() && std::equal(prefix.begin(), prefix.end(), log.begin());
}

class SimulatedGroup {
 public:
  struct Member final : DataPath, ControlLink, ConfigurationStore {
    void set_orders(const StreamOrders& new_orders) override {
      if (new_orders.role != orders.role || new_orders.term != orders.term) {
        has_synchronized = false;
        committed_size = 0;
        acknowledged_sizes = {};
        has_begun_term = is_refusing_copy = false;
      }
      orders = new_orders;
    }
    [[nodiscard]] std::optional<LogRank> get_log_rank() const override {
      if (group->bug_ == PlantedBug::kEqualRanks) return LogRank{1, 1};
      return LogRank{log.empty() ? 0 : log.back(), log.size() + 1};
    }
    // The first entry of a term stands for its gap.
    [[nodiscard]] Term get_served_term() const override {
      const auto entry = std::adjacent_find(log.rbegin(), log.rend());
      return entry == log.rend() || group->bug_ == PlantedBug::kEqualRanks ? 0 : *entry;
    }
    [[nodiscard]] bool is_log_stuck() const override { return has_stuck_log; }
    [[nodiscard]] bool has_log_space() const override { return !has_stuck_log; }
    [[nodiscard]] std::string get_copy_obstacle() const override {
      return is_refusing_copy ? "newer writes" : "";
    }
    [[nodiscard]] bool is_synchronized() const override { return has_synchronized; }
    [[nodiscard]] bool has_failed() const override { return false; }
    [[nodiscard]] bool is_log_committed() const override { return committed_size == log.size(); }
    [[nodiscard]] bool is_skip_pending() const override { return false; }
    [[nodiscard]] MemberProgress get_progress(const MemberAddress& address) const override {
      const int other = std::stoi(address);
      if (!has_begun_term || !group->is_streaming(index, other) ||
          group->members[other].is_refusing_copy)
        return {};
      return {.state = MemberProgress::State::kStreaming,
              .is_current = true,
              .has_committed_log = acknowledged_sizes[other] >= std::max(committed_size, 1UL)};
    }

    void send_message(const MemberAddress& receiver, std::string_view payload) override {
      Member& other = group->members[std::stoi(receiver)];
      if (group->is_cut[index][other.index]) return;
      other.inbox.emplace(group->draw_arrival_time(),
                          ControlMessage{std::to_string(index), std::string(payload)});
    }
    [[nodiscard]] std::optional<ControlMessage> receive_message() override {
      if (inbox.empty() || inbox.begin()->first > group->now) return std::nullopt;
      return inbox.extract(inbox.begin()).mapped();
    }

    void start_request(const std::optional<StoredValue>& replacement) override {
      store_result = make_error(ErrorCode::kTimeout, "timeout");
      store_result_time = group->now + milliseconds(1000);
      if (group->is_cut[index][kStoreIndex] || (replacement && group->is_store_full)) return;
      group->events_.emplace(group->draw_arrival_time(), [=, this, id = ++request_id] {
        StoredValue& value = group->stored_value;
        const bool is_server_known = store_reply_time > group->store_start_time;
        if (replacement && replacement->revision == value.revision && is_server_known) {
          value = {++group->revision_, replacement->text};
        }
        if (id != request_id || group->is_cut[kStoreIndex][index]) return;
        store_reply_time = group->now;
        store_result = StoredValue{value.revision, value.text, group->now - group->store_start_time,
                                   store_server};
        store_result_time = group->draw_arrival_time();
      });
    }
    [[nodiscard]] std::optional<Result<StoredValue>> take_result() override {
      if (group->now < store_result_time) return std::nullopt;
      ++request_id;
      return store_result;
    }

    [[nodiscard]] BootTime get_clock() const { return BootTime(group->now * clock_percent / 100); }
    [[nodiscard]] bool is_serving() const {
      return state && state->serving_term.load() != 0 &&
             (get_clock() < state->lease_deadline.load() ||
              group->bug_ == PlantedBug::kIgnoredLease);
    }

    SimulatedGroup* group = nullptr;
    int index = 0;
    int clock_percent = 100;
    Duration unix_time_offset{};
    Log log;  // These two are its disk.
    StoredIdentity identity;
    std::unique_ptr<GroupState> state;  // Null while the instance is stopped.
    std::optional<Membership> membership;
    Duration resume_time{};
    StreamOrders orders;
    bool has_begun_term = false;
    bool has_synchronized = false;
    bool is_refusing_copy = false;
    bool is_restarting = false;
    bool has_stuck_log = false;
    StoreServer store_server;
    bool has_failed_disk = false;  // It stores no identity and no term.
    bool has_failed_term_file = false;
    std::size_t committed_size = 0;
    std::array<std::size_t, 3> acknowledged_sizes{};
    std::multimap<Duration, ControlMessage> inbox;
    std::uint64_t request_id = 0;
    Result<StoredValue> store_result;
    Duration store_result_time{};
    Duration store_reply_time{};
  };

  explicit SimulatedGroup(std::uint64_t seed, PlantedBug bug = PlantedBug::kNone,
                          std::uint32_t min_copy_count = 2)
      : random(seed), bug_(bug), min_copy_count_(min_copy_count) {
    for (int index = 0; index < 3; ++index) {
      members[index].group = this;
      members[index].index = index;
      members[index].clock_percent =
          100 + static_cast<int>(random() % (bug == PlantedBug::kFastClock ? 200 : 20));
      start_instance(index);
    }
  }

  void start_instance(int index) {
    stop_instance(index);
    Member& member = members[index];
    member.state = std::make_unique<GroupState>();
    member.state->own_address = MemberAddressText(std::to_string(index));
    member.state->min_copy_count = min_copy_count_;
    replace_replicator(index);
  }

  void stop_instance(int index) {
    members[index].membership.reset();
    members[index].state.reset();
    members[index].set_orders({});
    for (Member& other : members) other.acknowledged_sizes[index] = 0;  // Its connections end.
  }

  void replace_replicator(int index) {
    Member& member = members[index];
    if (!member.state) return;
    member.inbox.clear();
    ++member.request_id;
    member.membership.emplace(
        MembershipOptions{.may_create_group = may_create_group, .random_seed = random()},
        member.identity, *member.state, member, member, member, member.get_clock());
  }

  void restore_store(const StoredValue& snapshot) {
    stored_value = snapshot;
    store_start_time = now;
  }

  // A host that has lost its address while its processes are paused.
  struct PausedHost {
    Log log;
    StoredIdentity identity;
    std::unique_ptr<GroupState> state;
    StreamOrders orders;
  };

  // Starts an empty host under the address of that standby.
  PausedHost replace_host(int index) {
    Member& member = members[index];
    PausedHost host{std::exchange(member.log, {}), std::exchange(member.identity, {}),
                    std::move(member.state), member.orders};
    start_instance(index);
    return host;
  }

  void resume_host(int index, PausedHost host) {
    stop_instance(index);
    Member& member = members[index];
    member.log = host.log;
    member.identity = host.identity;
    member.state = std::move(host.state);
    member.orders = host.orders;
    member.has_synchronized = true;
    replace_replicator(index);
  }

  void run_for(Duration duration) {
    for (const Duration end_time = now + duration; now < end_time;) run_tick();
  }

  // Returns the time that it took, or Duration::max() after 20 s.
  Duration run_until(const std::function<bool()>& is_done) {
    for (const Duration start_time = now; now < start_time + std::chrono::seconds(20); run_tick()) {
      if (is_done()) return now - start_time;
    }
    return Duration::max();
  }

  // Returns -1 if no member serves.
  [[nodiscard]] int find_primary() const {
    const auto* member = std::ranges::find_if(members, &Member::is_serving);
    return member == members.end() ? -1 : member->index;
  }

  [[nodiscard]] bool is_healthy() const {
    const auto configuration = decode_configuration(stored_value.text);
    return find_primary() >= 0 && configuration && count_in_sync_members(*configuration) == 3 &&
           std::ranges::all_of(members, [](const Member& member) {
             return member.state && member.state->status.load().waiting_for.get_text().empty() &&
                    member.has_synchronized;
           });
  }

  [[nodiscard]] std::string describe_members() const {
    std::string text = stored_value.text;
    for (const Member& member : members) {
      if (!member.state) continue;
      text +=
          fmt::format("\n{}: {}", member.index, member.state->status.load().waiting_for.get_text());
    }
    return text;
  }

  std::mt19937_64 random;
  Duration now = std::chrono::seconds(100);
  std::array<Member, 3> members;
  std::array<std::array<bool, 4>, 4> is_cut{};  // By sender and receiver.
  bool has_long_delays = false;
  bool may_create_group = true;
  StoredValue stored_value;
  Duration store_start_time{};
  bool is_store_full = false;  // It answers only reads.
  Log observed_log;            // What clients have seen.
  bool has_stale_answer = false;

 private:
  Duration draw_arrival_time() {
    const std::uint64_t delay_draw = random();
    return now + milliseconds(delay_draw % (has_long_delays && random() % 8 == 0 ? 3000 : 10));
  }

  [[nodiscard]] bool is_streaming(int primary, int standby) const {
    const StreamOrders& orders = members[primary].orders;
    const Member& other = members[standby];
    return other.orders.role == StreamRole::kStandby && other.orders.term == orders.term &&
           other.orders.primary == std::to_string(primary) &&
           std::ranges::count(orders.members, std::to_string(standby)) != 0 &&
           now >= other.resume_time && !is_cut[primary][standby] && !is_cut[standby][primary];
  }

  void begin_term(Member& primary) {
    for (const MemberAddress& address : primary.orders.awaited) {
      const Member& other = members[std::stoi(address)];
      if (is_streaming(primary.index, other.index) && starts_with(other.log, primary.log))
        primary.log = other.log;
    }
    primary.has_begun_term =
        primary.orders.may_begin_term && !primary.has_failed_disk && !primary.has_failed_term_file;
    if (primary.has_begun_term) primary.log.push_back(primary.orders.term);
  }

  // As supersedes_term().
  static bool may_replace_log(const Log& log, Term served_term) {
    return served_term == 0 || std::ranges::binary_search(log, served_term) ||
           log.back() >= served_term + kMinForcedIncrement;
  }

  void stream_log(Member& primary) {
    if (!primary.has_begun_term) return begin_term(primary);
    if (primary.is_serving() && primary.orders.accepts_writes && random() % 4 == 0) {
      primary.log.push_back(primary.orders.term);
    }
    for (Member& other : members) {
      if (!is_streaming(primary.index, other.index) || random() % 2 == 0) continue;
      other.is_refusing_copy = !may_replace_log(primary.log, other.get_served_term());
      if (other.is_refusing_copy) continue;
      other.log = primary.log;
      primary.acknowledged_sizes[other.index] = primary.log.size();
    }
    bool is_committed = true;
    for (const MemberAddress& address : primary.orders.awaited) {
      const int other = std::stoi(address);
      is_committed &= primary.acknowledged_sizes[other] == primary.log.size();
      members[other].has_synchronized |= primary.get_progress(address).has_committed_log;
    }
    if (!is_committed) return;
    // A write is acknowledged without a lease.
    if (std::exchange(primary.committed_size, primary.log.size()) != primary.log.size() &&
        std::exchange(primary.has_synchronized, true)) {
      answer_client(primary);
    }
  }

  void answer_client(const Member& member) {
    const Log committed(member.log.begin(),
                        member.log.begin() + std::ptrdiff_t(member.committed_size));
    has_stale_answer |= !starts_with(committed, observed_log);
    observed_log = committed;
  }

  void run_tick() {
    now += milliseconds(10);
    while (!events_.empty() && events_.begin()->first <= now) {
      events_.extract(events_.begin()).mapped()();
    }
    for (Member& member : members) {
      // Workers and attached processes answer while the replicator is paused.
      if (member.is_serving()) answer_client(member);
      if (!member.state || now < member.resume_time) continue;
      if (const auto identity = member.membership->get_unsaved_identity();
          identity && !member.has_failed_disk) {
        member.membership->confirm_identity(member.identity = *identity);
      }
      member.membership->run_step({.now = member.get_clock(),
                                   .monotonic_time = TimePoint(now),
                                   .unix_time = now + member.unix_time_offset,
                                   .is_restarting = member.is_restarting});
      if (member.orders.role == StreamRole::kPrimary) stream_log(member);
    }
  }

  PlantedBug bug_;
  std::uint32_t min_copy_count_;
  std::uint64_t revision_ = 0;
  std::multimap<Duration, std::function<void()>> events_;
};

inline void isolate_member(SimulatedGroup& group, int index) {
  for (int other = 0; other <= kStoreIndex; ++other) {
    group.is_cut[index][other] = group.is_cut[other][index] = true;
  }
}

inline bool wait_until_healthy(SimulatedGroup& group) {
  return group.run_until([&] { return group.is_healthy(); }) != Duration::max();
}

inline Duration measure_write_gap(SimulatedGroup& group) {
  const std::size_t size = group.observed_log.size();
  return group.run_until([&] { return group.observed_log.size() > size + 1; });
}

}  // namespace pagepool::membership_test
