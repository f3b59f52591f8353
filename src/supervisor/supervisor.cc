#include "supervisor/supervisor.h"

#include "base/checksum.h"
#include "base/failpoint.h"
#include "base/log.h"
#include "pool/deferred_pages.h"
#include "pool/frame_holder.h"
#include "recovery/replaced_files.h"
#include "recovery/start_history.h"
#include "registry/pool_chunks.h"
#include "registry/service.h"
#include "registry/slots.h"
#include "resize/resumed_resize.h"
#include "supervisor/log_pipe.h"
#include "supervisor/previous_memory.h"
#include "supervisor/restart/saved_clients.h"
#include "supervisor/roles.h"
#include "supervisor/signals.h"

namespace pagepool {
namespace {

// A restart serves once this many workers run, because a thousand take seconds to start.
constexpr std::uint32_t kRestartWorkerCount = 64;
constexpr Duration kRetryInterval = std::chrono::milliseconds(2);
constexpr Duration kFlushTimeout = std::chrono::milliseconds(500);
// A process in uninterruptible sleep can outlast this. The next start waits for its file locks.
constexpr Duration kExitTimeout = std::chrono::seconds(10);
// Outlasts a disk wait of 30 s. With kExitTimeout it stays below the 90 s that systemd allows.
constexpr Duration kDeferredWriteTimeout = std::chrono::seconds(60);
constexpr Duration kHistoryLoadTimeout = std::chrono::milliseconds(500);

// These need the listeners, or would report the removal of their files.
bool ends_with_listeners(std::string_view name) {
  return name == get_role_name(Role::kWorker) || name == kFileMonitorName || name == kMetricsName ||
         name == kTlsProxyName;
}

}  // namespace

Supervisor::Supervisor(const ServerOptions& options, const RunningInstance& instance,
                       Listeners& listeners, SupervisorEnvironment environment)
    : options_(options),
      instance_(instance),
      listeners_(listeners),
      environment_(std::move(environment)),
      waker_(shared_, instance.get_service_descriptors()),
      channels_(shared_, waker_),
      router_(instance, loop_, channels_,
              {.is_responsive = [this](SlotIndex index) { return monitor_.is_responsive(index); },
               .on_hangup = [this](SlotIndex index) { hangup_slots_.push_back(index); }}),
      handles_(instance, loop_, channels_,
               [this](SlotIndex index) { hangup_slots_.push_back(index); }),
      processes_(instance, options.passwords, router_, environment_.auxiliaries,
                 environment_.log_descriptor),
      monitor_(instance, waker_, processes_, router_, handles_) {
  shared_.header->supervisor_liveness.acquire();
  auto watch = loop_.watch_descriptor(environment_.signals.get(), [this] { handle_signals(); });
  if (watch) {
    signal_watch_ = std::move(*watch);
  } else {
    result_ = Failure(watch.error());
  }
  phase_deadline_ = get_time() + kHistoryLoadTimeout;
  // After a failover, a fence can name an id of another member, or of this one's previous disk.
  const std::string_view address = shared_.header->group.own_address.get_text();
  const InstanceConfig& config = shared_.get_config();
  const std::uint32_t instance_checksum =
      config.is_group_member ? compute_crc32c(std::as_bytes(std::span(config.instance_id))) : 0;
  server_.client_id_epoch.store(
      config.start_epoch + compute_crc32c(std::as_bytes(std::span(address)), instance_checksum));
  if (environment_.predecessor && environment_.predecessor->was_primary)
    shared_.header->group.resumption_deadline.store(get_boot_time() + kPrimaryRestartTimeout);
  if (result_ && environment_.predecessor)
    result_ = restore_clients(*environment_.predecessor, instance, waker_, channels_, router_);
}

std::optional<Duration> Supervisor::run_step() {
  if (phase_ <= Phase::kServing) return serve_clients();
  if (phase_ == Phase::kStopped) return std::nullopt;
  handle_signals();
  if (phase_ < Phase::kEndingProcesses && get_time() < deferred_write_deadline_ &&
      has_volatile_writes()) {
    loop_.dispatch_events(get_time());
    return supervise_processes(kRetryInterval);
  }
  if (get_time() < phase_deadline_ && !is_stop_phase_complete()) return kRetryInterval;
  enter_stop_phase(static_cast<Phase>(static_cast<int>(phase_) + 1));
  return Duration::zero();
}

Duration Supervisor::serve_clients() {
  loop_.dispatch_events(get_time());
  if (phase_ == Phase::kStarting && result_ && !is_stop_requested_) {
    // A restart has clients, so it keeps replacing a failing process, as a serving instance does.
    const Status& status = processes_.get_first_failure();
    if (!environment_.predecessor || shared_.header->is_format_upgrade_pending.load())
      result_ = status;
    const std::uint32_t worker_count = environment_.predecessor ? kRestartWorkerCount : UINT32_MAX;
    const bool is_ready = processes_.are_running(worker_count) &&
                          (get_time() >= phase_deadline_ || !is_resize_state_incomplete());
    if (result_ && (!status || is_ready)) result_ = begin_serving();
  }
  if (is_stop_requested_ || !result_) {
    enter_stop_phase(Phase::kFlushingWrites);
    return Duration::zero();
  }
  if (phase_ == Phase::kStarting) return supervise_processes(kRetryInterval);
  server_.max_worker_count.store(acceptor_->get_max_worker_count());
  const Duration timeout = supervise_processes(kWatchdogInterval);
  handover_ = restart_controller_->run_step();
  if (handover_) {
    release_liveness();
    phase_ = Phase::kStopped;
    return Duration::zero();
  }
  const bool is_restarting = shared_.header->restart.has_reached(RestartStage::kRequested);
  return is_restarting ? std::min(timeout, kRetryInterval) : timeout;
}

Status Supervisor::begin_serving() {
  phase_ = Phase::kServing;
  acceptor_.emplace(loop_, router_, handles_, server_);
  PAGEPOOL_TRY(acceptor_->watch_listeners(listeners_, options_));
  PAGEPOOL_TRY(complete_format_upgrade(instance_.storage.paths, shared_));
  for (const ServiceDefinition& service : kServiceDefinitions) waker_.wake_service(service.id);
  restart_controller_.emplace(options_, instance_, listeners_, waker_, processes_, router_,
                              *acceptor_, environment_.start_preflight,
                              environment_.check_start_locks);
  has_served_ = true;
  environment_.report_readiness();
  if (const std::optional<Handover> predecessor = std::exchange(environment_.predecessor, {})) {
    for (const int descriptor : predecessor->silent_descriptors)
      acceptor_->wait_for_first_byte(FileDescriptor(descriptor));
    complete_restart(*predecessor, server_);
    handle_signals();  // Inherited children may have exited before SIGCHLD was queued.
  }
  return {};
}

Duration Supervisor::supervise_processes(Duration max_sleep) {
  if (get_time() >= next_check_time_) {
    release_ended_slots(monitor_.check_processes());
    next_check_time_ = get_time() + monitor_.get_check_interval();
    channels_.collect_drained_channels();
    router_.balance_connections();
    server_.last_check_time.store(get_time());
    shared_.header->unix_time_offset.store(measure_unix_time_offset());
    server_.has_crash_loop.store(processes_.has_crash_loop());
  }
  release_ended_slots(std::exchange(hangup_slots_, {}));
  for (const SlotIndex index : monitor_.fence_killed_processes()) {
    reclaim_slot_frames(shared_, index);  // No system call writes to a frame.
    processes_.abandon_slot(index);
  }
  if (monitor_.has_unfenced_processes()) max_sleep = kRetryInterval;
  // The connections of an ended worker move before its replacement is forked. Inherited ones wait
  // for several workers, or the first would get them all.
  if (phase_ == Phase::kServing && !router_.dispatch_connections()) max_sleep = kRetryInterval;
  if (processes_.adjust_processes()) max_sleep = Duration::zero();
  answer_chunk_request(shared_, instance_.memory.pool.get_range());
  if (router_.release_closed_buffers()) max_sleep = Duration::zero();
  return std::clamp(next_check_time_ - get_time(), Duration::zero(), max_sleep);
}

void Supervisor::release_ended_slots(const std::vector<SlotIndex>& candidate_indexes) {
  for (const SlotIndex index : candidate_indexes) {
    ProcessSlot& slot = shared_.slots[index];
    if (!has_owner_ended(slot)) continue;
    PAGEPOOL_FAILPOINT("supervisor.before_reclaim");
    reclaim_slot_frames(shared_, index);
    // This closes the wake pipe, whose number nothing can reuse before the slot is free.
    if (slot.role.load() == Role::kAttached) {
      if (!handles_.try_release_slot(index)) continue;
    } else {
      processes_.release_slot(index);
    }
    monitor_.release_slot(index);
    free_slot(slot);
  }
}

void Supervisor::handle_signals() {
  is_stop_requested_ |= receive_stop_signal(environment_.signals);
  const bool had_stopped_process = !processes_.get_stopped_slots().empty();
  for (const SlotIndex index : processes_.reap_children()) hangup_slots_.push_back(index);
  // Its timeout starts at the first check that observes it.
  if (!had_stopped_process && !processes_.get_stopped_slots().empty()) next_check_time_ = {};
}

void Supervisor::release_liveness() {
  shared_.header->supervisor_liveness.release();
  for (SlotIndex index = 0; index < shared_.get_used_slots().size(); ++index) {
    if (shared_.slots[index].role.load() == Role::kAttached) waker_.wake_slot(index);
  }
}

void Supervisor::enter_stop_phase(Phase phase) {
  phase_ = phase;
  Duration timeout = kFlushTimeout;
  switch (phase) {
    case Phase::kFlushingWrites:
      shared_.header->restart.stage.store(RestartStage::kDraining);
      restart_controller_.reset();
      acceptor_.reset();
      environment_.report_stop();
      processes_.suspend_roles(ends_with_listeners);
      listeners_.close_sockets();
      final_writes_.emplace(shared_, waker_);
      deferred_write_deadline_ = get_time() + kDeferredWriteTimeout;
      initial_discarded_lsn_ = shared_.header->deferred.discarded_lsn.load();
      break;
    case Phase::kAwaitingIdleMarker:
      timeout = kMaxServiceSleep;
      break;
    case Phase::kEndingProcesses:
      processes_.kill_children([](std::string_view name) { return name != kLoggerName; });
      release_liveness();
      timeout = kExitTimeout;
      break;
    case Phase::kFlushingLog:
      if (has_served_) result_ = record_log_end();
      release_instance_memory(shared_);
      log_info("stopped");
      environment_.close_log();
      break;
    case Phase::kEndingLogger:
      processes_.kill_child(get_logger_pid());
      break;
    default:
      break;
  }
  phase_deadline_ = get_time() + timeout;
}

Status Supervisor::record_log_end() {
  const DataPaths& paths = instance_.storage.paths;
  // A process that has not exited can hold the lock of the manifest.
  if (have_processes_ended()) {
    if (const Status status = persist_progress(paths, shared_); !status)
      log_warning("cannot record the end of the log: {}", status.error().message);
    persist_stop(paths, shared_);
  }
  if (!has_volatile_writes() &&
      shared_.header->deferred.discarded_lsn.load() == initial_discarded_lsn_) {
    return {};
  }
  return make_error(ErrorCode::kIo,
                    "deferred writes may be lost: the log did not store them within {} of the "
                    "stop; check the disk of '{}'",
                    format_duration(kDeferredWriteTimeout), paths.get_log_path());
}

bool Supervisor::has_volatile_writes() const {
  const DeferredPages pages(shared_);
  return !pages.is_empty() && pages.get_end_lsn() > shared_.header->log.durable_lsn.load();
}

bool Supervisor::is_resize_state_incomplete() const {
  return !shared_.header->resize.history.is_loaded.load() || find_resumed_resize(shared_);
}

bool Supervisor::is_stop_phase_complete() {
  const LogState& log = shared_.header->log;
  switch (phase_) {
    case Phase::kFlushingWrites:
      return final_writes_->is_complete();
    case Phase::kFlushingIdleMarker:
      return log.durable_batch_count.load() == log.recorded_batch_count.load();
    case Phase::kEndingProcesses:
      return have_processes_ended();
    case Phase::kFlushingLog:
    case Phase::kEndingLogger:
      return get_logger_pid() == 0;
    default:
      return false;
  }
}

}  // namespace pagepool
