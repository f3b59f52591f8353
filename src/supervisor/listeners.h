#pragma once

#include <string>
#include <vector>

#include "platform/pinned_path.h"
#include "server/socket_pair.h"
#include "supervisor/server_options.h"

namespace pagepool {

// The listening sockets of a server. The destructor removes the socket files.
class Listeners {
 public:
  Listeners() = default;
  Listeners(const Listeners&) = delete;
  Listeners& operator=(const Listeners&) = delete;
  ~Listeners() { close_sockets(); }

  // Call it before anything is changed, so that an address in use is a harmless error.
  Status open_outside_data_directory(const ServerOptions& options);
  // Call it once the data directory exists and is locked.
  Status open_inside_data_directory(const ServerOptions& options);

  void close_sockets();

  std::vector<FileDescriptor> unix_sockets;
  std::vector<PinnedPath> socket_files;
  FileDescriptor tcp_socket;  // This and the following are invalid unless configured.
  FileDescriptor metrics_socket;
  FileDescriptor tls_socket;
  SocketPair tls_proxy_sockets;  // The proxy passes its connections through the remote end.

 private:
  Status open_unix_socket(const DataPaths& paths, const std::string& path,
                          std::optional<std::uint32_t> group_id);
};

}  // namespace pagepool
