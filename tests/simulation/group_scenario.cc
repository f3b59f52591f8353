// Three members of a group on three hosts. Their clients share one history, in which an outage
// lasts for the whole run: any request may fail, but no answer may be wrong.

#include <utility>

#include "base/log.h"
#include "server/status/group_status.h"
#include "simulation/disk.h"
#include "simulation/resp_connection.h"
#include "simulation/scenario.h"
#include "simulation/server_run.h"
#include "simulation/simulated_network.h"
#include "simulation/state_checks.h"

namespace pagepool::simulation {
namespace {

constexpr Duration kRecoveryTimeout = 60s;
constexpr Duration kMaintenanceInterval = 20ms;

void run_member_resize_client(Workload& workload) {
  Scheduler& scheduler = get_scheduler();
  RespConnection connection(workload.history);
  const InstanceConfig& config = workload.shared.get_config();
  // The smallest real pool holds the largest batch, but one simulated extent does not.
  const std::uint64_t extent_count = 2 + scheduler.draw_integer(config.max_extent_count - 1);
  if (connection
          .execute_command({"POOL.RESIZE", std::to_string(extent_count * config.extent_size_bytes)})
          .get_status())
    ++scheduler.counters["resizes COMMITTED"];
}

// Lets the current process read the clock of another host. It is not preempted meanwhile.
class ScopedHostClock {
 public:
  explicit ScopedHostClock(std::size_t host_index)
      : previous_index_(std::exchange(process_.host_index, host_index)) {}
  ScopedHostClock(const ScopedHostClock&) = delete;
  ~ScopedHostClock() { process_.host_index = previous_index_; }

 private:
  ScopedAtomicSection section_;
  Process& process_ = get_scheduler().get_current_process();
  std::size_t previous_index_;
};

class GroupScenario {
 public:
  void run() {
    workload_.history.allows_failover = true;
    workload_.history.min_copy_count = min_copy_count_;
    if (!restores_etcd_) network_.etcd_uptime = 24h;  // It then never restarts.
    if (scheduler_.draw_boolean(0.3)) {
      for (const Host& host : hosts_)
        network_.clock_drift_percents[host.index] = scheduler_.draw_element({0, 5, 20});
    }
    workload_.history.allows_io_errors = scheduler_.draw_boolean(0.2);
    workload_.max_think_time = scheduler_.draw_element<Duration>({1ms, 10ms, 100ms});
    workload_.select_instance = [this] { select_primary(); };
    wait_until("the creation of the group", [this] { return is_healthy(); });
    workload_.refresh_volumes();
    save_snapshot(hosts_[0]);
    has_load_ = true;
    for (std::uint64_t count = 2 + scheduler_.draw_integer(8); count != 0; --count) {
      if (scheduler_.draw_boolean(0.5)) draw_process_faults();
      inject_fault();
      run_for(scheduler_.draw_duration(50ms, 3s));
      if (scheduler_.draw_boolean(0.4)) repair_group();
    }
    repair_group();
    finish_clients();
    if (scheduler_.draw_boolean(0.5)) {
      for (Host& host : hosts_) lose_power(host);
    }
    for (Host& host : hosts_) verify_member(host);
    scheduler_.counters["terms"] += hosts_[0].get_snapshot().term;
    scheduler_.stop();
  }

 private:
  struct Host {
    [[nodiscard]] const SharedState& get_shared_state() const {
      return servers.back().get_shared_state();
    }
    [[nodiscard]] bool is_running() const {
      return !servers.empty() && servers.back().is_ready() && !servers.back().has_exited() &&
             !get_shared_state().header->restart.has_reached(RestartStage::kDraining);
    }
    [[nodiscard]] GroupSnapshot get_snapshot() const {
      const ScopedHostClock clock(index);
      return take_group_snapshot(get_shared_state());
    }
    [[nodiscard]] bool is_primary() const {
      return is_running() && get_snapshot().role == GroupRole::kPrimary;
    }

    std::size_t index;
    std::deque<ServerRun> servers;
    TimePoint start_time;                  // It is down until then.
    std::optional<Disk> disk_after_start;  // Replaces its disk once its processes have exited.
    std::optional<Disk> snapshot;
  };

  Host& draw_host() {
    const auto primary = std::ranges::find_if(hosts_, &Host::is_primary);
    return primary != hosts_.end() && scheduler_.draw_boolean(0.4)
               ? *primary
               : hosts_[scheduler_.draw_integer(kHostCount)];
  }

  void draw_process_faults() {
    scheduler_.fault_rates = draw_fault_rates(scheduler_, /*allows_io_errors=*/false);
    scheduler_.fault_rates.memory_failure_probability = 0;
    // The repair of an unreadable page gives it a version that no client has written.
    scheduler_.fault_rates.fails_reads = false;
    if (workload_.history.allows_io_errors)
      scheduler_.fault_rates.io_failure_probability = scheduler_.draw_element({0.0, 0.003});
    network_.long_delay_probability = scheduler_.draw_element({0.0, 0.0, 0.002, 0.02});
  }

  void inject_fault() {
    Host& host = draw_host();
    const std::size_t other_index = scheduler_.draw_integer(kHostCount + 1);
    const std::vector<std::pair<const char*, std::function<void()>>> faults = {
        {"power loss", [&] { lose_power(host); }},
        {"silent power loss",
         [&] {
           isolate_host(host.index);
           lose_power(host);
         }},
        {"power loss of two",
         [&] {
           for (Host& other : hosts_) {
             if (&other != &host) lose_power(other);
           }
         }},
        {"power loss of all",
         [&] {
           for (Host& other : hosts_) lose_power(other);
         }},
        {"instance kill", [&] { end_instance(host, /*is_killed=*/true); }},
        {"instance stop", [&] { end_instance(host, /*is_killed=*/false); }},
        {"restart",
         [&] {
           if (host.is_running()) host.servers.back().request_restart();
         }},
        {"server pause", [&] { pause_server(host); }},
        {"isolation",
         [&] { isolate_host(scheduler_.draw_boolean(0.8) ? host.index : kEtcdHostIndex); }},
        {"one-way cut",
         [&] {
           (scheduler_.draw_boolean(0.5) ? network_.is_cut[host.index][other_index]
                                         : network_.is_cut[other_index][host.index]) = true;
         }},
        {"two-way cut",
         [&] {
           network_.is_cut[host.index][other_index] = network_.is_cut[other_index][host.index] =
               true;
         }},
        {"stream reset", [&] { network_.reset_streams(); }},
        {"promotion", [&] { request_promotion(host); }},
        {"log failure", [&] { fail_log(host); }},
        {"snapshot", [&] { save_snapshot(host); }},
        {"restore", [&] { restore_snapshot(host); }},
        {"restore", [&] { restore_snapshot(host); }}};
    const auto& [name, inject] = faults[scheduler_.draw_integer(faults.size())];
    log_info("fault: {}, host_index={} other_index={}", name, host.index, other_index);
    ++scheduler_.counters[fmt::format("faults: {}", name)];
    inject();
  }

  void isolate_host(std::size_t index) {
    for (std::size_t other = 0; other <= kHostCount; ++other)
      network_.is_cut[index][other] = network_.is_cut[other][index] = true;
  }

  std::vector<Process*> list_processes(const Host& host) {
    std::vector<Process*> processes;
    for (Process& process : scheduler_.get_processes()) {
      if (process.host_index == host.index && !process.has_exited() && process.name != "scenario")
        processes.push_back(&process);
    }
    return processes;
  }

  // The disk is copied first, so nothing that is in flight reaches the next start.
  void lose_power(Host& host) {
    if (!host.disk_after_start)
      host.disk_after_start = get_disk(host.index).copy_after_power_loss();
    for (Process* process : list_processes(host)) scheduler_.kill_process(*process);
    host.start_time = get_time() + scheduler_.draw_duration(1ms, 4s);
  }

  void end_instance(Host& host, bool is_killed) {
    if (host.servers.back().has_exited()) return;
    is_killed
        ? host.servers.back().kill_supervisor(/*includes_children=*/scheduler_.draw_boolean(0.5))
        : host.servers.back().send_stop_signal();
    host.start_time = get_time() + scheduler_.draw_duration(1ms, 4s);
  }

  // Attached processes and workers can still answer while the rest of the server is paused.
  void pause_server(Host& host) {
    const TimePoint resume_time = get_time() + scheduler_.draw_duration(200ms, 4s);
    const bool pauses_workers = scheduler_.draw_boolean(0.5);
    for (Process* process : list_processes(host)) {
      if (process->has_thread_locals || (process->name == "worker" && !pauses_workers)) continue;
      process->resume_time = std::max(process->resume_time, resume_time);
      process->has_stalled = true;
    }
  }

  static void request_promotion(Host& host) {
    if (!host.is_running()) return;
    const ScopedHostClock clock(host.index);
    host.get_shared_state().header->group.promotion_deadline.store(get_boot_time() + 2s);
  }

  void fail_log(Host& host) {
    if (!workload_.history.allows_io_errors || !host.is_running()) return;
    const std::shared_ptr<Inode> log_file = get_disk(host.index).entries.at("/host/data/wal");
    bool& is_failing =
        scheduler_.draw_boolean(0.5) ? log_file->rejects_writes : log_file->rejects_syncs;
    is_failing = true;
    run_for(scheduler_.draw_duration(200ms, 2s));
    is_failing = false;
  }

  void save_snapshot(Host& host) {
    host.snapshot = get_disk(host.index).copy_after_power_loss();
    etcd_snapshot_ = network_.etcd_value;
  }

  // A group survives the loss of one disk since it was last healthy, or else that of etcd's data.
  void restore_snapshot(Host& host) {
    if (has_majority_commits_) {
      if (restores_etcd_ && scheduler_.draw_boolean(0.5)) {
        network_.etcd_value = scheduler_.draw_boolean(0.5) ? etcd_snapshot_ : StoredValue();
        ++network_.etcd_cluster_id;
      } else if (min_copy_count_ != 1 && !std::exchange(has_lost_disk_, true)) {
        lose_data_or_witness(host);
      }
    } else if (restores_etcd_) {
      network_.etcd_value = scheduler_.draw_boolean(0.5) ? etcd_snapshot_ : StoredValue();
    } else if (!std::exchange(has_lost_disk_, true)) {
      host.disk_after_start =
          host.snapshot ? host.snapshot->copy_after_power_loss() : Disk::create_empty();
      lose_power(host);
    }
  }

  // The two do not return to an older state together.
  void lose_data_or_witness(Host& host) {
    lose_power(host);
    Disk& disk = *host.disk_after_start;
    const auto witness = disk.entries.extract(kWitnessCopyPath);
    const std::string witness_id = disk.witness_id;
    const bool keeps_data = scheduler_.draw_boolean(0.2);
    if (!keeps_data) {
      disk = host.snapshot && scheduler_.draw_boolean(0.8) ? host.snapshot->copy_after_power_loss()
                                                           : Disk::create_empty();
    }
    disk.entries.erase(kWitnessCopyPath);
    if (!keeps_data && witness && scheduler_.draw_boolean(0.6)) {
      witness.mapped()->write_cache = disk.create_inode(kWitnessCopyPath)->write_cache;
      disk.entries[kWitnessCopyPath] = witness.mapped();
      disk.witness_id = witness_id;
    }
    disk.durable_entries = disk.entries;
  }

  // A member that has lost its id is a fourth voter until the group has removed that id.
  [[nodiscard]] bool has_final_voters(const Host& host) const {
    if (!has_majority_commits_) return true;
    const MemberRecord record = host.get_shared_state().header->member.stored.load().record;
    return record.committed.group.record.member_count == kHostCount &&
           record.committed.group == record.confirmed.group;
  }

  void repair_group() {
    log_info("the faults end");
    scheduler_.fault_rates = {};
    network_.is_cut = {};
    network_.long_delay_probability = 0;
    wait_until("the recovery of the group", [this] { return is_healthy(); });
    has_lost_disk_ = false;
  }

  [[nodiscard]] bool is_healthy() const {
    return std::ranges::count_if(hosts_, &Host::is_primary) == 1 &&
           std::ranges::all_of(hosts_, [this](const Host& host) {
             return host.is_running() && !host.disk_after_start && has_final_voters(host) &&
                    host.get_snapshot().role != GroupRole::kCatchingUp &&
                    host.get_snapshot().waiting_for.get_text().empty() &&
                    std::ranges::count_if(host.get_snapshot().get_members(),
                                          [](const MemberStatus& status) {
                                            return status.member.is_in_sync;
                                          }) == kHostCount;
           });
  }

  // A primary that has abandoned a batch still shows the volumes without it, until it resigns.
  // So does one that has answered UNKNOWN for an uncommitted tail, until that commits.
  void select_primary() {
    const auto has_final_volumes = [](const Host& host) {
      const ScopedAtomicSection section;
      if (!host.is_primary()) return false;
      const StreamState& stream = host.get_shared_state().header->stream;
      return !stream.has_abandoned_batches(stream.mode.load()) &&
             !host.get_shared_state().header->log.has_uncommitted_tail();
    };
    while (std::ranges::none_of(hosts_, has_final_volumes)) sleep_for(kMaintenanceInterval);
    workload_.shared = std::ranges::find_if(hosts_, has_final_volumes)->get_shared_state();
  }

  void maintain_server(Host& host) {
    if (get_time() < host.start_time ||
        (!host.servers.empty() && !host.servers.back().has_exited()))
      return;
    if (host.disk_after_start) {
      if (!list_processes(host).empty()) return;
      get_disk(host.index) = *std::exchange(host.disk_after_start, std::nullopt);
    }
    using enum CheckpointMode;
    config_.checkpoint_mode = scheduler_.draw_element({kAuto, kInPlace, kSequential});
    config_.spare_bytes =
        scheduler_.draw_element<std::uint64_t>({0, 8, 24}) * config_.spare_segment_bytes;
    host.servers.emplace_back(
        workload_, config_,
        GroupOptions{
            .name = "group",
            .advertised_address = {.host = "host", .port = static_cast<std::uint16_t>(host.index)},
            .min_copy_count = min_copy_count_,
            .may_create_group = host.index == 0 && host.servers.empty()});
  }

  void start_client(Host& host, const char* name, void (*run_client)(Workload&), int max_count,
                    FaultExposure exposure = FaultExposure::kNone) {
    if (std::ranges::count(list_processes(host), name, &Process::name) >= max_count) return;
    Process& process =
        scheduler_.start_process(name, exposure, [this, run_client] { run_client(workload_); });
    process.host_index = host.index;
    process.has_thread_locals = true;
  }

  void maintain_clients() {
    Host& host = draw_host();
    if (!host.is_running() || host.disk_after_start) return;
    const bool has_volume_client =
        std::ranges::any_of(scheduler_.get_processes(), [](const Process& process) {
          return process.name == "volume client" && !process.has_exited();
        });
    if (!has_volume_client && host.is_primary() &&
        (workload_.is_stopping ? workload_.retained_page_count.has_value() : changes_volumes_))
      start_client(host, "volume client", run_volume_client, 1);
    if (workload_.is_stopping) return;
    if (scheduler_.draw_boolean(0.2))
      start_client(host, "RESP client", run_resp_client, 2, FaultExposure::kPausesAndKills);
    if (scheduler_.draw_boolean(0.2))
      start_client(host, "attached", run_attached_process, 2, FaultExposure::kPausesAndKills);
    if (scheduler_.draw_boolean(0.05))
      start_client(host, "control client", run_member_resize_client, 1);
  }

  void run_for(Duration duration) {
    const TimePoint deadline = get_time() + duration;
    wait_until("the next fault", [&] { return get_time() >= deadline; });
  }

  void wait_until(const char* description, const std::function<bool()>& condition) {
    for (const TimePoint deadline = get_time() + kRecoveryTimeout; !condition();
         sleep_for(kMaintenanceInterval)) {
      SIMULATION_REQUIRE(get_time() < deadline, "no progress while waiting for {}:\n{}",
                         description, describe_hosts());
      for (Host& host : hosts_) maintain_server(host);
      if (has_load_) maintain_clients();
    }
  }

  [[nodiscard]] std::string describe_hosts() const {
    std::string text = network_.etcd_value.text;
    for (const Host& host : hosts_) {
      if (!host.is_running()) continue;
      const ControlHeader& header = *host.get_shared_state().header;
      text += fmt::format(
          "\nrestart_lsn={} excluded_volume_id={} leaf_key_count={} checkpointed_lsn={} "
          "write_errno={} checkpoint_errno={}",
          header.stream.restart_lsn.load(), header.stream.excluded_volume_id.load(),
          header.stream.leaf_key_count.load(), header.log.checkpointed_lsn.load(),
          header.log.write_errno.load(), header.log.checkpoint_errno.load());
      if (has_majority_commits_) {
        const StoredMemberState stored = header.member.stored.load();
        text += fmt::format(
            " term={} rank={}/{} confirmed_lsn={} committed_lsn={} detached_lsn={} "
            "truncation_lsn={} voter_count={} is_copying={}",
            stored.record.voter.term, stored.record.confirmed.group.term,
            stored.record.confirmed.lsn, stored.log_rank.end_lsn,
            header.member.committed_lsn.load(), header.log.detached_lsn.load(),
            header.member.truncation_lsn.load(), stored.log_group.record.member_count,
            stored.record.voter.is_copying);
      }
      text += fmt::format("\nhost_index={} waiting_for={}\n{}", host.index,
                          host.get_snapshot().waiting_for.get_text(),
                          describe_state(host.get_shared_state()));
    }
    return text;
  }

  void promote_member(Host& host) {
    wait_until("a promotion", [&] {
      if (!host.is_primary()) request_promotion(host);
      return host.is_primary() && is_healthy();
    });
  }

  // Attached processes wait for the promotion of their member.
  void finish_clients() {
    workload_.is_stopping = true;
    const auto has_clients = [this](const Host& host) {
      return std::ranges::any_of(list_processes(host), &Process::has_thread_locals);
    };
    while (std::ranges::any_of(hosts_, has_clients) || workload_.retained_page_count) {
      Host& host = hosts_[scheduler_.draw_integer(kHostCount)];
      wait_until("the clients' requests", [&] {
        if (!host.is_primary()) request_promotion(host);
        return host.is_primary() && !has_clients(host);
      });
      run_for(100ms);
    }
  }

  void verify_member(Host& host) {
    promote_member(host);
    workload_.refresh_volumes();
    start_client(host, "checker", verify_all_pages, 1);
    wait_until("the last reads", [&] { return !workload_.history.is_in_outage(); });
    workload_.history.start_outage();
  }

  Scheduler& scheduler_ = get_scheduler();
  Network& network_ = get_network();
  InstanceConfig config_ = draw_config(scheduler_);
  const bool has_majority_commits_ = config_.has_feature(TestFeature::kMajority);
  const std::uint64_t min_copy_count_ =
      has_majority_commits_ ? scheduler_.draw_element({2, 2, 1, 3}) : 2;
  Workload workload_;
  std::array<Host, kHostCount> hosts_{{{0}, {1}, {2}}};
  StoredValue etcd_snapshot_;
  bool restores_etcd_ = scheduler_.draw_boolean(0.3);
  bool changes_volumes_ = scheduler_.draw_boolean(0.7);
  bool has_lost_disk_ = false;
  bool has_load_ = false;
};

}  // namespace

void run_group_scenario() {
  for (std::size_t index = 0; index < kHostCount; ++index) get_disk(index) = Disk::create_empty();
  // It is never destroyed, because its descriptors and mappings belong to simulated processes.
  static GroupScenario& scenario = *new GroupScenario;
  get_scheduler().start_process("scenario", FaultExposure::kNone, [] { scenario.run(); });
  get_scheduler().run();
}

}  // namespace pagepool::simulation
