#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "platform/file.h"
#include "platform/pinned_path.h"
#include "server/socket_pair.h"
#include "supervisor/restart/handover.h"
#include "supervisor/server_options.h"

namespace pagepool {

// The listening sockets of a server. The destructor removes the socket files.
class Listeners {
 public:
  Listeners() = default;
  Listeners(const Listeners&) = delete;
  Listeners& operator=(const Listeners&) = delete;
  ~Listeners() { close_sockets(); }

  // Takes the sockets of `handover`, and closes those whose addresses `options` no longer has.
  void inherit_sockets(const Handover& handover, const ServerOptions& options);
  // Call it before anything is changed, so that an address in use is a harmless error.
  Status open_outside_data_directory(const ServerOptions& options);
  // Call it once the data directory exists and is locked.
  Status open_inside_data_directory(const ServerOptions& options);

  // A socket whose file was replaced has no address, so no successor inherits it.
  [[nodiscard]] std::vector<SavedListener> list_saved_listeners() const;
  void close_sockets();

  std::vector<FileDescriptor> unix_sockets;
  std::vector<PinnedPath> socket_files;
  FileDescriptor tcp_socket;  // This and the following are invalid unless configured.
  FileDescriptor metrics_socket;
  FileDescriptor tls_socket;
  SocketPair tls_proxy_sockets;  // The proxy passes its connections through the remote end.
  // A restart closes the local end, which makes the metrics and tls_proxy processes stop accepting.
  SocketPair retirement_sockets;
  std::vector<SavedListener> open_listeners;

 private:
  Result<FileDescriptor> open_socket(const SocketAddress& address, std::string_view option);
  Status open_unix_socket(const DataPaths& paths, const std::string& path,
                          std::optional<std::uint32_t> group_id);

  // By SavedListener::address, which several can share if its port is 0.
  std::multimap<std::string, FileDescriptor> inherited_sockets_;
  std::optional<File> starting_socket_file_;  // Listens during the recovery.
};

// Fails unless a server that inherits `running_listeners` could listen as `options` says.
Status check_new_listeners(const ServerOptions& options,
                           std::span<const SavedListener> running_listeners);

}  // namespace pagepool
