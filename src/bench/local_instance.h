#pragma once

#include <optional>
#include <string>

#include "bench/options.h"
#include "platform/child_process.h"

namespace pagepool::bench {

// A `pagepool serve` in a new temporary directory. The destructor kills the server and removes the
// directory. The server also dies with the thread that started it.
class LocalInstance {
 public:
  LocalInstance() = default;
  LocalInstance(const LocalInstance&) = delete;
  ~LocalInstance();

  // Returns once the server answers, as does restart_server().
  Status create_server(const BenchOptions& options);
  // Sends SIGKILL to the supervisor, whose children receive the same. Any thread may call it.
  void kill_server() const;
  Status restart_server();
  // Also removes the list of hot pages that a start would load.
  Status restart_with_empty_pool();

  // The address for the transport of the options.
  [[nodiscard]] const SocketAddress& get_address() const { return address_; }
  // Returns the end of the server's output.
  [[nodiscard]] std::string read_log_tail() const;

 private:
  Status start_server();
  [[nodiscard]] SocketAddress get_unix_address() const {
    return {.path = directory_ + "/data/pagepool.sock"};
  }

  std::string directory_;
  ChildOptions server_options_;
  SocketAddress address_;
  std::optional<ChildProcess> server_;
};

}  // namespace pagepool::bench
