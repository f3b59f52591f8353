#pragma once

#include <string>

#include "platform/child_process.h"
#include "platform/socket.h"

namespace pagepool {

// While it exists, no other server gets the port and answers in place of the expected one.
struct ReservedAddress {
  // With `port` 0, the kernel chooses.
  static Result<ReservedAddress> reserve_loopback_port(std::uint16_t port = 0);

  SocketAddress address;
  FileDescriptor reservation;
};

// An etcd server on loopback, for the groups of `fleet up`.
struct LocalEtcd {
  // Runs the program `etcd` of PATH, with its data and log in `directory`.
  static Result<LocalEtcd> start_server(const std::string& directory);

  std::string url;
  ReservedAddress client_address;
  ReservedAddress peer_address;
  ChildProcess process;
};

}  // namespace pagepool
