#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "base/result.h"
#include "platform/file_descriptor.h"

namespace pagepool {

enum class PeerState : std::uint8_t {
  kWaitingForPeer,  // The peer must send or receive, or it is disconnected after a timeout.
  kIdle,
  kPolling,  // Like kIdle, but it waits for something that causes no event.
  kFinished,
};

// The protocol of one connection from a peer that may be unauthenticated.
class PeerConnection {
 public:
  using DescriptorWatcher = std::function<Status(int descriptor)>;

  virtual ~PeerConnection() = default;

  // Does all work that is possible without blocking. It is called again after any change of the
  // socket, or of a descriptor that was passed to `watch_descriptor`.
  virtual PeerState exchange_data(const DescriptorWatcher& watch_descriptor) = 0;
};

using PeerConnectionFactory = std::function<std::unique_ptr<PeerConnection>(FileDescriptor)>;

// Serves the connections of `listener` until an error, or shutdown(2) of it. At
// `max_connection_count`, a new connection replaces the one that has waited longest for its peer,
// or is closed. Once `retirement_socket`, unless it is -1, becomes readable, it closes `listener`,
// and returns after the last connection.
Status serve_peers(int listener, int retirement_socket, std::size_t max_connection_count,
                   const PeerConnectionFactory& create_connection);

}  // namespace pagepool
