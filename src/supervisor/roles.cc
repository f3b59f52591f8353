#include "supervisor/roles.h"

#include "access/disk_queue.h"
#include "base/failpoint.h"
#include "checkpoint/checkpointer.h"
#include "platform/background_task.h"
#include "replication/majority_replicator.h"
#include "replication/membership/membership_service.h"
#include "replication/replicator.h"
#include "replication/socket_network.h"
#include "resize/coordinator.h"
#include "server/metrics/metrics_server.h"
#include "server/worker/worker.h"
#include "store/store_checkpointer.h"
#include "supervisor/file_monitor/file_monitor.h"
#include "supervisor/scheduling.h"
#include "wal/wal_writer.h"

namespace pagepool {
namespace {

// Returns `descriptors` with those that attach_control_memory() needs.
std::vector<int> add_table_descriptors(const RunningInstance& instance,
                                       std::vector<int> descriptors) {
  std::ranges::copy(instance.shared.table_descriptors, std::back_inserter(descriptors));
  return descriptors;
}

Result<ControlMemory> attach_control_memory(const RunningInstance& instance) {
  return ControlMemory::attach(instance.memory.control.get_segment_id(),
                               instance.shared.table_descriptors, /*is_attached_process=*/false);
}

// Returns only if it fails before the join. The segments stay attached until the process ends, so
// that the kernel can release the slot's liveness lock.
Status run_in_slot(const RunningInstance& instance, SlotIndex slot_index,
                   const std::function<Status(Participant&, Waker&)>& run_role) {
  PAGEPOOL_FAILPOINT("process.after_fork");
  PAGEPOOL_ASSIGN(const ControlMemory control, attach_control_memory(instance));
  const SharedState& shared = control.get_state();
  PAGEPOOL_ASSIGN(const AddressRange pool,
                  AddressRange::reserve(instance.memory.pool.get_range().size()));
  PoolMapping mapping(shared, pool.get_range(), shared.slots[slot_index].role.load());
  Waker waker(shared, instance.get_service_descriptors());
  Participant participant(shared, mapping, slot_index);
  exit_process(run_role(participant, waker));
}

Status run_metrics_role(const RunningInstance& instance, int listener, int retirement_socket) {
  PAGEPOOL_ASSIGN(const ControlMemory control, attach_control_memory(instance));
  const SharedState& shared = control.get_state();
  PAGEPOOL_ASSIGN(
      const auto connections,
      ConnectionMemory::map(instance.memory.connection_file.get(), shared.get_config()));
  return run_metrics_server(listener, retirement_socket, shared, connections.table,
                            instance.storage.paths);
}

Result<std::unique_ptr<Service>> create_member_replicator(Participant& participant, Waker& waker,
                                                          const RunningInstance& instance) {
  const GroupOptions& group = instance.group;
  const DataPaths& paths = instance.storage.paths;
  PAGEPOOL_ASSIGN(auto network,
                  create_socket_network(group, instance.peer_sockets.remote_end.get()));
  if (participant.get_shared_state().get_config().has_majority_commits()) {
    return create_majority_replicator(participant, waker, paths, instance.files, group,
                                      std::move(network));
  }
  return create_replicator(participant, waker, paths, instance.files,
                           {group.name, format_socket_address(group.advertised_address)},
                           std::move(network), [&](DataPath& data_path, ControlLink& link) {
                             return create_membership_service(
                                 participant.get_shared_state(),
                                 [&waker] { waker.wake_service(ServiceId::kReplicator); },
                                 paths.data_directory, group, data_path, link);
                           });
}

ProcessDefinition define_file_monitor(const RunningInstance& instance, const Listeners& listeners) {
  return {
      kFileMonitorName, add_table_descriptors(instance, instance.storage.list_writer_descriptors()),
      [&, baseline = record_file_baseline(instance.storage, instance.shared)]() -> Status {
        PAGEPOOL_TRY(baseline);
        PAGEPOOL_ASSIGN(const ControlMemory control, attach_control_memory(instance));
        run_file_monitor(instance.storage, *baseline, listeners.socket_files, control.get_state());
      }};
}

}  // namespace

constexpr std::array<ServiceDefinition, kServiceCount> kServiceDefinitions = {{
    {Role::kWalWriter, ServiceId::kWalWriter,
     [](Participant& participant, Waker& waker, const RunningInstance& instance) {
       raise_wal_writer_priority();
       request_short_time_slice();
       return create_wal_writer(participant, waker, instance.storage.paths,
                                instance.storage.header_tag, instance.storage.verifies_log,
                                instance.host_witness);
     },
     ProcessKind::kWalWriter,
     [](const SharedState& shared) {
       const DiskQueue queue(shared);  // Its controller, which wakes reads, runs in this process.
       return shared.header->log.unpublished_page_count.load() > 0 ||
              queue.count_reads() > queue.get_limit() ||
              shared.header->volume_operation.is_active.load();
     }},
    {Role::kCheckpointer, ServiceId::kCheckpointer,
     [](Participant& participant, Waker& waker, const RunningInstance& instance) {
       reserve_task_threads();
       const bool has_segments =
           participant.get_shared_state().get_config().has_feature(TestFeature::kSegments);
       return (has_segments ? create_store_checkpointer : create_checkpointer)(
           participant, waker, instance.storage.paths, instance.files);
     },
     ProcessKind::kCheckpointer,
     [](const SharedState& shared) {
       // Writes are admitted at the pace of the checkpoint while the log fills.
       const LogState& log = shared.header->log;
       const Lsn half_full_lsn = log.tail_lsn.load() + shared.get_config().log_block_count / 2;
       return (log.unpublished_page_count.load() > 0 && log.published_lsn.load() > half_full_lsn) ||
              shared.header->volume_operation.is_active.load() ||
              shared.header->store.may_have_unloaded_leaves.load();
     }},
    {Role::kCoordinator, ServiceId::kCoordinator,
     [](Participant& participant, Waker& waker, const RunningInstance& instance) {
       reserve_task_threads();
       return create_coordinator(participant, waker, instance.storage.paths);
     },
     ProcessKind::kCoordinator,
     [](const SharedState& shared) {
       return shared.header->resize.operation.load().phase != ResizePhase::kIdle;
     }},
    {Role::kReplicator, ServiceId::kReplicator,
     [](Participant& participant, Waker& waker, const RunningInstance& instance) {
       raise_wal_writer_priority();
       request_short_time_slice();
       reserve_task_threads();
       return create_member_replicator(participant, waker, instance);
     },
     ProcessKind::kWalWriter,
     // Other members always wait for its leases.
     [](const SharedState& /*shared*/) { return true; }},
}};

const ServiceDefinition& get_service_definition(Role role) {
  return *std::ranges::find(kServiceDefinitions, role, &ServiceDefinition::role);
}

ProcessDefinition define_service(const RunningInstance& instance, const ServiceDefinition& service,
                                 SlotIndex slot_index) {
  ProcessDefinition definition{std::string(get_role_name(service.role)),
                               instance.list_common_descriptors()};
  std::ranges::copy(instance.storage.list_writer_descriptors(),
                    std::back_inserter(definition.descriptors));
  if (service.id == ServiceId::kReplicator)
    definition.descriptors.push_back(instance.peer_sockets.remote_end.get());
  definition.has_lock_releaser = true;
  definition.run = [&instance, &service, slot_index] {
    return run_in_slot(instance, slot_index, [&](Participant& participant, Waker& waker) -> Status {
      PAGEPOOL_ASSIGN(const auto created, service.create_service(participant, waker, instance));
      run_service(*created, service.id, participant, waker);
      exit_process({});  // Background tasks may still refer to the service.
    });
  };
  return definition;
}

ProcessDefinition define_worker(const RunningInstance& instance, SlotIndex slot_index,
                                int wake_pipe, int control_socket, const Passwords& passwords) {
  ProcessDefinition definition{std::string(get_role_name(Role::kWorker)),
                               instance.list_common_descriptors()};
  const int connection_file = instance.memory.connection_file.get();
  definition.descriptors.insert(definition.descriptors.end(),
                                {wake_pipe, control_socket, connection_file});
  definition.run = [=, &instance]() -> Status {
    return run_in_slot(instance, slot_index, [&](Participant& participant, Waker& waker) -> Status {
      lower_worker_priority();
      PAGEPOOL_ASSIGN(
          const auto connections,
          ConnectionMemory::map(connection_file, participant.get_shared_state().get_config()));
      return run_worker({participant, waker, instance.files, connections.table, wake_pipe,
                         control_socket, passwords});
    });
  };
  return definition;
}

std::vector<ProcessDefinition> define_auxiliaries(const RunningInstance& instance,
                                                  const LogPipe& log_pipe,
                                                  const Listeners& listeners,
                                                  const TlsFiles& tls_files) {
  std::vector<ProcessDefinition> definitions = {log_pipe.define_logger(),
                                                define_file_monitor(instance, listeners)};
  const int retirement_socket = listeners.retirement_sockets.remote_end.get();
  if (const int listener = listeners.metrics_socket.get(); listener >= 0) {
    definitions.push_back(
        {kMetricsName,
         add_table_descriptors(
             instance, {instance.memory.connection_file.get(), listener, retirement_socket}),
         [=, &instance] { return run_metrics_role(instance, listener, retirement_socket); }});
  }
  if (const int listener = listeners.tls_socket.get(); listener >= 0) {
    const int socket = listeners.tls_proxy_sockets.remote_end.get();
    definitions.push_back({kTlsProxyName, {listener, retirement_socket, socket}, [=] {
                             return run_tls_proxy(listener, retirement_socket, socket, tls_files);
                           }});
  }
  return definitions;
}

}  // namespace pagepool
