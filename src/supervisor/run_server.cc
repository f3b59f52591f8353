#include "supervisor/run_server.h"

#include "base/log.h"
#include "platform/wait.h"
#include "recovery/borrowed_log_space.h"
#include "recovery/instance_directory.h"
#include "recovery/witness_key.h"
#include "replication/member_directory.h"
#include "storage/witness.h"
#include "supervisor/log_pipe.h"
#include "supervisor/orphaned_processes.h"
#include "supervisor/process_control.h"
#include "supervisor/resource_limits.h"
#include "supervisor/restart/access_revocation.h"
#include "supervisor/restart/start_locks.h"
#include "supervisor/restart/successor.h"
#include "supervisor/roles.h"
#include "supervisor/service_manager.h"
#include "supervisor/signals.h"
#include "supervisor/supervisor.h"

namespace pagepool {
namespace {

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

void log_readiness(const ServerOptions& options, const Listeners& listeners,
                   const SharedState& shared) {
  if (listeners.metrics_socket.is_valid()) {
    log_info("metrics on {}",
             format_bound_address(options.metrics_address, listeners.metrics_socket));
  }
  if (listeners.tls_socket.is_valid()) {
    log_info("TLS on {}", format_bound_address(options.tls_address, listeners.tls_socket));
  }
  const CommittedSize size = shared.header->barrier.committed.load();
  log_info("ready on {}{}: generation {}, pool of {}, {} workers",
           listeners.tcp_socket.is_valid()
               ? format_bound_address(options.listen_address, listeners.tcp_socket) + " and "
               : "",
           options.instance.paths.get_socket_path(), std::uint64_t{size.generation},
           format_size(size.extent_count * kExtentSizeBytes), options.worker_count);
}

Result<RunningInstance> start_witnessed_instance(const ServerOptions& options) {
  // The start creates a missing file, and reports an unreadable one.
  const bool has_witness_file =
      read_witness(options.instance.paths.witness_path).value_or(std::nullopt).has_value();
  PAGEPOOL_ASSIGN(RunningInstance instance, start_instance(options));
  const DataPaths& paths = instance.storage.paths;
  HostWitnessKey key = make_host_witness_key(paths, instance.storage.record.instance_id);
  HostWitnessRecord record{instance.storage.record.start_epoch,
                           instance.shared.header->log.recovered_lsn};
  const bool has_majority_commits = instance.shared.get_config().has_majority_commits();
  if (has_majority_commits) {
    remove_host_witness(key);
    PAGEPOOL_ASSIGN(instance.host_witness, create_member_witness(paths, instance.shared));
  } else if (instance.shared.get_config().is_group_member) {
    remove_host_witness(std::exchange(key, make_member_witness_key(paths, instance.shared)));
    PAGEPOOL_ASSIGN(const WitnessedProgress progress,
                    record_witness_check(paths, instance.shared, has_witness_file));
    record.acknowledged_lsn = progress.acknowledged_lsn;
    const HostWitness configuration =
        HostWitness::create(make_configuration_witness_key(paths, instance.shared),
                            {progress.configuration_number, progress.known_number});
    // Only the mapped file vouches for a disk, so the start need not wait for a sync of this copy.
    if (configuration.is_enabled())
      std::ignore = configuration.replace_copy(progress.known_number, /*is_durable=*/false);
    instance.shared.header->group.has_host_witness = true;
  }
  if (!has_majority_commits) instance.host_witness = HostWitness::create(key, record);
  if (const Status status = record_state_directory(paths); !status)
    log_warning("{}; offline commands may not find the host witness", status.error().message);
  return instance;
}

}  // namespace

Status run_server(ServerOptions options) {
  // The start-up is safe against a crash at any point, and has no children yet.
  set_startup_signal_actions();
  open_standard_descriptors();
  PAGEPOOL_ASSIGN(std::optional<Handover> predecessor, receive_handover());
  // The previous logger runs until this is closed, so a blocked stderr does not delay a restart.
  FileDescriptor previous_log(predecessor ? predecessor->log_descriptor : -1);
  if (predecessor) set_log_descriptor(previous_log.get());
  PAGEPOOL_TRY(raise_resource_limits(options.worker_count));
  PAGEPOOL_TRY(create_io_engine(options.config.io_backend, /*queue_depth=*/1));
  FileDescriptor restart_lock(predecessor ? predecessor->restart_lock_descriptor : -1);
  const bool is_group_revoked = predecessor && is_socket_group_revoked(*predecessor, options);
  Listeners listeners;
  if (predecessor) {
    listeners.inherit_sockets(*predecessor, options);
    options.instance.allow_creation = false;
    options.instance.is_restart = true;
    options.group.previous_peer_passwords = list_previous_peer_passwords(*predecessor, options);
  } else {
    kill_orphaned_processes(options.instance.paths);
  }
  PAGEPOOL_TRY(listeners.open_outside_data_directory(options));
  PAGEPOOL_ASSIGN(LogPipe log_pipe, LogPipe::create());
  PAGEPOOL_ASSIGN(const RunningInstance instance, start_witnessed_instance(options));
  restart_lock.reset();
  if (predecessor && predecessor->memory_holder_pid != 0)
    send_kill_signal(predecessor->memory_holder_pid);
  PAGEPOOL_TRY(run_with_log_space(instance.storage.paths, instance.shared,
                                  [&] { return listeners.open_inside_data_directory(options); }));
  if (predecessor) revoke_connections(*predecessor, options, listeners, is_group_revoked);
  PAGEPOOL_ASSIGN(FileDescriptor signals, open_signal_descriptor());

  const auto report_readiness = [&] {
    log_readiness(options, listeners, instance.shared);
    notify_service_manager("READY=1");
  };
  const auto close_log = [&] {
    set_log_descriptor(-1);
    log_pipe.write_end.reset();
  };
  Supervisor supervisor(
      options, instance, listeners,
      {.signals = std::move(signals),
       .auxiliaries = define_auxiliaries(instance, log_pipe, listeners, options.tls_files),
       .log_descriptor = log_pipe.write_end.get(),
       .report_readiness = report_readiness,
       .report_stop = [] { notify_service_manager("STOPPING=1"); },
       .close_log = close_log,
       .start_preflight = start_preflight,
       .check_start_locks = [&] { return check_start_locks(instance); },
       .predecessor = std::move(predecessor)});
  set_log_descriptor(log_pipe.write_end.get());
  previous_log.reset();
  if (const Status status = instance.shared.header->supervisor_liveness.protect_from_reaper();
      !status)
    log_warning("{}; attached processes may not notice an OOM kill of the supervisor",
                status.error().message);
  while (const std::optional<Duration> timeout = supervisor.run_step()) {
    wait_until_readable(std::array{supervisor.get_event_descriptor()}, *timeout);
  }
  std::optional<Handover>& handover = supervisor.get_handover();
  // A member's next start needs the mapped file; see StoredIdentity::is_witnessed.
  if (!instance.shared.get_config().is_group_member) {
    HostWitness witness = instance.host_witness;
    if (handover) {
      witness.prepare_restart();
    } else {
      witness.store_final_record(instance.shared.header->log.witness.health.load() ==
                                 WitnessHealth::kOk);
    }
  }
  if (!handover) return supervisor.get_result();
  handover->log_descriptor = log_pipe.write_end.get();
  const Result<File> lock = lock_directory_for_restart(instance.storage.paths);
  if (lock) handover->restart_lock_descriptor = lock->get_descriptor();
  return execute_successor(std::move(*handover), instance.shared);
}

}  // namespace pagepool
