#include "fleet/soak.h"

#include <algorithm>
#include <filesystem>

#include "base/log.h"
#include "fleet/hosts_file.h"
#include "fleet/signal_waiter.h"
#include "platform/child_process.h"

namespace pagepool {
namespace {

Status create_output_directory(const std::string& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) return make_system_error(error.value(), "cannot create directory {}", path);
  if (std::filesystem::is_empty(path, error)) return {};
  return make_error(ErrorCode::kAlreadyExists,
                    "directory {} is not empty; remove it or choose another --output-dir", path);
}

void wait_for_runs(std::vector<ChildProcess>& runs, const SignalWaiter& signals,
                   const std::function<void(const std::string& text)>& report_progress) {
  const auto start_time = std::chrono::steady_clock::now();
  const auto is_running = [](ChildProcess& run) { return !run.poll_exit_code(); };
  while (const auto running_count = std::ranges::count_if(runs, is_running)) {
    report_progress(fmt::format("{} of {} hosts are under load after {:.0f} s", running_count,
                                runs.size(),
                                to_seconds(std::chrono::steady_clock::now() - start_time)));
    if (signals.wait_for_exit_signal(std::chrono::seconds(5))) {
      for (const ChildProcess& run : runs) run.request_exit();
    }
  }
}

}  // namespace

Result<std::vector<std::string>> run_soak(
    const SoakOptions& options,
    const std::function<void(const std::string& text)>& report_progress) {
  PAGEPOOL_ASSIGN(const std::vector<ListedHost> hosts, read_hosts_file(options.hosts_path));
  PAGEPOOL_TRY(create_output_directory(options.output_directory));
  const SignalWaiter signals;
  std::vector<std::string> report_paths;
  std::vector<ChildProcess> runs;
  for (const ListedHost& host : hosts) {
    const std::string path_prefix =
        fmt::format("{}/host-{}", options.output_directory, runs.size());
    report_paths.push_back(path_prefix + ".json");
    std::vector<std::string> arguments{"bench", "--server=" + format_socket_address(host.address),
                                       "--report=" + report_paths.back()};
    arguments.insert(arguments.end(), options.bench_arguments.begin(),
                     options.bench_arguments.end());
    PAGEPOOL_ASSIGN(ChildProcess run, ChildProcess::spawn({.arguments = arguments,
                                                           .log_path = path_prefix + ".log"}));
    runs.push_back(std::move(run));
  }
  wait_for_runs(runs, signals, report_progress);
  for (std::size_t index = 0; index < runs.size(); ++index) {
    if (runs[index].poll_exit_code() == 0) continue;
    log_warning("the load on {} {}", format_socket_address(hosts[index].address),
                runs[index].describe_exit());
  }
  return report_paths;
}

}  // namespace pagepool
