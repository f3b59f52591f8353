#include <poll.h>

#include <filesystem>
#include <memory>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "cli/command_table.h"
#include "cli/output.h"
#include "cli/progress_line.h"
#include "cli/resize_options.h"
#include "fleet/autoscaler.h"
#include "fleet/fleet_control.h"
#include "fleet/fleet_reloader.h"
#include "fleet/hosts_file.h"
#include "fleet/local_fleet.h"
#include "layout/group_state.h"
#include "supervisor/signals.h"

namespace pagepool {
namespace {

using nlohmann::ordered_json;

constexpr Duration kHostsFileInterval = std::chrono::milliseconds(500);

struct FleetSource {
  std::string hosts_path;
  ClientOptions client{.timeout = std::chrono::seconds(3)};  // A healthy host answers within 2 s.
};

// Adds the options that select and reach the hosts, and passes the hosts to `run`.
CommandAction define_fleet_action(
    CLI::App& command, std::uint64_t& concurrency_limit,
    const std::function<Result<ExitCode>(const Fleet&)>& run,
    const std::shared_ptr<FleetSource>& source = std::make_shared<FleetSource>()) {
  add_hosts_option(command, source->hosts_path);
  add_count_option(command, "--concurrency", concurrency_limit,
                   "Hosts to work on at the same time");
  add_duration_option(command, "--timeout", source->client.timeout,
                      "A host that does not answer for this long is unreachable");
  add_credential_options(command, source->client);
  return [=, &concurrency_limit]() -> Result<ExitCode> {
    if (concurrency_limit == 0) return report_usage_error("--concurrency must be at least 1");
    PAGEPOOL_ASSIGN(const Fleet fleet, load_fleet(source->hosts_path, source->client));
    return run(fleet);
  };
}

std::string format_fleet_status(const ordered_json& report) {
  ordered_json rows = report.at("hosts");
  std::uint64_t total_pool_bytes = 0;
  std::size_t answered_count = 0;
  for (ordered_json& row : rows) {
    if (!row.contains("status")) continue;
    const HostStatus status = parse_host_status(row.at("status")).value();
    const std::uint64_t read_count = status.hit_count + status.miss_count;
    row.erase("status");
    if (!status.group.empty()) row.update({{"group", status.group}, {"role", status.role}});
    row["generation"] = status.generation;
    row["pool_bytes"] = status.pool_bytes;
    row["dirty_bytes"] = status.dirty_bytes;
    row["process_count"] = status.process_count;
    if (read_count > 0) row["miss_ratio"] = static_cast<double>(status.miss_count) / read_count;
    if (status.resize_target_bytes) row["resize_target_bytes"] = *status.resize_target_bytes;
    total_pool_bytes += status.pool_bytes;
    ++answered_count;
  }
  const ordered_json& groups = report.at("groups");
  return fmt::format("{}{}{} of {} hosts answered; their pools total {}\n", format_table(rows),
                     groups.empty() ? "" : '\n' + format_table(groups), answered_count, rows.size(),
                     format_size(total_pool_bytes));
}

std::string format_fleet_resize(const ordered_json& report) {
  const ordered_json& hosts = report.at("hosts");
  const std::string table =
      format_columns(hosts, {"address", "outcome", "generation", "pool_bytes", "duration_ms",
                             "estimated_duration_ms", "message"});
  return fmt::format("{}{} of {} hosts succeeded\n", table,
                     hosts.size() - report.at("failed_count").get<std::size_t>(), hosts.size());
}

std::string format_fleet_restart(const ordered_json& report) {
  const ordered_json& hosts = report.at("hosts");
  const auto is_restarted = [](const ordered_json& host) {
    return host.at("outcome") == "restarted";
  };
  return fmt::format("{}{} of {} hosts restarted\n",
                     format_columns(hosts, {"address", "outcome", "previous_version", "version",
                                            "pause_ms", "message"}),
                     std::count_if(hosts.begin(), hosts.end(), is_restarted), hosts.size());
}

ExitCode get_exit_code(const ordered_json& report) {
  const ordered_json& failed_count = report.at("failed_count");
  if (failed_count == 0) return ExitCode::kSuccess;
  return failed_count == report.at("refused_count") ? ExitCode::kRefused : ExitCode::kError;
}

CommandAction define_fleet_update(
    CLI::App& command, std::uint64_t default_concurrency,
    const std::function<ordered_json(const Fleet&, std::size_t, const FleetProgress&)>&
        update_hosts,
    std::string (*format_report)(const ordered_json&)) {
  auto concurrency_limit = std::make_shared<std::uint64_t>(default_concurrency);
  auto is_json = std::make_shared<bool>();
  add_json_flag(command, *is_json);
  const auto run = [=](const Fleet& fleet) -> Result<ExitCode> {
    std::optional<ProgressLine> progress(std::in_place);
    const ordered_json report =
        update_hosts(fleet, *concurrency_limit, [&](std::size_t finished_count) {
          progress->show_text(fmt::format("{} of {} hosts finished", finished_count, fleet.size()));
        });
    progress.reset();
    PAGEPOOL_TRY(print_text(*is_json ? format_json(report) : format_report(report)));
    return get_exit_code(report);
  };
  return define_fleet_action(command, *concurrency_limit, run);
}

std::string format_event(const AutoscaleEvent& event, bool is_json) {
  const std::int64_t unix_time_ms =
      to_milliseconds(std::chrono::system_clock::now().time_since_epoch());
  if (is_json) {
    return format_json({{"unix_time_ms", unix_time_ms},
                        {"address", event.address},
                        {"event", event.type},
                        {"reason_code", event.reason_code},
                        {"pool_bytes", event.pool_bytes},
                        {"target_bytes", event.target_bytes},
                        {"message", event.message}});
  }
  std::string text = fmt::format("{} {} {}", format_field("unix_time_ms", unix_time_ms),
                                 event.address, event.type);
  if (event.pool_bytes != 0) text += ' ' + format_size(event.pool_bytes);
  if (event.target_bytes != event.pool_bytes) text += " -> " + format_size(event.target_bytes);
  if (!event.reason_code.empty()) text += " (" + event.reason_code + ')';
  return escape_control_characters(text + ": " + event.message) + '\n';
}

void add_autoscale_settings(CLI::App& command, AutoscaleSettings& settings) {
  add_ratio_option(command, "--target-miss-ratio", settings.target_miss_ratio,
                   "Fraction of reads that may miss");
  add_size_option(command, "--min-pool-size", settings.min_pool_bytes, "Smallest size of a pool");
  add_size_option(command, "--max-pool-size", settings.max_pool_bytes, "Largest size of a pool");
  add_size_option(command, "--memory-budget", settings.budget_bytes,
                  "Limit on the sum of all pools");
  add_size_option(command, "--memory-reserve", settings.memory_reserve_bytes,
                  "Shrink when a host has less available memory than this");
  add_ratio_option(command, "--pressure-threshold", settings.pressure_threshold,
                   "Shrink when a host stalls on memory for more than this fraction of the time");
  add_duration_option(command, "--pressure-hold", settings.pressure_hold,
                      "Time after memory pressure without a grow");
  add_duration_option(command, "--cooldown", settings.cooldown,
                      "Time between two resizes of a host");
  add_duration_option(command, "--shrink-delay", settings.shrink_delay,
                      "Time for which demand must stay low before a shrink");
}

// Returns false at `deadline`.
bool wait_for_stop_signal(const FileDescriptor& signals,
                          std::chrono::steady_clock::time_point deadline) {
  while (!receive_stop_signal(signals)) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::ignore = wait_for_descriptor(signals.get(), POLLIN, deadline);
  }
  return true;
}

struct AutoscaleCommandOptions : AutoscalerOptions {
  std::optional<Duration> duration;
  SocketAddress metrics_address;
  bool is_json = false;
};

Status check_budget(const AutoscaleSettings& settings, const Fleet& fleet) {
  if (!settings.budget_bytes || *settings.budget_bytes / fleet.size() >= settings.min_pool_bytes) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "--memory-budget is below --min-pool-size times {} hosts", fleet.size());
}

Status run_autoscaler(const AutoscaleCommandOptions& options, const FleetSource& source,
                      const Fleet& initial_fleet) {
  using std::chrono::steady_clock;
  PAGEPOOL_ASSIGN(const FileDescriptor signals, open_signal_descriptor());
  AutoscaleMetrics metrics(options.settings.budget_bytes);
  if (options.metrics_address != SocketAddress()) {
    PAGEPOOL_TRY(metrics.start_server(options.metrics_address));
  }
  Autoscaler autoscaler(options, metrics, [&](const AutoscaleEvent& event) {
    // A closed or full stdout is no reason to stop resizing.
    std::ignore = print_text(format_event(event, options.is_json));
  });
  autoscaler.set_fleet(initial_fleet);

  FleetReloader reloader(initial_fleet, [&]() -> Result<Fleet> {
    PAGEPOOL_ASSIGN(Fleet fleet, load_fleet(source.hosts_path, source.client));
    PAGEPOOL_TRY(check_budget(options.settings, fleet));
    return fleet;
  });
  std::error_code error;
  // A pipe can be read only once.
  const bool can_reload = std::filesystem::is_regular_file(source.hosts_path, error);
  auto now = steady_clock::now();
  const auto end_time = now + std::min(options.duration.value_or(Duration::max()),
                                       steady_clock::time_point::max() - now);
  for (; now < end_time; now = steady_clock::now()) {
    if (wait_for_stop_signal(signals, std::min(end_time, now + kHostsFileInterval))) break;
    if (can_reload && reloader.reload_file()) autoscaler.set_fleet(reloader.get_fleet());
    metrics.set_hosts_file_error(reloader.has_error());
  }
  return {};
}

}  // namespace

CommandAction define_fleet_up_command(CLI::App& command) {
  auto options = std::make_shared<LocalFleetOptions>();
  require_option(add_count_option(command, "--count", options->instance_count,
                                  "Number of instances or groups"));
  add_count_option(command, "--copies", options->copy_count,
                   "Members per group; more than 1 also starts an etcd");
  add_text_option(command, "--data-dir", options->directory,
                  "Directory for the data and logs of all instances");
  add_text_option(command, "--hosts", options->hosts_path,
                  "Hosts file to write; by default hosts.txt in --data-dir");
  add_count_option(command, "--first-port", options->first_port,
                   "Use consecutive ports from this one; by default any free ports");
  add_size_option(command, "--pool-size", options->pool_bytes, "Initial size of each pool");
  add_size_option(command, "--volume-size", options->volume_bytes, "Size of each volume \"main\"");
  add_size_option(command, "--wal-size", options->wal_bytes, "Size of each write-ahead log");
  add_count_option(command, "--workers", options->worker_count, "Worker processes per instance");
  add_text_list_option(command, "serve_options", options->serve_arguments,
                       "After --, more options for each `pagepool serve`");
  return [options]() -> Result<ExitCode> {
    if (options->copy_count == 0 || options->copy_count > kMaxMemberCount) {
      return report_usage_error(fmt::format("--copies must be from 1 to {}", kMaxMemberCount));
    }
    const std::uint64_t max_count = kMaxHostCount / options->copy_count;
    if (options->instance_count == 0 || options->instance_count > max_count) {
      return report_usage_error(fmt::format("--count must be from 1 to {}", max_count));
    }
    options->instance_count *= options->copy_count;
    if (options->first_port > UINT16_MAX + 1 - options->instance_count) {
      return report_usage_error("--first-port and --count give a port above 65535");
    }
    PAGEPOOL_TRY(run_local_fleet(*options));
    return ExitCode::kSuccess;
  };
}

CommandAction define_fleet_status_command(CLI::App& command) {
  auto view = std::make_shared<ViewOptions>();
  auto concurrency_limit = std::make_shared<std::uint64_t>(512);
  add_view_options(command, *view);
  return define_fleet_action(
      command, *concurrency_limit, [=](const Fleet& fleet) -> Result<ExitCode> {
        ordered_json report;
        PAGEPOOL_TRY(print_view(*view, [&] {
          report = collect_fleet_status(fleet, *concurrency_limit);
          return view->is_json ? format_json(report) : format_fleet_status(report);
        }));
        return get_exit_code(report);
      });
}

CommandAction define_fleet_resize_command(CLI::App& command) {
  auto arguments = std::make_shared<ResizeArguments>();
  require_option(add_target_option(command, *arguments, "New size of each pool"));
  add_resize_options(command, "--resize-timeout", *arguments);
  const auto resize = [arguments](const Fleet& fleet, std::size_t concurrency_limit,
                                  const FleetProgress& report_progress) {
    return resize_fleet(fleet, concurrency_limit, *arguments, report_progress);
  };
  return define_fleet_update(command, /*default_concurrency=*/512, resize, format_fleet_resize);
}

CommandAction define_fleet_restart_command(CLI::App& command) {
  return define_fleet_update(command, /*default_concurrency=*/4, restart_fleet,
                             format_fleet_restart);
}

CommandAction define_fleet_autoscale_command(CLI::App& command) {
  auto options = std::make_shared<AutoscaleCommandOptions>();
  auto source = std::make_shared<FleetSource>();
  add_autoscale_settings(command, options->settings);
  add_duration_option(command, "--interval", options->poll_interval,
                      "Time between status requests to a host");
  add_duration_option(command, "--duration", options->duration, "Exit after this time");
  add_listen_option(command, "--metrics-listen", options->metrics_address,
                    "HOST:PORT for /metrics, which needs no password");
  add_flag(command, "--dry-run", options->is_dry_run, "Print the decisions, but resize nothing");
  add_json_flag(command, options->is_json);
  const auto run = [options, source](const Fleet& fleet) -> Result<ExitCode> {
    if (options->settings.min_pool_bytes > options->settings.max_pool_bytes) {
      return report_usage_error("--min-pool-size exceeds --max-pool-size");
    }
    if (options->poll_interval == Duration::zero())
      return report_usage_error("--interval must be positive");
    if (const Status status = check_budget(options->settings, fleet); !status) {
      return report_usage_error(status.error().message);
    }
    PAGEPOOL_TRY(run_autoscaler(*options, *source, fleet));
    return ExitCode::kSuccess;
  };
  return define_fleet_action(command, options->settings.max_concurrent_resizes, run, source);
}

}  // namespace pagepool
