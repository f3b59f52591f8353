#include "bench/local_instance.h"

#include <sys/wait.h>

#include <cerrno>
#include <csignal>
#include <filesystem>

#include "base/text.h"
#include "bench/interrupt.h"
#include "platform/clock.h"
#include "platform/file.h"
#include "platform/memory_limits.h"
#include "platform/text_file.h"
#include "server/supervisor/fork_process.h"
#include "storage/data_paths.h"

namespace pagepool::bench {

LocalInstance::~LocalInstance() {
  reap_server();
  std::error_code ignored_error;
  if (!directory_.empty()) std::filesystem::remove_all(directory_, ignored_error);
}

Status LocalInstance::create_server(const BenchOptions& options) {
  std::string directory = options.parent_directory + "/pagepool-bench-XXXXXX";
  if (::mkdtemp(directory.data()) == nullptr) {
    return make_system_error(errno, "cannot create a directory in --temp-dir {}",
                             options.parent_directory);
  }
  directory_ = directory;
  SocketAddress tcp_address{.host = "127.0.0.1"};
  {
    PAGEPOOL_ASSIGN(const FileDescriptor socket, listen_on_address(tcp_address));
    PAGEPOOL_ASSIGN(tcp_address.port, get_local_port(socket.get()));
  }
  address_ = options.transport == Transport::kResp ? tcp_address : get_unix_address();
  const Scale& scale = options.scale;
  const std::uint64_t worker_count = options.worker_count.value_or(
      options.uses_library() ? count_usable_cpus() : scale.process_count);
  const std::uint64_t pool_bytes =
      options.shrinks_first ? scale.large_pool_bytes : scale.small_pool_bytes;
  command_line_ = {options.server_executable,
                   "serve",
                   "--init",
                   fmt::format("--data-dir={}/data", directory_),
                   fmt::format("--listen={}", format_socket_address(tcp_address)),
                   fmt::format("--page-size={}", options.page_size_bytes),
                   fmt::format("--pool-size={}", pool_bytes),
                   fmt::format("--wal-size={}", scale.log_bytes),
                   fmt::format("--workers={}", worker_count)};
  command_line_.insert(command_line_.end(), options.server_arguments.begin(),
                       options.server_arguments.end());
  return start_server();
}

Status LocalInstance::execute_server() const {
  PAGEPOOL_ASSIGN(const File log, File::open_path(get_log_path(), O_WRONLY | O_CREAT | O_APPEND));
  ::dup2(log.get_descriptor(), STDOUT_FILENO);
  ::dup2(log.get_descriptor(), STDERR_FILENO);
  std::vector<char*> arguments(command_line_.size() + 1);
  std::ranges::transform(command_line_, arguments.begin(),
                         [](const std::string& text) { return const_cast<char*>(text.c_str()); });
  ::execv(arguments.front(), arguments.data());
  return make_system_error(errno, "cannot execute {}", command_line_.front());
}

Status LocalInstance::start_server() {
  PAGEPOOL_ASSIGN(pid_,
                  fork_process({"serve", {}, [this] { return execute_server(); }}, STDERR_FILENO));
  const TimePoint deadline = get_time() + std::chrono::minutes(10);
  while (get_time() < deadline) {
    PAGEPOOL_TRY(check_interrupt());
    // Unlike the TCP port, this socket cannot belong to another server.
    Result<Client> client = Client::connect({.address = get_unix_address()});
    if (client && client->run_command({"PING"})) return {};
    if (::waitpid(pid_, nullptr, WNOHANG) == pid_) {
      pid_ = 0;
      break;
    }
    sleep_for(std::chrono::milliseconds(5));
  }
  return make_error(ErrorCode::kUnavailable, "the server did not start: {}", read_log_tail());
}

void LocalInstance::kill_server() const {
  if (pid_ != 0) ::kill(pid_, SIGKILL);
}

void LocalInstance::reap_server() {
  kill_server();
  if (pid_ != 0) ::waitpid(std::exchange(pid_, 0), nullptr, 0);
}

Status LocalInstance::restart_server() {
  reap_server();
  return start_server();
}

Status LocalInstance::restart_with_empty_pool() {
  reap_server();
  PAGEPOOL_TRY(remove_file(DataPaths{directory_ + "/data"}.get_hot_pages_path()));
  return start_server();
}

std::string LocalInstance::read_log_tail() const {
  std::string log = read_text_file(get_log_path(), kGiB).value_or("");
  log.erase(0, log.size() - std::min(log.size(), 4 * kKiB));
  return std::string(trim_whitespace(log));
}

}  // namespace pagepool::bench
