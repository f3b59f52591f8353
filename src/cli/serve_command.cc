#include <grp.h>

#include <CLI/CLI.hpp>

#include "base/log.h"
#include "cli/command_table.h"
#include "cli/config_file.h"
#include "cli/group_arguments.h"
#include "cli/huge_page_option.h"
#include "cli/options.h"
#include "cli/output.h"
#include "cli/state_directory_options.h"
#include "platform/memory_limits.h"
#include "platform/state_directory.h"
#include "supervisor/restart/preflight.h"
#include "supervisor/restart/successor.h"
#include "supervisor/run_server.h"

namespace pagepool {
namespace {

struct ServeArguments {
  ServerOptions options;
  std::vector<std::string> volumes;
  std::optional<std::uint64_t> page_size_bytes;
  std::uint64_t checkpoint_start_percent = InstanceConfig().checkpoint_start_percent;
  std::string socket_group;
  std::string config_path;
  std::optional<std::uint64_t> handover_descriptor;
};

template <typename Value>
void add_choice_option(CLI::App& command, const std::string& name, Value& value,
                       const std::vector<std::pair<std::string, Value>>& choices,
                       const std::string& description) {
  const std::string names = CLI::detail::join(
      choices, [](const auto& choice) { return choice.first; }, "|");
  const auto store_value = [=, &value](const std::string& text) {
    const auto choice = std::ranges::find(choices, CLI::detail::to_lower(text),
                                          &std::pair<std::string, Value>::first);
    if (choice == choices.end()) {
      throw CLI::ValidationError(name, fmt::format("invalid value '{}': expected {}",
                                                   escape_control_characters(text), names));
    }
    value = choice->second;
  };
  command.add_option_function<std::string>(name, store_value, description)
      ->type_name(names)
      ->default_str(
          std::ranges::find(choices, value, &std::pair<std::string, Value>::second)->first);
}

void add_storage_options(CLI::App& command, ServeArguments& arguments) {
  InstanceOptions& instance = arguments.options.instance;
  add_text_option(command, "--data-dir", instance.paths.data_directory,
                  "Directory of the instance (required)")
      ->type_name("DIR");
  add_flag(command, "--init", instance.allow_creation,
           "Create the instance if the directory is empty or missing");
  add_text_list_option(command, "--volume", arguments.volumes,
                       "Create this volume unless it exists")
      ->type_name("NAME=SIZE");
  add_size_option(command, "--page-size", arguments.page_size_bytes,
                  "Page size of a new instance (default: 8 KiB)");
  add_size_option(command, "--wal-size", instance.log_size_bytes,
                  "Size of the write-ahead log (default: unchanged, at first 1 GiB)");
  add_text_option(command, "--wal-dir", instance.paths.log_directory,
                  "Directory of the write-ahead log (default: unchanged, at first --data-dir)")
      ->type_name("DIR");
  add_choice_option(command, "--wal-verification", instance.verifies_log,
                    {{"on", true}, {"off", false}},
                    "Read each log write back and record that durably before its reply");
  // The help omits it while only a test feature has a packed log.
  add_choice_option(command, "--compression", arguments.options.config.compression,
                    {{"lz4", Compression::kLz4}, {"none", Compression::kNone}},
                    "Compression of newly written pages");
  command.get_option("--compression")->group("");
  add_state_directory_options(command, arguments.options);
  add_duration_option(command, "--busy-poll", arguments.options.config.busy_poll_time,
                      "Longest poll of the wal_writer for its disk while CPUs are idle, or 0");
  add_text_option(command, "--witness-file", instance.paths.witness_path,
                  "File on another file system that detects an outdated data directory")
      ->type_name("FILE");
  add_choice_option(
      command, "--io-backend", arguments.options.config.io_backend,
      {{"auto", IoBackend::kAuto}, {"io_uring", IoBackend::kIoUring}, {"aio", IoBackend::kAio}},
      "Interface for asynchronous disk I/O");
  add_choice_option(command, "--checkpoint-mode", arguments.options.config.checkpoint_mode,
                    {{"auto", CheckpointMode::kAuto},
                     {"in-place", CheckpointMode::kInPlace},
                     {"sequential", CheckpointMode::kSequential}},
                    "Whether checkpoints write scattered pages in place or through the spare file");
  add_size_option(command, "--spare-size", arguments.options.config.spare_bytes,
                  "Most disk space for sequential checkpoints (default: follows the volumes' size "
                  "and the free space)");
  add_count_option(command, "--checkpoint-start-percent", arguments.checkpoint_start_percent,
                   "Share of the log in use at which checkpoints start");
}

void add_pool_options(CLI::App& command, ServerOptions& options) {
  add_size_option(command, "--pool-size", options.pool_bytes,
                  "Pool size; applies when it differs from the previous start (default: 1 GiB)");
  add_size_option(command, "--min-pool-size", options.min_pool_bytes, "Lower limit of a resize");
  add_size_option(command, "--max-pool-size", options.max_pool_bytes, "Upper limit of a resize");
  add_size_option(command, "--memory-reserve", options.config.memory_reserve_bytes,
                  "Memory that the pool keeps available by shrinking; 0 turns that off (default: "
                  "follows the memory of the host or the cgroup)");
  add_huge_page_option(command, options.huge_pages);
  add_choice_option(
      command, "--barrier-mode", options.config.barrier_mode,
      {{"concurrent", BarrierMode::kConcurrent}, {"blocking", BarrierMode::kBlocking}},
      "Whether workers keep serving or pause between the barriers of a resize");
  add_choice_option(command, "--drain-mode", options.config.drain_mode,
                    {{"log", DrainMode::kLog}, {"checkpoint", DrainMode::kCheckpoint}},
                    "Whether a shrink leaves dirty pages in the log or checkpoints them first");
  add_choice_option(command, "--pin-timeout-action", options.config.pin_timeout_action,
                    {{"kill", PinTimeoutAction::kKill}, {"refuse", PinTimeoutAction::kRefuse}},
                    "What a shrink does at its timeout if pins keep over a quarter of its memory");
  add_count_option(command, "--resize-cpu-percent", options.config.resize_cpu_percent,
                   "Percent of one CPU that a resize uses (default: what delays no request)");
  options.worker_count = count_usable_cpus();
  add_count_option(command, "--workers", options.worker_count, "Number of worker processes");
  add_duration_option(command, "--stall-timeout", options.config.stall_timeout,
                      "Time without progress after which a server process is replaced");
  add_duration_option(command, "--slowlog-threshold", options.config.slowlog_threshold,
                      "Duration from which a page request enters the slow log");
}

void add_access_options(CLI::App& command, ServeArguments& arguments) {
  ServerOptions& options = arguments.options;
  add_listen_option(command, "--listen", options.listen_address, "HOST:PORT for RESP clients");
  add_text_option(command, "--socket-path", options.socket_path,
                  "Unix socket in addition to DIR/pagepool.sock")
      ->type_name("PATH");
  add_text_option(command, "--socket-group", arguments.socket_group,
                  "Group that may use --socket-path and attach to the pool")
      ->type_name("GROUP");
  add_password_file_option(command, "--password-file", options.passwords.full,
                           "File with the password for all commands");
  add_password_file_option(command, "--control-password-file", options.passwords.control,
                           "File with the password for status and resize only");
  add_listen_option(command, "--metrics-listen", options.metrics_address,
                    "HOST:PORT for /metrics and /healthz, which need no password");
  add_listen_option(command, "--tls-listen", options.tls_address,
                    "HOST:PORT for control connections over TLS");
  add_text_option(command, "--tls-certificate-file", options.tls_files.certificate_path,
                  "PEM certificate chain for --tls-listen")
      ->type_name("FILE");
  add_text_option(command, "--tls-key-file", options.tls_files.key_path,
                  "PEM private key for --tls-listen")
      ->type_name("FILE");
}

Result<InitialVolume> parse_volume(const std::string& text) {
  const std::size_t separator_index = text.rfind('=');
  const Result<std::uint64_t> size_bytes = parse_size(text.substr(separator_index + 1));
  if (separator_index == std::string::npos || !size_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid --volume '{}': expected NAME=SIZE, such as main=4GiB", text);
  }
  return InitialVolume{text.substr(0, separator_index), *size_bytes};
}

Result<std::uint32_t> find_group_id(const std::string& name) {
  if (const group* entry = ::getgrnam(name.c_str())) return entry->gr_gid;
  const std::uint64_t number = parse_unsigned(name).value_or(UINT32_MAX);
  if (number < UINT32_MAX) return static_cast<std::uint32_t>(number);
  return make_error(ErrorCode::kNotFound, "invalid --socket-group '{}': no such group", name);
}

// With small segments, a short test reaches the cleaner. A write must then fit one slot.
Result<std::optional<StoreGeometry>> read_test_geometry(const ServeArguments& arguments) {
  const char* text = std::getenv("PAGEPOOL_TEST_SLOT_BLOCKS");
  if (text == nullptr) return std::nullopt;
  StoreGeometry geometry =
      StoreGeometry::make_default(arguments.page_size_bytes.value_or(8 * kKiB));
  const std::uint64_t block_count = parse_unsigned(text).value_or(0);
  if (block_count < 32 || block_count > geometry.slot_block_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid PAGEPOOL_TEST_SLOT_BLOCKS '{}': expected 32 to {}", text,
                      geometry.slot_block_count);
  }
  geometry.slot_block_count = block_count;
  return geometry;
}

Result<ServerOptions> resolve_options(CLI::App& command, const ServeArguments& arguments) {
  if (!arguments.config_path.empty())
    PAGEPOOL_TRY(apply_config_file(command, arguments.config_path));
  ServerOptions options = arguments.options;
  if (const char* features = std::getenv("PAGEPOOL_TEST_FEATURES")) {
    PAGEPOOL_ASSIGN(options.instance.features, parse_test_features(features));
  }
  DataPaths& paths = options.instance.paths;
  if (paths.state_directory.empty()) {
    paths.state_directory = choose_state_directory(paths.data_directory);
  } else {
    PAGEPOOL_TRY(check_state_directory(paths.state_directory, paths.data_directory));
  }
  normalize_directories(paths);
  for (const std::string& text : arguments.volumes) {
    PAGEPOOL_ASSIGN(options.instance.volumes.emplace_back(), parse_volume(text));
  }
  if (arguments.page_size_bytes && !is_valid_page_size(*arguments.page_size_bytes)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid --page-size {}: expected 4KiB, 8KiB, 16KiB or 32KiB",
                      format_size(*arguments.page_size_bytes));
  }
  options.instance.page_size_bytes = arguments.page_size_bytes;
  PAGEPOOL_ASSIGN(options.instance.geometry, read_test_geometry(arguments));
  if (options.instance.geometry) options.instance.min_log_size_bytes = kMiB;
  options.config.checkpoint_start_percent =
      std::min<std::uint64_t>(arguments.checkpoint_start_percent, UINT32_MAX);
  if (!arguments.socket_group.empty()) {
    PAGEPOOL_ASSIGN(options.socket_group_id, find_group_id(arguments.socket_group));
  }
  resolve_group_options(options);
  PAGEPOOL_TRY(validate_server_options(options));
  return options;
}

Result<ExitCode> run_preflight_check(const Result<ServerOptions>& options,
                                     std::uint64_t descriptor) {
  PAGEPOOL_ASSIGN(const Handover handover, read_handover(static_cast<int>(descriptor)));
  PAGEPOOL_TRY(options);
  PAGEPOOL_TRY(check_successor_options(*options, handover));
  PAGEPOOL_TRY(print_text(std::string(kPreflightSuccessLine)));
  return ExitCode::kSuccess;
}

}  // namespace

void add_huge_page_option(CLI::App& command, HugePagePolicy& policy) {
  add_choice_option(command, "--huge-pages", policy,
                    {{"auto", HugePagePolicy::kAuto},
                     {"require", HugePagePolicy::kRequire},
                     {"hugetlb", HugePagePolicy::kHugetlb},
                     {"off", HugePagePolicy::kOff}},
                    "Use of huge pages for the pool");
}

void add_state_directory_options(CLI::App& command, ServerOptions& options) {
  add_choice_option(command, "--shared-flush", options.config.shared_flush,
                    {{"auto", SharedFlushPolicy::kAuto},
                     {"on", SharedFlushPolicy::kOn},
                     {"off", SharedFlushPolicy::kOff}},
                    "Whether a sync of the log also flushes the other files of its file system");
  add_text_option(command, "--state-dir", options.instance.paths.state_directory,
                  fmt::format("Directory of the host witness (default: $STATE_DIRECTORY, {} or "
                              "~/.local/state/pagepool)",
                              kSystemStateDirectory))
      ->type_name("DIR");
}

CommandAction define_serve_command(CLI::App& command) {
  const auto arguments = std::make_shared<ServeArguments>();
  add_storage_options(command, *arguments);
  add_pool_options(command, arguments->options);
  add_access_options(command, *arguments);
  add_group_options(command, arguments->options.group);
  add_text_option(command, "--config", arguments->config_path,
                  "File of OPTION = VALUE lines; the command line overrides it")
      ->type_name("FILE")
      ->configurable(false);
  add_count_option(command, kPreflightOption, arguments->handover_descriptor, "")
      ->group("")
      ->configurable(false);
  return [&command, arguments]() -> Result<ExitCode> {
    const Result<ServerOptions> options = resolve_options(command, *arguments);
    if (arguments->handover_descriptor)
      return run_preflight_check(options, *arguments->handover_descriptor);
    if (!options) return report_usage_error(escape_control_characters(options.error().message));
    PAGEPOOL_TRY(run_server(*options));
    return ExitCode::kSuccess;
  };
}

}  // namespace pagepool
