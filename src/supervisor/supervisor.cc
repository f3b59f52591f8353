#include "supervisor/supervisor.h"

#include "access/write_fence.h"
#include "base/failpoint.h"
#include "base/log.h"
#include "pool/frame_holder.h"
#include "registry/service.h"
#include "registry/slots.h"
#include "supervisor/acceptor.h"
#include "supervisor/listeners.h"
#include "supervisor/log_pipe.h"
#include "supervisor/orphaned_processes.h"
#include "supervisor/resource_limits.h"
#include "supervisor/roles.h"
#include "supervisor/service_manager.h"
#include "supervisor/signals.h"
#include "supervisor/stall_monitor.h"

namespace pagepool {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(2);
constexpr Duration kFlushTimeout = std::chrono::milliseconds(500);
// A process in uninterruptible sleep can outlast this. The next start waits for its file locks.
constexpr Duration kExitTimeout = std::chrono::seconds(10);

// Otherwise a data file could get descriptor 2, and log records would be written into it.
void open_standard_descriptors() {
  FileDescriptor null_device;
  do {
    std::ignore = null_device.release();
    null_device.reset(::open("/dev/null", O_RDWR));
  } while (null_device.is_valid() && null_device.get() <= STDERR_FILENO);
}

// The kernel chooses the port of an address with port 0.
std::string format_bound_address(SocketAddress address, const FileDescriptor& socket) {
  address.port = get_local_port(socket.get()).value_or(address.port);
  return format_socket_address(address);
}

// Connects the parts of the supervisor and runs its event loop.
class Supervisor {
 public:
  Supervisor(const ServerOptions& options, const RunningInstance& instance, Listeners& listeners,
             LogPipe log_pipe)
      : options_(options),
        shared_(instance.shared),
        server_(*instance.connections.server),
        listeners_(listeners),
        log_pipe_(std::move(log_pipe)),
        waker_(shared_, instance.get_service_descriptors()),
        channels_(shared_, waker_),
        router_(instance, loop_, channels_,
                {.is_responsive = [this](SlotIndex index) { return monitor_.is_responsive(index); },
                 .on_hangup = [this](SlotIndex index) { hangup_slots_.push_back(index); }}),
        handles_(instance, loop_, channels_,
                 [this](SlotIndex index) { hangup_slots_.push_back(index); }),
        processes_(instance, options.passwords, router_,
                   define_auxiliaries(instance, log_pipe_, listeners, options.tls_files),
                   log_pipe_.write_end.get()),
        monitor_(instance, waker_, processes_, router_, handles_) {}

  Status run_instance() {
    PAGEPOOL_ASSIGN(signals_, open_signal_descriptor());
    shared_.header->supervisor_liveness.acquire();
    set_log_descriptor(log_pipe_.write_end.get());
    Status status = serve_clients();
    stop_processes();
    return status;
  }

 private:
  Status serve_clients() {
    PAGEPOOL_ASSIGN(const EventLoop::Watch signal_watch,
                    loop_.watch_descriptor(signals_.get(), [this] { handle_signals(); }));
    while (!processes_.are_all_running()) {
      run_iteration(kRetryInterval);
      if (is_stopping_) return {};
      PAGEPOOL_TRY(processes_.get_first_failure());
    }
    Acceptor acceptor(loop_, router_, handles_, server_);
    PAGEPOOL_TRY(acceptor.watch_listeners(listeners_, options_));
    log_readiness();
    notify_service_manager("READY=1");
    while (!is_stopping_) {
      server_.max_worker_count.store(acceptor.get_max_worker_count());
      run_iteration(kMaxWatchdogInterval);
    }
    return {};
  }

  void log_readiness() const {
    if (listeners_.metrics_socket.is_valid()) {
      log_info("metrics on {}",
               format_bound_address(options_.metrics_address, listeners_.metrics_socket));
    }
    if (listeners_.tls_socket.is_valid()) {
      log_info("TLS on {}", format_bound_address(options_.tls_address, listeners_.tls_socket));
    }
    const CommittedSize size = shared_.header->barrier.committed.load();
    log_info("ready on {}{}: generation {}, pool of {}, {} workers",
             listeners_.tcp_socket.is_valid()
                 ? format_bound_address(options_.listen_address, listeners_.tcp_socket) + " and "
                 : "",
             options_.instance.paths.get_socket_path(), std::uint64_t{size.generation},
             format_size(size.extent_count * kExtentSizeBytes), options_.worker_count);
  }

  void run_iteration(Duration max_sleep) {
    if (get_time() >= next_check_time_) {
      next_check_time_ = get_time() + kMaxWatchdogInterval;
      release_ended_slots(monitor_.check_processes());
      for (const SlotIndex index : monitor_.list_fenced_workers()) router_.abandon_worker(index);
      channels_.collect_drained_channels();
      router_.balance_connections();
      server_.has_crash_loop.store(processes_.has_crash_loop());
    }
    release_ended_slots(std::exchange(hangup_slots_, {}));
    // The connections of an ended worker move before its replacement is forked.
    if (!router_.dispatch_connections()) max_sleep = kRetryInterval;
    if (processes_.adjust_processes()) max_sleep = Duration::zero();
    if (router_.release_closed_buffers()) max_sleep = Duration::zero();
    loop_.dispatch_events(std::min(next_check_time_, get_time() + max_sleep));
  }

  void release_ended_slots(const std::vector<SlotIndex>& candidate_indexes) {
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

  void handle_signals() {
    is_stopping_ |= receive_stop_signal(signals_);
    for (const SlotIndex index : processes_.reap_children()) hangup_slots_.push_back(index);
  }

  void wait_until(Duration timeout, const std::function<bool()>& condition) {
    for (const TimePoint deadline = get_time() + timeout; !condition() && get_time() < deadline;) {
      sleep_for(kRetryInterval);
      handle_signals();
    }
  }

  // Every process can be killed at any instruction, so a clean stop needs no cooperation from them.
  void stop_processes() {
    listeners_.close_sockets();
    notify_service_manager("STOPPING=1");
    processes_.kill_children(
        [](std::string_view name) { return name == get_role_name(Role::kWorker); });
    WriteFence fence(shared_, waker_);
    wait_until(kFlushTimeout, [&] { return fence.is_complete(); });
    // An idle wal_writer then records that the last batch is durable, so recovery reports damage to
    // it.
    sleep_for(kMaxServiceSleep);
    const LogState& log = shared_.header->log;
    wait_until(kFlushTimeout,
               [&] { return log.durable_batch_count.load() == log.recorded_batch_count.load(); });
    processes_.kill_children([](std::string_view name) { return name != kLoggerName; });
    shared_.header->supervisor_liveness.release();
    for (SlotIndex index = 0; index < shared_.get_used_slots().size(); ++index) {
      if (shared_.slots[index].role.load() == Role::kAttached) waker_.wake_slot(index);
    }
    const Atomic<std::int32_t>& logger_pid = server_.auxiliary_processes.front().pid;
    wait_until(kExitTimeout,
               [&] { return processes_.get_child_count() == (logger_pid.load() != 0 ? 1 : 0); });

    log_info("stopped");
    set_log_descriptor(-1);
    log_pipe_.write_end.reset();
    wait_until(kFlushTimeout, [&] { return logger_pid.load() == 0; });
    processes_.kill_child(logger_pid.load());
    wait_until(kFlushTimeout, [&] { return logger_pid.load() == 0; });
  }

  const ServerOptions& options_;
  const SharedState& shared_;
  ServerState& server_;
  Listeners& listeners_;
  LogPipe log_pipe_;
  FileDescriptor signals_;
  EventLoop loop_;
  Waker waker_;
  ChannelAllocator channels_;
  ConnectionRouter router_;
  AttachedHandles handles_;
  ServerProcesses processes_;
  StallMonitor monitor_;
  std::vector<SlotIndex> hangup_slots_;  // Slots whose owners have probably ended.
  TimePoint next_check_time_;
  bool is_stopping_ = false;
};

}  // namespace

Status run_server(const ServerOptions& options) {
  // The start-up is safe against a crash at any point, and has no children yet.
  set_startup_signal_actions();
  open_standard_descriptors();
  PAGEPOOL_TRY(raise_resource_limits(options.worker_count));
  PAGEPOOL_TRY(create_io_engine(options.config.io_backend, /*queue_depth=*/1));
  kill_orphaned_processes(options.instance.paths);
  Listeners listeners;
  PAGEPOOL_TRY(listeners.open_outside_data_directory(options));
  PAGEPOOL_ASSIGN(LogPipe log_pipe, LogPipe::create());
  PAGEPOOL_ASSIGN(const RunningInstance instance, start_instance(options));
  PAGEPOOL_TRY(listeners.open_inside_data_directory(options));
  return Supervisor(options, instance, listeners, std::move(log_pipe)).run_instance();
}

}  // namespace pagepool
