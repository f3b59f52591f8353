#include "simulation/scenario.h"

#include "access/disk_queue.h"
#include "pool/pins.h"
#include "simulation/disk.h"
#include "simulation/overload_scenario.h"
#include "simulation/resp_connection.h"
#include "simulation/server_run.h"
#include "simulation/simulated_memory.h"
#include "simulation/simulated_socket.h"
#include "simulation/state_checks.h"

namespace pagepool::simulation {

TestFeatures get_simulated_features() {
  const char* text = std::getenv("PAGEPOOL_TEST_FEATURES");
  const Result<TestFeatures> features = parse_test_features(text != nullptr ? text : "");
  SIMULATION_REQUIRE(features, "{}", features.error().message);
  return *features;
}

InstanceConfig draw_config(Scheduler& scheduler) {
  InstanceConfig config{
      .page_size_bytes = kPageSizeBytes,
      .log_block_count = scheduler.draw_element<std::uint64_t>({32, 64, 256}),
      .max_extent_count = 5,
      .max_chunk_size_bytes = std::uint64_t{scheduler.draw_element({12U, 24U})} * kPageSizeBytes,
      .barrier_mode = scheduler.draw_element({BarrierMode::kConcurrent, BarrierMode::kBlocking}),
      .drain_mode = scheduler.draw_element({DrainMode::kLog, DrainMode::kCheckpoint}),
      .pin_timeout_action =
          scheduler.draw_element({PinTimeoutAction::kKill, PinTimeoutAction::kRefuse}),
      .checkpoint_start_percent = scheduler.draw_element({0U, 30U, 90U}),
      .features = get_simulated_features(),
      .extent_size_bytes = std::uint64_t{12} * kPageSizeBytes,
      .max_eager_extent_count = scheduler.draw_element({1U, 5U}),
      .huge_page_size_bytes = scheduler.draw_element<std::uint64_t>({1, 3}) * kPageSizeBytes,
      .spare_segment_bytes = scheduler.draw_element<std::uint64_t>({2, 4, 16}) * kPageSizeBytes,
      .checkpoint_start_age =
          scheduler.draw_element<Duration>({50ms, InstanceConfig().checkpoint_start_age}),
      .run_capacity = scheduler.draw_element({3U, 16U}),
      .max_deferred_block_count = scheduler.draw_element<Lsn>({6, 40}),
      .slot_capacity = 64,
      .channel_capacity = 128,
      .volume_capacity = 4,
      .page_table_node_capacity = 256,
      .hint_capacity = 16};
  if (!config.has_feature(TestFeature::kSegments)) return config;
  // The pages fill a few segments, so that those are sealed, cleaned and reused all the time.
  config.geometry = {kPageSizeBytes, scheduler.draw_element({12U, 16U, 32U}),
                     scheduler.draw_element({7U, StoreGeometry().file_segment_count})};
  config.log_block_count = scheduler.draw_element({4U, 8U}) * config.geometry.slot_block_count;
  config.volume_record_capacity = scheduler.draw_element({2U, 64U});
  return config;
}

// Each run leaves some kinds of fault out, so that the others reach deeper states.
FaultRates draw_fault_rates(Scheduler& scheduler, bool allows_io_errors) {
  return {
      .switch_interval = scheduler.draw_element({2U, 10U, 100U}),
      .delay_weight = scheduler.draw_element({0.03, 0.1, 0.5}),
      .pause_weight = scheduler.draw_element({0.0, 0.0, 0.001, 0.003}),
      .kill_weight = scheduler.draw_element({0.0, 0.004, 0.02}),
      .core_dump_probability = scheduler.draw_element({0.0, 0.0, 0.1}),
      .slow_io_probability = scheduler.draw_element({0.0, 0.001, 0.01}),
      .io_failure_probability = allows_io_errors ? scheduler.draw_element({0.003, 0.02, 0.2}) : 0,
      .misplaced_read_probability = scheduler.draw_element({0.0, 0.2}),
      .memory_failure_probability = scheduler.draw_element({0.0, 0.1})};
}

namespace {

constexpr Duration kProgressTimeout = 60s;

class Scenario {
 public:
  void run() {
    if (scheduler_.draw_boolean(0.025)) return run_overload_scenario(config_);
    workload_.history.allows_io_errors = scheduler_.draw_boolean(0.25);
    workload_.max_think_time = scheduler_.draw_element<Duration>({200us, 3ms, 30ms});
    for (std::uint64_t outage_count = scheduler_.draw_integer(4); outage_count != 0;
         --outage_count) {
      plan_start();
      // The short time probably ends during the start or the recovery.
      run_load(scheduler_.draw_boolean(0.3) ? scheduler_.draw_duration(100us, 30ms) : 8s);
      end_instance();
    }
    plan_start();
    run_load(8s);
    scheduler_.fault_rates = {.limits_pauses = scheduler_.fault_rates.limits_pauses};
    memory_failure_probability_ = 0;
    for (Process* client : clients_) client->stop_probability = 0;
    workload_.is_stopping = true;
    wait_until("the clients' requests", [this] {
      maintain_processes();
      return stage_ == Stage::kServing && count_clients("") == 0 &&
             !servers_.back().is_restarting();
    });
    const Process& checker = start_client("checker", [this](Workload&) { check_final_state(); });
    wait_until("the last requests", [&] { return checker.has_exited(); });
    scheduler_.stop();
  }

 private:
  enum class Stage : std::uint8_t { kStarting, kReadingBack, kServing };

  void plan_start() {
    stage_ = Stage::kStarting;
    scheduler_.fault_rates = draw_fault_rates(scheduler_, workload_.history.allows_io_errors);
    memory_failure_probability_ =
        std::exchange(scheduler_.fault_rates.memory_failure_probability, 0);
    using enum CheckpointMode;
    config_.checkpoint_mode = scheduler_.draw_element({kAuto, kInPlace, kSequential, kSequential});
    config_.spare_bytes =
        scheduler_.draw_element<std::uint64_t>({0, 4, 8, 8, 24, 24}) * config_.spare_segment_bytes;
    // A start with another group frees the chunks of its predecessor.
    if (scheduler_.draw_boolean(0.1)) config_.access_group_id = servers_.size();
    config_.min_read_limit = 1;
    config_.max_read_limit = scheduler_.draw_element({1U, 2U, 4U, 1024U});
    resp_client_count_ = 1 + scheduler_.draw_integer(3);
    attached_process_count_ = scheduler_.draw_integer(3);
    // A stop inside a page copy that outlasts a whole resize would otherwise be too rare.
    attached_stop_probability_ = scheduler_.draw_element({0.0, 0.002});
    if (workload_.history.allows_io_errors)
      scheduler_.fault_rates.slow_commit_probability = scheduler_.draw_element({0.0, 0.15});
    state_fault_probability_ = scheduler_.draw_element({0.0, 0.0, 0.02});
    pacing_probability_ = scheduler_.draw_element({0.0, 0.0, 0.1});
    has_delay_bound_ =
        !workload_.history.allows_io_errors && servers_.empty() && scheduler_.draw_boolean(0.3);
    const bool can_restart = !workload_.history.allows_io_errors && !has_delay_bound_;
    restart_probability_ = can_restart ? scheduler_.draw_element({0.0, 0.03}) : 0;
    if (config_.has_feature(TestFeature::kSegments) && !has_delay_bound_) {
      // Only after a restart do the clients meet unloaded leaves.
      if (can_restart) restart_probability_ = scheduler_.draw_element({0.0, 0.03, 0.03});
      scheduler_.fault_rates.slow_store_read_probability =
          scheduler_.draw_element({0.0, 0.03, 0.2});
    }
    if (!has_delay_bound_) return;
    FaultRates& rates = scheduler_.fault_rates;
    rates.pause_weight = rates.core_dump_probability = rates.slow_io_probability = 0;
    attached_stop_probability_ = 0;
  }

  void run_load(Duration max_duration) {
    const std::uint64_t& read_count = scheduler_.counters["reads"];
    const std::uint64_t target_count = read_count + kTotalPageCount + scheduler_.draw_integer(500);
    for (const TimePoint deadline = get_time() + max_duration;
         read_count < target_count && get_time() < deadline;) {
      maintain_processes();
      sleep_for(std::min(scheduler_.draw_duration(1ms, 10ms), deadline - get_time()));
      if (stage_ == Stage::kServing && workload_.history.allows_io_errors &&
          scheduler_.draw_boolean(0.01))
        fail_log_temporarily();
      if (stage_ == Stage::kServing && scheduler_.draw_boolean(state_fault_probability_))
        inject_state_directory_fault();
      if (stage_ == Stage::kServing && scheduler_.draw_boolean(pacing_probability_))
        pace_requests();
      // It is no outage: every client stays, and no request may fail.
      if (stage_ == Stage::kServing && scheduler_.draw_boolean(restart_probability_))
        servers_.back().request_restart();
    }
  }

  // The controller needs a long saturation for this, and undoes it at its next sample.
  void pace_requests() {
    ++scheduler_.counters["paced periods"];
    DiskQueueState& state = workload_.shared.header->disk_queue;
    (scheduler_.draw_boolean(0.5) ? state.read_shares : state.write_shares)
        .unit_time.store(scheduler_.draw_duration(1ms, 200ms));
  }

  // Usually for long enough to stop the writes, which must then resume.
  void fail_log_temporarily() {
    const auto& entries = get_disk().entries;
    const DataPaths& paths = servers_.back().get_paths();
    const std::string commit_path = paths.get_commit_path();
    const bool has_log_file =
        !config_.has_feature(TestFeature::kSegments) || paths.log_directory != paths.data_directory;
    const bool is_commit_file = entries.contains(commit_path) && scheduler_.draw_boolean(0.25);
    Inode& file = *entries.at(is_commit_file ? commit_path
                              : has_log_file ? paths.get_log_path()
                                             : paths.get_store_path(0));
    bool& is_failing = scheduler_.draw_boolean(0.5) ? file.rejects_writes : file.rejects_syncs;
    is_failing = true;
    if (state_fault_probability_ != 0 && scheduler_.draw_boolean(0.5)) {
      sleep_for(scheduler_.draw_duration(100us, 160ms));
      inject_state_directory_fault();
    }
    sleep_for(scheduler_.draw_duration(200ms, 800ms));
    is_failing = false;
    if (workload_.shared.header->log.write_errno.load() == 0) return;
    ++scheduler_.counters["write stops"];
    if (scheduler_.draw_boolean(0.3)) kill_wal_writer();
  }

  void kill_wal_writer() {
    for (Process& process : scheduler_.get_processes()) {
      if (process.name == "wal_writer" && !process.has_exited()) scheduler_.kill_process(process);
    }
  }

  // None of these may fail a request.
  void inject_state_directory_fault() {
    Disk& disk = get_disk();
    const auto copy = disk.entries.find(kWitnessCopyPath);
    const std::uint64_t kind = scheduler_.draw_integer(3);
    if (kind == 0) {
      ++scheduler_.counters["witness stalls"];
      disk.state_stall_end_time = get_time() + scheduler_.draw_duration(20ms, 3s);
    } else if (kind == 1) {
      ++scheduler_.counters["witness failures"];
      if (copy != disk.entries.end()) copy->second->rejects_writes = true;
      disk.rejects_witness_creation = true;
      scheduler_.schedule_event(scheduler_.draw_duration(1ms, 2s),
                                [&disk] { disk.rejects_witness_creation = false; });
    } else if (copy != disk.entries.end()) {
      ++scheduler_.counters["witness removals"];
      disk.entries.erase(copy);
    }
  }

  // Repeats a failed start, reads the pages back, and then keeps the clients running.
  void maintain_processes() {
    if (stage_ == Stage::kStarting) {
      if (servers_.empty() || servers_.back().has_exited())
        servers_.emplace_back(workload_, config_);
      if (!servers_.back().is_ready()) return;
      stage_ = Stage::kReadingBack;
      start_client("control client", [this](Workload&) {
        verify_all_pages(workload_);
        start_serving();
      });
    }
    SIMULATION_REQUIRE(!servers_.back().has_exited(), "the supervisor exited by itself");
    if (stage_ != Stage::kServing || workload_.is_stopping) return;
    while (count_clients("RESP client") < resp_client_count_) {
      start_client("RESP client", run_resp_client, FaultExposure::kPausesAndKills);
    }
    while (count_clients("attached") < attached_process_count_) {
      start_client("attached", run_attached_process, FaultExposure::kPausesAndKills)
          .stop_probability = attached_stop_probability_;
    }
  }

  void start_serving() {
    stage_ = Stage::kServing;
    link_socket(kServerSocketPath, kClientSocketPath);
    scheduler_.fault_rates.memory_failure_probability = memory_failure_probability_;
    if (has_delay_bound_ && !workload_.is_stopping) {
      scheduler_.fault_rates.limits_pauses = true;
      scheduler_.fault_rates.pause_weight = scheduler_.draw_element({0.003, 0.01});
    }
    for (const auto run_client : {run_resize_client, run_volume_client}) {
      if (scheduler_.draw_boolean(0.8)) start_client("control client", run_client);
    }
    if (scheduler_.draw_boolean(0.6)) start_client("control client", run_cancellation_client);
    if (scheduler_.draw_boolean(0.3)) start_client("control client", run_worker_count_client);
  }

  Process& start_client(const char* name, std::function<void(Workload&)> run_client,
                        FaultExposure exposure = FaultExposure::kNone) {
    Process& process = scheduler_.start_process(
        name, exposure, [this, run_client = std::move(run_client)] { run_client(workload_); });
    process.has_thread_locals = true;
    return *clients_.emplace_back(&process);
  }

  std::size_t count_clients(std::string_view name_prefix) {
    std::erase_if(clients_, [](const Process* client) { return client->has_exited(); });
    return std::ranges::count_if(
        clients_, [&](const Process* client) { return client->name.starts_with(name_prefix); });
  }

  // The page clients outlive everything but a power loss.
  void end_instance() {
    workload_.history.start_outage();
    scheduler_.fault_rates.limits_pauses = false;
    for (Process* client : clients_) {
      if (client->fault_exposure == FaultExposure::kNone) scheduler_.kill_process(*client);
    }
    ServerRun& server = servers_.back();
    if (scheduler_.draw_boolean(0.5)) {
      ++scheduler_.counters["power losses"];
      scheduler_.halt_other_processes();
      get_disk().lose_power();
    } else if (scheduler_.draw_boolean(0.8)) {
      ++scheduler_.counters["instance kills"];
      server.kill_supervisor(/*includes_children=*/scheduler_.draw_boolean(0.5));
    } else {
      ++scheduler_.counters["instance stops"];
      server.send_stop_signal();
    }
    // A restart follows the supervisor's exit, but not that of its children or of their I/O.
    wait_until("the supervisor's exit", [&] { return server.has_exited(); });
  }

  void wait_until(const char* description, const std::function<bool()>& condition) const {
    for (const TimePoint deadline = get_time() + kProgressTimeout; !condition(); sleep_for(5ms)) {
      SIMULATION_REQUIRE(get_time() < deadline, "no progress while waiting for {}:\n{}",
                         description, describe_state(workload_.shared));
    }
  }

  // A write leaves the log within a minute without a request, also if its page is rewritten.
  void check_quiet_instance(RespConnection& connection) {
    const bool rewrites_page = scheduler_.draw_boolean(0.5);
    const std::string page(kPageSizeBytes, 'q');
    const auto execute = [&](const std::vector<std::string>& arguments) {
      wait_until(arguments[0].c_str(),
                 [&] { return connection.execute_command(arguments).get_status().has_value(); });
    };
    const auto is_checkpointed = [&](const auto& entry) {
      const auto& [path, inode] = entry;
      const std::span<const std::byte> bytes = inode->get_contents();
      return (path.ends_with(".pages") || path.ends_with("/spare")) &&
             std::search_n(bytes.begin(), bytes.end(), kPageSizeBytes, std::byte{'q'}) !=
                 bytes.end();
    };
    execute({"VOLUME.CREATE", "quiet", std::to_string(kPageSizeBytes)});
    execute({"SET", "quiet:0", page});
    for (const TimePoint deadline = get_time() + 60s;
         std::ranges::none_of(get_disk().entries, is_checkpointed); sleep_for(1s)) {
      SIMULATION_REQUIRE(get_time() < deadline,
                         "a write is only in the log after 60 s, with rewrites_page={}",
                         rewrites_page);
      if (rewrites_page) execute({"SET", "quiet:0", page});
    }
    execute({"VOLUME.DELETE", "quiet"});
    ++scheduler_.counters["quiet instances"];
  }

  // Without faults, a checkpoint completes, every resize commits and nothing has leaked.
  void check_final_state() {
    RespConnection connection(workload_.history);
    const auto is_quiescent = [this] { return servers_.back().is_quiescent(); };
    connection.execute_command({"PING"});
    wait_until("the release of connections and slots", is_quiescent);
    wait_until("writes to resume",
               [this] { return workload_.shared.header->log.write_errno.load() == 0; });
    if (!config_.has_feature(TestFeature::kSegments) && scheduler_.draw_boolean(0.05))
      check_quiet_instance(connection);
    // A round that began before the faults stopped may still fail.
    wait_until("the checkpoint", [&] {
      return connection.execute_command({"POOL.CHECKPOINT"}).get_status().has_value();
    });
    wait_until("the release of inherited pins", [this] {
      return list_inherited_pins(workload_.shared, 0, workload_.shared.descriptors.size()).empty();
    });
    wait_until("the end of the earlier control segments", [this] {
      return std::ranges::none_of(workload_.shared.header->takeover.get_predecessors(),
                                  [](const SegmentInfo& segment) {
                                    return query_segment(segment.identity.id).has_value();
                                  });
    });
    wait_until("the release of unpinned memory",
               [this] { return !has_retained_memory(workload_.shared); });
    wait_until("the release of refaulted memory", [] { return !has_refaulted_blocks(); });
    for (const std::uint32_t extent_count : {config_.max_extent_count, 1U}) {
      const Status status = resize_pool(workload_, connection, extent_count, std::nullopt);
      SIMULATION_REQUIRE(status, "a resize without faults failed: {}", status.error().message);
      SIMULATION_REQUIRE(!has_retained_memory(workload_.shared),
                         "memory is retained without a pin");
    }
    sleep_for(20ms);
    check_for_leaks(workload_.shared);
    check_disk_queue();
  }

  // The tickets that clients have left behind expire, and then delay no read.
  void check_disk_queue() {
    wait_until("the expiry of read tickets",
               [this] { return DiskQueue(workload_.shared).count_reads() == 0; });
    verify_all_pages(workload_);
  }

  Scheduler& scheduler_ = get_scheduler();
  InstanceConfig config_ = draw_config(scheduler_);
  Workload workload_;
  std::deque<ServerRun> servers_;
  std::vector<Process*> clients_;
  Stage stage_ = Stage::kStarting;
  double memory_failure_probability_ = 0;  // Applies from Stage::kServing on.
  double attached_stop_probability_ = 0;
  double restart_probability_ = 0;
  double pacing_probability_ = 0;
  double state_fault_probability_ = 0;
  bool has_delay_bound_ = false;  // This start has only the faults under which P4 holds.
  std::size_t resp_client_count_ = 0;
  std::size_t attached_process_count_ = 0;
};

}  // namespace

void run_scenario() {
  get_disk() = Disk::create_empty();
  // It is never destroyed, because its descriptors and mappings belong to simulated processes.
  static Scenario& scenario = *new Scenario;
  get_scheduler().start_process("scenario", FaultExposure::kNone, [] { scenario.run(); });
  get_scheduler().run();
}

}  // namespace pagepool::simulation
