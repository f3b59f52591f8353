#pragma once

#include <optional>
#include <string>

#include "bench/options.h"
#include "platform/child_process.h"

namespace pagepool::bench {

// A `pagepool serve` in --instance-dir or in a new temporary directory. The destructor kills the
// server and removes a temporary directory. The server also dies with the thread that started it.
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
  // Selects the build of the next restart. Requires --restart-executable.
  Status install_executable(const std::string& path);
  // Also removes the list of hot pages that a start would load.
  Status restart_with_empty_pool();

  // The address for the transport of the options.
  [[nodiscard]] const SocketAddress& get_address() const { return address_; }
  // Whether the directory contains the preloaded volume and the record of an earlier run.
  [[nodiscard]] bool is_reused() const { return is_reused_; }
  [[nodiscard]] std::string get_record_path() const { return directory_ + "/record"; }
  // Returns the end of the server's output.
  [[nodiscard]] std::string read_log_tail() const;

 private:
  Status prepare_directory(const BenchOptions& options);
  Status start_server();
  [[nodiscard]] SocketAddress get_unix_address() const {
    return {.path = directory_ + "/data/pagepool.sock"};
  }

  std::string directory_;
  bool is_temporary_ = false;
  bool is_reused_ = false;
  ChildOptions server_options_;
  SocketAddress address_;
  std::optional<ChildProcess> server_;
};

}  // namespace pagepool::bench
