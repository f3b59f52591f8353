#include <CLI/CLI.hpp>
#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "cli/command_table.h"
#include "cli/huge_page_option.h"
#include "cli/options.h"
#include "cli/output.h"
#include "cli/state_directory_options.h"
#include "platform/memory_limits.h"
#include "supervisor/host_check/host_check.h"

namespace pagepool {
namespace {

constexpr std::uint64_t kMaxWriteRate = 100'000'000;

struct CheckHostArguments {
  ServerOptions options;
  std::optional<std::uint64_t> worker_count;
  std::optional<std::uint64_t> process_count;
  PlannedLoad load;
  std::uint64_t page_size_bytes = options.config.page_size_bytes;
  bool is_json = false;
};

const char* get_outcome_name(CheckOutcome outcome) {
  return std::array{"ok", "warning", "failed"}[static_cast<std::size_t>(outcome)];
}

std::string format_checks_as_text(const std::vector<HostCheck>& checks) {
  std::string text;
  for (const HostCheck& check : checks) {
    text += fmt::format("{:8} {:14} {}\n", get_outcome_name(check.outcome), check.name,
                        escape_control_characters(check.message));
    if (check.outcome != CheckOutcome::kOk) text += fmt::format("{:>23} {}\n", "->", check.remedy);
  }
  return text;
}

std::string format_checks_as_json(const std::vector<HostCheck>& checks) {
  nlohmann::ordered_json report;
  for (const HostCheck& check : checks) {
    report[check.name] = {{"outcome", get_outcome_name(check.outcome)}, {"message", check.message}};
    if (check.outcome != CheckOutcome::kOk) report[check.name]["remedy"] = check.remedy;
  }
  return format_json(report);
}

Result<ExitCode> run_check_host_command(const CheckHostArguments& arguments) {
  ServerOptions options = arguments.options;
  options.worker_count = arguments.worker_count.value_or(std::clamp<std::uint64_t>(
      arguments.process_count.value_or(UINT64_MAX), 1, count_usable_cpus()));
  if (const Status status = validate_server_options(options); !status) {
    return report_usage_error(escape_control_characters(status.error().message));
  }
  const std::uint64_t process_count = arguments.process_count.value_or(options.worker_count);
  if (process_count < options.worker_count || process_count > options.config.slot_capacity) {
    return report_usage_error(fmt::format("invalid --processes {}: expected {} (--workers) to {}",
                                          process_count, options.worker_count,
                                          options.config.slot_capacity));
  }
  if (!is_valid_page_size(arguments.page_size_bytes)) {
    return report_usage_error("invalid --page-size: expected 4KiB, 8KiB, 16KiB or 32KiB");
  }
  options.config.page_size_bytes = arguments.page_size_bytes;
  PlannedLoad load = arguments.load;
  load.process_count = process_count;
  if (load.written_pages_per_second > kMaxWriteRate) {
    return report_usage_error(
        fmt::format("invalid --write-rate {}: expected at most {} pages per second",
                    load.written_pages_per_second, kMaxWriteRate));
  }
  PAGEPOOL_ASSIGN(std::vector<HostCheck> checks, check_host_resources(options, load));
  std::ranges::move(check_host_disk(options.instance.paths, options.config.shared_flush),
                    std::back_inserter(checks));
  PAGEPOOL_TRY(print_text(arguments.is_json ? format_checks_as_json(checks)
                                            : format_checks_as_text(checks)));
  const bool has_failure =
      std::ranges::count(checks, CheckOutcome::kFailed, &HostCheck::outcome) != 0;
  return has_failure ? ExitCode::kError : ExitCode::kSuccess;
}

}  // namespace

CommandAction define_check_host_command(CLI::App& command) {
  const auto arguments = std::make_shared<CheckHostArguments>();
  ServerOptions& options = arguments->options;
  options.instance.paths.data_directory = ".";
  add_size_option(command, "--pool-size", options.pool_bytes,
                  "Largest size that the pool will have (default: 1 GiB)");
  add_size_option(command, "--max-pool-size", options.max_pool_bytes, "As for pagepool serve");
  add_huge_page_option(command, options.huge_pages);
  add_count_option(command, "--processes", arguments->process_count,
                   "Workers and attached processes together (default: --workers)");
  add_count_option(command, "--workers", arguments->worker_count,
                   "Number of worker processes (default: one per CPU)");
  add_text_option(command, "--data-dir", options.instance.paths.data_directory,
                  "Existing directory on the disk to measure");
  add_state_directory_options(command, options);
  add_text_option(command, "--witness-file", options.instance.paths.witness_path,
                  "Check that this path is on another file system than --data-dir");
  CLI::Option* data_size =
      add_size_option(command, "--data-size", arguments->load.data_bytes,
                      "Size of all volumes; also checks the memory, log and spare space for that");
  for (CLI::Option* option :
       {add_count_option(command, "--write-rate", arguments->load.written_pages_per_second,
                         "Pages written per second"),
        add_size_option(command, "--wal-size", options.instance.log_size_bytes,
                        "Size of the log (default: 60 s of writes)"),
        add_size_option(command, "--spare-size", options.config.spare_bytes,
                        "As for pagepool serve"),
        add_size_option(command, "--page-size", arguments->page_size_bytes,
                        "As for pagepool serve")}) {
    option->needs(data_size);
  }
  add_json_flag(command, arguments->is_json);
  return [arguments] { return run_check_host_command(*arguments); };
}

}  // namespace pagepool
