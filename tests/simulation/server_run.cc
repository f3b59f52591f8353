#include "simulation/server_run.h"

#include <sys/socket.h>

#include "base/log.h"
#include "platform/wait.h"
#include "recovery/witness_key.h"
#include "replication/member_directory.h"
#include "resize/initial_pool.h"
#include "simulation/descriptors.h"
#include "simulation/disk.h"
#include "simulation/log_failure_observer.h"
#include "simulation/memory_owners.h"
#include "simulation/simulated_children.h"
#include "simulation/simulated_memory.h"
#include "simulation/simulated_socket.h"
#include "simulation/stall_checker.h"
#include "simulation/state_checks.h"
#include "supervisor/log_pipe.h"
#include "supervisor/previous_memory.h"
#include "supervisor/signals.h"
#include "supervisor/supervisor.h"

namespace pagepool::simulation {
namespace {

constexpr std::size_t kMaxRestartCount = 4;  // Each one uses more of the supervisor's stack.

// It exits when every other process has closed the log. Records go directly to the real stderr.
ProcessDefinition define_idle_logger(int read_end, int write_end) {
  return {kLoggerName, {read_end}, [=] {
            ::close(write_end);
            reach_preemption_point();
            return wait_for_descriptor(read_end, POLLIN, TimePoint::max());
          }};
}

Result<int> start_passing_preflight(const Handover& /*handover*/, int output) {
  const auto run_check = [output] {
    ::send(output, kPreflightSuccessLine.data(), kPreflightSuccessLine.size(), 0);
    return Status();
  };
  return fork_process({"preflight", {}, run_check}, output);
}

bool has_fault(const Process& process) {
  return !process.has_exited() && (process.is_killed || process.is_dumping_core ||
                                   std::ranges::any_of(process.threads, [](const Thread* thread) {
                                     return thread->pause_kind != PauseKind::kNone;
                                   }));
}

// A snapshot of a member's disk includes its witness, so that is never ahead either.
HostWitness create_host_witness(const RunningInstance& instance) {
  const InstanceRecord& record = instance.storage.record;
  const HostWitnessKey key = make_host_witness_key(instance.storage.paths, record.instance_id);
  const Lsn end_lsn = instance.shared.header->log.recovered_lsn;
  const Lsn witness_lsn = read_host_witness(key).record.acknowledged_lsn;
  SIMULATION_REQUIRE(witness_lsn <= end_lsn,
                     "the host witness has lsn={}, but the log ends at lsn={}", witness_lsn,
                     end_lsn);
  return HostWitness::create(key, {record.start_epoch, end_lsn});
}

// Adds the work of one start's checkpointers to the counters, which outlive a power loss.
class CheckpointCounter {
 public:
  explicit CheckpointCounter(const SharedState& shared) : shared_(shared) {}

  void update_counters() {
    const ScopedAtomicSection section;
    add_increase("spilled pages", spare_.spilled_page_count.load());
    add_increase("swept runs", spare_.first_run_number.load());
    if (!shared_.get_config().has_feature(TestFeature::kSegments)) return;
    const StoreState& store = shared_.header->store;
    add_increase("store: cleaned bytes", store.space.cleaned_bytes.load());
    std::uint64_t freed_count = 0;
    for (SegmentNumber segment = 0; segment < 64; ++segment)
      freed_count += store.load_generation(segment);
    add_increase("store: freed segments", freed_count);
  }

 private:
  void add_increase(const std::string& name, std::uint64_t value) {
    get_scheduler().counters[name] += value - std::exchange(values_[name], value);
  }

  const SharedState& shared_;
  const SpareState& spare_ = shared_.header->spare;
  std::map<std::string, std::uint64_t> values_;
};

}  // namespace

ServerRun::ServerRun(Workload& workload, const InstanceConfig& config, const GroupOptions& group)
    : workload_(workload),
      options_{
          .instance = {.paths = {"/host/data", "/host/data"},
                       .allow_creation = true,
                       .verifies_log = scheduler_.draw_boolean(0.5),
                       .page_size_bytes = kPageSizeBytes,
                       .log_size_bytes = config.log_block_count * kBlockSizeBytes,
                       .pool_bytes = 2 * config.extent_size_bytes,
                       .features = config.features,
                       .instance_id =
                           InstanceId{1, static_cast<std::uint8_t>(group.advertised_address.port)},
                       .min_log_size_bytes = 0,
                       .geometry = config.geometry},
          .config = config,
          .worker_count = 1 + scheduler_.draw_integer(3),
          .group = group},
      supervisor_(scheduler_.start_process("supervisor", FaultExposure::kNone,
                                           [this] { run_server(std::nullopt); })) {
  if (scheduler_.draw_boolean(0.1)) options_.config.shared_flush = SharedFlushPolicy::kOff;
  if (config.has_feature(TestFeature::kPackedLog) && scheduler_.draw_boolean(0.1))
    options_.config.compression = Compression::kNone;
  // The choice holds for all starts of a seed.
  if (config.has_feature(TestFeature::kSegments) && config.max_eager_extent_count == 1 &&
      config.drain_mode == DrainMode::kLog) {
    options_.instance.paths.log_directory = "/host/log";
  }
  supervisor_.host_index = group.advertised_address.port;
  supervisor_.exit_handlers.emplace_back([this] { held_segments_.reset(); });
}

// NOLINTBEGIN(misc-no-recursion): as in execve(2), nothing of the previous start is destroyed.
void ServerRun::run_server(std::optional<Handover> predecessor) {
  Status status = start_instance(predecessor.has_value());
  held_segments_.reset();
  supervisor_.is_restarting = false;
  if (status) status = run_supervisor(std::move(predecessor));
  check_exit(status);
  exit_process(status);
}

void ServerRun::execute_successor(const Handover& handover) {
  ++scheduler_.counters["restarts"];
  if (handover.resize.size_bytes != 0) ++scheduler_.counters["restarts in a resize"];
  is_ready_ = false;
  supervisor_.is_restarting = true;
  options_.instance.volumes.clear();
  held_segments_ = detach_all_segments();
  std::vector<int> kept_descriptors = handover.list_descriptors();
  kept_descriptors.insert(kept_descriptors.end(), {listener_descriptor_, signal_descriptor_});
  for (std::size_t index = 0; index < supervisor_.descriptors.size(); ++index) {
    if (std::ranges::count(kept_descriptors, kFirstDescriptor + static_cast<int>(index)) == 0)
      supervisor_.descriptors[index].reset();
  }
  run_server(*decode_handover(encode_handover(handover)));
}

Status ServerRun::start_instance(bool is_restart) {
  if (workload_.main_volume_id == 0) {
    options_.instance.volumes = {{"main", std::uint64_t{kMainPageCount} * kPageSizeBytes},
                                 {"scratch", std::uint64_t{kScratchPageCount} * kPageSizeBytes}};
  }
  PAGEPOOL_ASSIGN(OpenInstance storage, open_member_instance(options_.instance, options_.group));
  const InstanceConfig config = make_instance_config(options_, storage);
  const PoolRecord pool = storage.pool;
  mark_mappings_as_stopped();
  PreviousMemory previous_memory(storage.paths, storage.record.instance_id);
  if (previous_memory.release_incompatible_chunks(config))
    ++scheduler_.counters["incompatible starts"];
  PAGEPOOL_ASSIGN(InstanceMemory memory,
                  previous_memory.create_memory(config, pool.pool_bytes, pool.pool_bytes));
  PAGEPOOL_ASSIGN(RunningInstance instance,
                  assemble_instance(options_, std::move(storage), std::move(memory)));
  PAGEPOOL_TRY(recover_instance(instance.storage, instance.shared));
  PAGEPOOL_TRY(create_initial_pool(instance.shared, instance.memory.pool.get_range(),
                                   {pool.generation, pool.pool_bytes / config.extent_size_bytes},
                                   previous_memory.get_adopted_extent_count()));
  workload_.history.record_recovery(instance.shared.header->log.recovered_lsn);
  previous_memory.finish_takeover(instance.shared);
  scheduler_.counters["adopted pages"] +=
      instance.shared.header->takeover.adopted_page_count.load();
  scheduler_.counters["inherited pins"] += instance.shared.inherited_pins.size();
  if (config.has_majority_commits()) {
    PAGEPOOL_ASSIGN(instance.host_witness,
                    create_member_witness(instance.storage.paths, instance.shared));
  } else {
    instance.host_witness = create_host_witness(instance);
  }
  instance_ = &instances_.emplace_back(std::move(instance));
  enforce_memory_owners(instance_->shared);
  workload_.instances.push_back(instance_->shared);
  if (!is_group_member()) {
    workload_.shared = instance_->shared;
    if (!is_restart) workload_.refresh_volumes();
  }
  commit_checkers_.emplace_back(*instance_, workload_.history);
  if (config.has_majority_commits()) member_checkers_.emplace_back(*instance_);
  return {};
}

Status ServerRun::run_supervisor(std::optional<Handover> predecessor) {
  if (!predecessor) {
    listener_descriptor_ = listen_on_address({.path = kServerSocketPath})->release();
    signal_descriptor_ = open_signal_descriptor()->release();
    if (is_group_member()) link_socket(kServerSocketPath, kClientSocketPath);
  }
  Listeners listeners;
  listeners.unix_sockets.emplace_back(listener_descriptor_);
  PAGEPOOL_ASSIGN(SocketPair log, create_socket_pair(SOCK_STREAM));
  supervisor_.fault_exposure = FaultExposure::kPauses;
  observe_kills(std::bind_front(&ServerRun::check_kill, this));
  std::optional<LogFailureObserver> stop_observer;
  Supervisor supervisor(
      options_, *instance_, listeners,
      {.signals = FileDescriptor(signal_descriptor_),
       .auxiliaries = {define_idle_logger(log.remote_end.get(), log.local_end.get())},
       .log_descriptor = log.local_end.get(),
       .report_readiness = [this] { is_ready_ = true; },
       .report_stop =
           [&] {
             is_stopping_ = true;
             stop_observer.emplace(workload_);
             mark_mappings_as_stopped();
           },
       .close_log = [&log] { log.local_end.reset(); },
       .start_preflight = start_passing_preflight,
       .predecessor = std::move(predecessor)});
  if (instance_->storage.spare.run_count != 0) ++scheduler_.counters["starts with runs"];
  CheckpointCounter checkpoint_counter(instance_->shared);
  StallChecker stall_checker(workload_, *instance_);
  while (const std::optional<Duration> timeout = supervisor.run_step()) {
    stall_checker.check_processes();
    if (!is_group_member()) check_committed_size(workload_);
    checkpoint_counter.update_counters();
    wait_until_readable(std::array{supervisor.get_event_descriptor()}, *timeout);
    was_shrinking_ = {is_shrinking(), was_shrinking_[0]};
  }
  if (supervisor.get_handover()) execute_successor(*supervisor.get_handover());
  const Status& result = supervisor.get_result();
  const bool reports_log_failure =
      !result && (is_group_member() || workload_.history.allows_io_errors) && stop_observer &&
      (stop_observer->has_log_failed() || stop_observer->has_deposed_primary_lost_writes()) &&
      result.error().message.starts_with("deferred writes may be lost");
  return reports_log_failure ? Status() : result;
}
// NOLINTEND(misc-no-recursion)

void ServerRun::request_restart() {
  if (!is_restarting() && instances_.size() <= kMaxRestartCount)
    instance_->connections.server->requested_restart_number.fetch_add(1);
}

bool ServerRun::is_restarting() const {
  const ScopedAtomicSection section;
  const ServerState& server = *instance_->connections.server;
  return !is_ready_ || instance_->shared.header->restart.has_reached(RestartStage::kRequested) ||
         server.requested_restart_number.load() != server.started_restart_number.load();
}

// A start may fail because of an I/O error, or because a child crashed before it had joined.
void ServerRun::check_exit(const Status& status) {
  if (status) return;
  const bool has_crashed_child =
      std::ranges::any_of(scheduler_.get_processes(), [this](const Process& process) {
        return process.parent == &supervisor_ && process.is_dumping_core;
      });
  SIMULATION_REQUIRE(has_crashed_child || (workload_.history.allows_io_errors &&
                                           status.error().code != ErrorCode::kCorruption),
                     "the instance does not start: {}", status.error().message);
  ++scheduler_.counters["failed starts"];
  scheduler_.fault_rates.io_failure_probability /= 2;
}

bool ServerRun::is_shrinking() const {
  const ScopedAtomicSection section;
  const ResizeOperation operation = instance_->shared.header->resize.operation.load();
  if (!operation.is_grow()) return operation.phase != ResizePhase::kIdle;
  // The rollback of a grow shrinks the usable size.
  return operation.phase == ResizePhase::kRollback &&
         instance_->shared.header->mapping.usable_extent_count.load() >
             operation.old_usable_extent_count;
}

void ServerRun::check_kill(const Process& victim) const {
  if (victim.name == "preflight" ||
      (victim.parent != nullptr &&
       instance_->shared.header->restart.has_reached(RestartStage::kDraining))) {
    return;
  }
  if (victim.parent == nullptr) {
    SIMULATION_REQUIRE(was_shrinking_[0] || was_shrinking_[1] || is_shrinking(),
                       "{} {} was killed although no shrink ran", victim.name, victim.pid);
  } else if (!is_stopping_) {
    SIMULATION_REQUIRE(victim.has_stalled || victim.is_dumping_core,
                       "{} {} was killed although it never stalled", victim.name, victim.pid);
  }
  if (!is_stopping_) ++scheduler_.counters["watchdog kills: " + victim.name];
}

bool ServerRun::is_quiescent() const {
  const ScopedAtomicSection section;
  const SharedState& shared = instance_->shared;
  const ServerState& server = *instance_->connections.server;
  std::size_t slot_count = 0;
  for (const ProcessSlot& slot : shared.get_used_slots()) {
    if (slot.state.load() == SlotState::kFree) continue;
    if (slot.role.load() == Role::kAttached || !slot.liveness.is_held()) return false;
    ++slot_count;
  }
  const auto has_writes = [](const Channel& channel) {
    return channel.completed_count.load() != channel.submitted_count.load();
  };
  return slot_count ==
             server.requested_worker_count.load() + count_running_services(shared.get_config()) &&
         server.connection_count.load() == 1 &&
         std::ranges::none_of(shared.channels.first(shared.header->used_channel_count.load()),
                              has_writes) &&
         std::ranges::none_of(scheduler_.get_processes(), has_fault);
}

void ServerRun::send_stop_signal() { simulation::send_stop_signal(supervisor_); }

void ServerRun::kill_supervisor(bool includes_children) {
  for (Process& process : scheduler_.get_processes()) {
    if (&process == &supervisor_ || (includes_children && process.parent == &supervisor_)) {
      scheduler_.kill_process(process);
    }
  }
}

}  // namespace pagepool::simulation
