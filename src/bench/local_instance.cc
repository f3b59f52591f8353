#include "bench/local_instance.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "bench/interrupt.h"
#include "client/control.h"
#include "platform/clock.h"
#include "platform/file.h"
#include "platform/memory_limits.h"
#include "platform/shared_memory.h"
#include "platform/text_file.h"
#include "recovery/witness_key.h"
#include "storage/data_paths.h"
#include "storage/manifest.h"
#include "supervisor/segment_file.h"

namespace pagepool::bench {
namespace {

constexpr Duration kExitTimeout = std::chrono::minutes(1);

// A start would take over the cache while a killed process still has it attached.
Status wait_until_detached(const DataPaths& paths) {
  PAGEPOOL_ASSIGN(const std::vector<int> segment_ids, read_segment_file(paths));
  const TimePoint deadline = get_time() + kExitTimeout;
  while (std::ranges::any_of(segment_ids, [](int id) { return query_segment(id).has_value(); })) {
    PAGEPOOL_TRY(check_interrupt());
    if (get_time() > deadline) {
      return make_error(ErrorCode::kTimeout,
                        "cannot empty the pool: a process still has it attached {} after "
                        "the server was killed",
                        format_duration(kExitTimeout));
    }
    sleep_for(std::chrono::milliseconds(1));
  }
  return {};
}

}  // namespace

LocalInstance::~LocalInstance() {
  server_.reset();
  if (!is_temporary_) return;
  const DataPaths paths{directory_ + "/data"};
  if (const Result<Manifest> manifest = read_manifest(paths))
    remove_host_witness(make_host_witness_key(paths, manifest->instance.instance_id));
  std::error_code ignored_error;
  std::filesystem::remove_all(directory_, ignored_error);
}

Status LocalInstance::prepare_directory(const BenchOptions& options) {
  if (!options.instance_directory.empty()) {
    directory_ = options.instance_directory;
    is_reused_ = ::access(get_record_path().c_str(), F_OK) == 0;
    if (is_reused_ || ::mkdir(directory_.c_str(), 0700) == 0) return {};
    return make_system_error(
        errno, "--instance-dir {} has no record of an earlier run, and cannot be created",
        directory_);
  }
  std::string directory = options.parent_directory + "/pagepool-bench-XXXXXX";
  if (::mkdtemp(directory.data()) == nullptr) {
    return make_system_error(errno, "cannot create a directory in --temp-dir {}",
                             options.parent_directory);
  }
  directory_ = directory;
  is_temporary_ = true;
  return {};
}

Status LocalInstance::create_server(const BenchOptions& options) {
  PAGEPOOL_TRY(prepare_directory(options));
  SocketAddress tcp_address{.host = "127.0.0.1"};
  PAGEPOOL_ASSIGN(const FileDescriptor port_reservation, bind_to_address(tcp_address));
  PAGEPOOL_ASSIGN(tcp_address.port, get_local_port(port_reservation.get()));
  address_ = options.transport == Transport::kResp ? tcp_address : get_unix_address();
  const Scale& scale = options.scale;
  const std::uint64_t worker_count = options.worker_count.value_or(
      options.uses_library() ? count_usable_cpus() : scale.process_count);
  const std::uint64_t pool_bytes =
      options.shrinks_first ? scale.large_pool_bytes : scale.small_pool_bytes;
  std::vector<std::string> arguments = {
      "serve",
      "--init",
      fmt::format("--data-dir={}/data", directory_),
      fmt::format("--listen={}", format_socket_address(tcp_address)),
      fmt::format("--page-size={}", options.page_size_bytes),
      fmt::format("--pool-size={}", pool_bytes),
      fmt::format("--wal-size={}", scale.log_bytes),
      fmt::format("--workers={}", worker_count)};
  if (scale.spare_bytes != 0) {
    arguments.push_back(fmt::format("--spare-size={}", scale.spare_bytes));
  }
  arguments.insert(arguments.end(), options.server_arguments.begin(),
                   options.server_arguments.end());
  server_options_ = {.executable_path = options.server_executable,
                     .arguments = std::move(arguments),
                     .log_path = directory_ + "/server.log",
                     .exit_signal = SIGKILL};
  if (!options.restart_executable.empty())
    PAGEPOOL_TRY(install_executable(options.server_executable));
  if (!is_reused_) return start_server();
  PAGEPOOL_TRY(restart_with_empty_pool());
  // The server starts with the size at which the earlier run ended.
  PAGEPOOL_TRY(run_long_command({.address = get_unix_address()}, make_resize_command({pool_bytes}),
                                std::chrono::seconds(1)));
  return {};
}

Status LocalInstance::install_executable(const std::string& path) {
  server_options_.executable_path = directory_ + "/pagepool";
  PAGEPOOL_TRY(remove_file(server_options_.executable_path));
  std::error_code error;
  const std::filesystem::path target_path = std::filesystem::canonical(path, error);
  if (!error) std::filesystem::create_symlink(target_path, server_options_.executable_path, error);
  if (error) return make_system_error(error.value(), "cannot link to the executable {}", path);
  return {};
}

Status LocalInstance::start_server() {
  PAGEPOOL_ASSIGN(ChildProcess server, ChildProcess::spawn(server_options_));
  server_.emplace(std::move(server));
  const TimePoint deadline = get_time() + std::chrono::minutes(10);
  while (get_time() < deadline) {
    PAGEPOOL_TRY(check_interrupt());
    // Unlike the TCP port, this socket cannot belong to another server.
    Result<Client> client = Client::connect({.address = get_unix_address()});
    if (client && client->run_command({"PING"})) return {};
    if (server_->poll_exit_code()) break;
    sleep_for(std::chrono::milliseconds(5));
  }
  return make_error(ErrorCode::kUnavailable, "the server did not start: {}", read_log_tail());
}

void LocalInstance::kill_server() const {
  if (server_) server_->request_exit();
}

Status LocalInstance::restart_server() {
  server_.reset();
  return start_server();
}

Status LocalInstance::restart_with_empty_pool() {
  const bool was_running = server_.has_value();
  server_.reset();
  const DataPaths paths{directory_ + "/data"};
  // Without a server of this run, the ids in the segment file may be those of an earlier boot.
  if (was_running) PAGEPOOL_TRY(wait_until_detached(paths));
  PAGEPOOL_TRY(remove_file(paths.get_hot_pages_path()));
  return start_server();
}

std::string LocalInstance::read_log_tail() const {
  std::string log = read_text_file(server_options_.log_path, kGiB).value_or("");
  log.erase(0, log.size() - std::min(log.size(), 4 * kKiB));
  return std::string(trim_whitespace(log));
}

}  // namespace pagepool::bench
