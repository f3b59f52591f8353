#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <stdexcept>
#include <vector>

#include "replication/consensus/consensus.h"

// Consensus objects in virtual time, with a model of their logs, the network and etcd. Each step
// checks the promises of the group, and throws Violation if one is broken.
namespace pagepool::consensus::model {

using namespace std::chrono_literals;

inline constexpr int kHostCount = 4;
inline constexpr int kEtcdIndex = kHostCount;

struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A batch. Its LSN is its index plus 1.
struct Entry {
  std::uint64_t serial = 0;  // Unique in a run, so two logs with it are equal up to there.
  std::shared_ptr<const LoggedGroupRecord> group;  // The newest one, which may be this batch.
};
using Log = std::vector<Entry>;

struct Disk {
  std::uint64_t group_id = 0;
  Ballot ballot;
  Log log;
  std::size_t committed_count = 0;
  bool is_copying = false;
  Term own_term = 0;  // The last one whose record this directory has appended as the primary.
};

struct Witness {
  Ballot ballot;
  LogEnd confirmed;
};

class Group;

class Host final : public Replica, public ControlLink, public ConfigurationStore {
 public:
  Host(Group& group, int host_index)
      : index(host_index), address(std::to_string(host_index)), group_(group) {}

  ReplicaState load_state() override;
  void store_ballot(const Ballot& ballot) override { requested_ballot_ = ballot; }
  void store_group_id(std::uint64_t group_id) override { requested_group_id_ = group_id; }
  void set_orders(const ReplicaOrders& orders) override;
  [[nodiscard]] std::string get_copy_obstacle() const override { return ""; }
  [[nodiscard]] bool has_attached_processes() const override { return false; }
  void learn_commit(Lsn /*lsn*/) override {}
  void record_common_lsn(Lsn /*lsn*/) override {}
  [[nodiscard]] std::optional<TermOpening> get_term_opening() const override { return opening_; }
  [[nodiscard]] ReplicaProgress get_progress(const MemberAddress& member) const override;
  void commit_log(Lsn committed_lsn, Lsn acknowledged_lsn) override;
  [[nodiscard]] bool is_log_acknowledged() const override {
    return published_count_ == log_.size();
  }

  void send_message(const MemberAddress& receiver, std::string_view payload) override;
  std::optional<ControlMessage> receive_message() override;
  void start_request(const std::optional<StoredValue>& replacement) override;
  std::optional<Result<StoredValue>> take_result() override;

  void start_instance();
  // Only `disk` and `witness` remain.
  void lose_power();
  void replace_replicator();
  void request_promotion(bool is_forced);
  void run_step();

  [[nodiscard]] bool is_running() const { return state != nullptr; }
  [[nodiscard]] bool is_serving() const;
  [[nodiscard]] BootTime get_clock() const;
  [[nodiscard]] GroupStatus get_status() const { return state->status.load(); }
  [[nodiscard]] VoterList get_voters() const {
    return list_voters(witness->confirmed.group.record);
  }

  const int index;
  MemberAddress address;  // Of two running hosts with one address, the later start has it.
  Disk disk;
  std::optional<Witness> witness;
  std::unique_ptr<GroupState> state;
  bool may_create_group = false;
  bool is_restarting = false;
  int clock_percent = 100;
  Duration sync_time = 1ms;
  Duration pause_end_time{};
  Duration stall_end_time{};  // Of its disk.
  Duration start_time{};
  std::uint64_t sent_message_count = 0;
  std::uint64_t etcd_request_count = 0;

 private:
  friend class Group;

  // The primary's side of one log stream.
  struct Session {
    Host* standby = nullptr;
    std::uint64_t standby_epoch = 0;
    bool is_matched = false;
    ReplicaProgress progress;
    std::deque<std::pair<Duration, ReplicaProgress>> confirmations;  // By their arrival time.
  };

  [[nodiscard]] LogEnd get_confirmed_end() const;
  void sync_disk();
  void append_entries();
  void advance_session(const MemberAddress& member, Session& session);
  void match_log(Host& standby);
  void publish_entries(std::size_t count);

  Group& group_;
  std::optional<Consensus> consensus_;
  Duration wake_time_{};
  std::multimap<Duration, ControlMessage> inbox_;
  std::optional<Result<StoredValue>> etcd_result_;
  Duration etcd_result_time_{};
  std::uint64_t etcd_request_number_ = 0;

  Ballot requested_ballot_;
  std::uint64_t requested_group_id_ = 0;
  Log log_;  // With the batches that are not durable yet.
  std::vector<Duration> append_times_;
  std::size_t committed_count_ = 0;
  std::size_t published_count_ = 0;
  std::optional<Duration> sync_end_time_;
  std::size_t synced_count_ = 0;  // What the running sync covers.
  ReplicaOrders orders_;
  std::uint64_t epoch_ = 0;  // Each change ends this standby's session.
  std::optional<TermOpening> opening_;
  std::map<MemberAddress, Session> sessions_;
};

class Group {
 public:
  Group(std::uint64_t seed, std::uint32_t min_copies);

  void run_for(Duration duration);
  // Returns false after `timeout`.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout = 10s);

  [[nodiscard]] Host* find_primary();
  [[nodiscard]] Host* find_host(const MemberAddress& address);
  // A primary serves, and `count` voters, but no others, are in sync.
  [[nodiscard]] bool is_healthy(std::size_t count);
  void isolate_host(int index);
  void restore_etcd(const StoredValue& value);
  [[nodiscard]] std::string describe_hosts() const;

  [[nodiscard]] bool draw_boolean(double probability);
  [[nodiscard]] Duration draw_duration(Duration min_duration, Duration max_duration);

  std::mt19937_64 random;
  std::uint32_t min_copy_count;
  Duration now = 100s;
  std::deque<Host> hosts;
  std::array<std::array<bool, kHostCount + 1>, kHostCount + 1> is_cut{};  // By sender and receiver.
  double long_delay_probability = 0;
  double write_probability = 0.05;  // In each step.
  double copy_probability = 0;      // That a member which lacks a committed batch needs a copy.
  StoredValue etcd_value{.server = {.cluster_id = 1}};
  Log acknowledged_log;
  bool has_lost_disk = false;       // Since then, a write may lack one of its copies.
  bool allows_forced_loss = false;  // `promote --force` may discard acknowledged writes.

 private:
  friend class Host;

  [[nodiscard]] Duration draw_arrival_time();
  [[nodiscard]] bool may_communicate(const Host& first, const Host& second) const;
  void check_reads();

  std::multimap<Duration, std::function<void()>> events_;
  std::uint64_t etcd_revision_ = 0;
  std::uint64_t next_serial_ = 1;
  Log committed_log_;
  std::vector<Duration> acknowledgement_times_;
  Term forced_term_ = 0;
  std::map<Term, DirectoryId> primaries_;
};

}  // namespace pagepool::consensus::model
