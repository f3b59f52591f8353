#pragma once

#include <sys/socket.h>

#include <array>
#include <cerrno>

#include "base/result.h"
#include "platform/file_descriptor.h"

namespace pagepool {

struct SocketPair {
  FileDescriptor local_end;
  FileDescriptor remote_end;
};

// Returns connected, non-blocking Unix sockets. `type` is SOCK_STREAM or SOCK_SEQPACKET.
inline Result<SocketPair> create_socket_pair(int type) {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return make_system_error(errno, "cannot create a socket pair");
  }
  return SocketPair{FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

}  // namespace pagepool
