#pragma once

#include <array>

#include "access/page_files.h"
#include "locks/lock_segment.h"
#include "platform/host_witness.h"
#include "registry/waker.h"
#include "server/socket_pair.h"
#include "supervisor/instance_memory.h"
#include "supervisor/server_options.h"

namespace pagepool {

// The locks, memory and files of a running instance. The supervisor owns them. A child of fork()
// can use the ids, paths and descriptors, but not the memory.
struct RunningInstance {
  [[nodiscard]] ServiceDescriptors get_service_descriptors() const {
    return {service_events[0].get(), service_events[1].get(), service_events[2].get(),
            service_events[3].get()};
  }
  // Returns the descriptors that every process with a slot needs, in the order of an AttachReply.
  [[nodiscard]] std::vector<int> list_common_descriptors() const;

  OpenInstance storage;
  InstanceMemory memory;
  SharedState shared;
  ConnectionTable connections;
  PageFiles files;
  std::array<FileDescriptor, kServiceCount> service_events;
  // In a group, the connections of other members pass from the local end to the replicator.
  SocketPair peer_sockets;
  std::vector<File> start_token_locks;
  std::optional<LockSegment> previous_lock_table;  // If processes have kept one.
  GroupOptions group;
  HostWitness host_witness;
};

// Opens or creates the data directory, allocates the pool and recovers.
Result<RunningInstance> start_instance(const ServerOptions& options);

// The steps of start_instance() that do not depend on the host, for the simulation.

[[nodiscard]] InstanceConfig make_instance_config(const ServerOptions& options,
                                                  const OpenInstance& storage);

// Opens the descriptors. The result has no frames and no recovered state yet.
Result<RunningInstance> assemble_instance(const ServerOptions& options, OpenInstance storage,
                                          InstanceMemory memory);

}  // namespace pagepool
