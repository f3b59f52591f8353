#include "supervisor/restart/saved_clients.h"

#include "platform/memory_file.h"
#include "resize/resumed_resize.h"
#include "supervisor/restart/saved_connection.h"

namespace pagepool {
namespace {

SavedResize save_resize(const RunningInstance& instance) {
  const ResizeOperation operation = find_resumed_resize(instance.shared)
                                        .value_or(instance.shared.header->resize.operation.load());
  // The next instance decides on an automatic resize itself.
  if (operation.phase == ResizePhase::kIdle || operation.is_automatic()) return {};
  const ChannelIndex index = operation.channel_index;
  const bool is_awaited =
      instance.shared.channels[index].mailbox.completed_count.load() == operation.request_position;
  return {.size_bytes = operation.request.size_bytes,
          .deadline_ns = operation.get_deadline().time_since_epoch().count(),
          .generation = operation.old_size.generation,
          .request_id = std::string(operation.request.request_id.get_text()),
          .is_asynchronous = operation.request.is_asynchronous,
          .accept_sequence =
              is_awaited ? instance.connections.records[index].accept_sequence.load() : 0};
}

// The connection that waits on the channel, if any, sees this as its own submission.
void submit_saved_resize(const SharedState& shared, const Waker& waker, ChannelIndex index,
                         const SavedResize& saved) {
  const TimePoint now = get_time();
  const Duration timeout = std::max(TimePoint(Duration(saved.deadline_ns)) - now, Duration::zero());
  const ResizeRequest request{.is_asynchronous = saved.is_asynchronous,
                              .is_resumed = true,
                              .size_bytes = saved.size_bytes,
                              .timeout = timeout,
                              .expected_generation = saved.generation,
                              .request_id = RequestId(saved.request_id)};
  shared.header->resize.resumed_operation = {
      .phase = ResizePhase::kPrepare,
      .request = request,
      .channel_index = index,
      .request_position = shared.channels[index].mailbox.completed_count.load(),
      .old_size = shared.header->barrier.committed.load(),
      .target_extent_count = saved.size_bytes / shared.get_config().extent_size_bytes,
      .start_time = now,
      .timeout = timeout};
  submit_control_request(shared, waker, index, ServiceId::kCoordinator, /*tag=*/0, request);
}

}  // namespace

void save_clients(const RunningInstance& instance, const ConnectionRouter& router,
                  Handover& handover) {
  const ConnectionTable& table = instance.connections;
  handover.worker_count = table.server->requested_worker_count.load();
  handover.client_id_epoch = table.server->client_id_epoch.load();
  handover.accepted_connection_count = table.server->accepted_connection_count.load();
  handover.buffer_descriptor = instance.memory.connection_file.get();
  handover.buffer_file_size_bytes =
      table.buffers.data() - reinterpret_cast<const char*>(table.server) +
      instance.shared.header->used_channel_count.load() * ConnectionTable::kBufferStrideBytes;
  handover.resize = save_resize(instance);
  for (const auto& [index, socket] : router.get_sockets()) {
    if (!table.records[index].is_closed.load())
      handover.connections.push_back(save_connection(instance, index, socket.get()));
  }
}

Status restore_clients(const Handover& handover, const RunningInstance& instance,
                       const Waker& waker, ChannelAllocator& channels, ConnectionRouter& router) {
  const FileDescriptor buffer_file(handover.buffer_descriptor);
  PAGEPOOL_ASSIGN(const AddressRange buffers,
                  AddressRange::reserve(handover.buffer_file_size_bytes));
  PAGEPOOL_TRY(map_memory_file(buffer_file.get(), buffers.get_range()));
  const auto add_connection = [&](const SavedConnection& saved) {
    const auto index = router.add_connection(FileDescriptor(saved.descriptor), saved.access_level);
    if (index) restore_connection(instance, *index, saved, buffers.get_range());
    return index;
  };

  // The coordinator visits the channels in order, so no other request overtakes the resize.
  const SavedResize& resize = handover.resize;
  if (resize.size_bytes != 0) {
    const auto waiter = std::ranges::find(handover.connections, resize.accept_sequence,
                                          &SavedConnection::accept_sequence);
    const bool has_waiter = waiter != handover.connections.end();
    if (const auto index = has_waiter ? add_connection(*waiter) : channels.allocate_channel()) {
      submit_saved_resize(instance.shared, waker, *index, resize);
      if (!has_waiter) channels.release_channel(*index);
    }
  }
  for (const SavedConnection& saved : handover.connections) {
    if (saved.accept_sequence != resize.accept_sequence) add_connection(saved);
  }

  ServerState& server = *instance.connections.server;
  server.client_id_epoch.store(handover.client_id_epoch);
  server.accepted_connection_count.store(handover.accepted_connection_count);
  // The count of POOL.WORKERS stays unless --workers has changed.
  server.requested_worker_count.compare_and_swap(handover.configured_worker_count,
                                                 handover.worker_count);
  return {};
}

}  // namespace pagepool
