#pragma once

#include <cstdint>

#include "access/page_files.h"
#include "base/result.h"
#include "layout/connection_table.h"
#include "registry/participant.h"
#include "registry/waker.h"
#include "server/commands/passwords.h"

namespace pagepool {

enum class WorkerMessageType : std::uint32_t {
  // From the supervisor.
  kAssignConnection,   // With the socket. Any previous owner has ended, or has released it.
  kReleaseConnection,  // For balancing. Answered by kConnectionReleased, unless it has closed.
  kExit,               // The worker leaves its slot; its connections stay open for a successor.
  // From a worker.
  kConnectionClosed,    // Its channel may still have incomplete requests.
  kConnectionReleased,  // The worker no longer uses the connection.
  kWorkerCountChanged,  // See ServerState::requested_worker_count.
  kDisconnectClient,    // Shuts down the socket of a connection, which any worker may own.
};

// One packet on the control socket.
struct WorkerMessage {
  WorkerMessageType type;
  ChannelIndex channel_index = 0;
  std::uint64_t accept_sequence = 0;  // For kDisconnectClient, because channels are reused.
};

struct WorkerResources {
  Participant& participant;
  Waker& waker;
  const PageFiles& files;
  const ConnectionTable& connections;
  int wake_pipe;       // Of the participant's slot.
  int control_socket;  // SOCK_SEQPACKET, non-blocking.
  Passwords passwords;
};

// Serves connections until kExit or the end of the control socket, and then leaves the slot.
// The worker sets Channel::owner_slot_index and repeats a predecessor's notifications.
//
// An idle worker sleeps without a timeout. Waker::wake_slot() always causes another step. Unread
// bytes in a client's socket do not imply a stall: the worker applies backpressure.
Status run_worker(const WorkerResources& resources);

}  // namespace pagepool
