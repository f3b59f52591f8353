#include <fmt/format.h>

#include <fstream>
#include <memory>
#include <nlohmann/json.hpp>
#include <random>
#include <sstream>

#include "base/log.h"
#include "bench/bench.h"
#include "bench/summary.h"
#include "cli/command_table.h"
#include "cli/options.h"
#include "cli/output.h"

namespace pagepool {
namespace {

using bench::BenchOptions;
using bench::Scale;

struct ScaleOption {
  const char* name;
  std::uint64_t Scale::*field;
  bool is_size;
  const char* description;
};

constexpr auto kScaleOptions = std::to_array<ScaleOption>({
    {"--processes", &Scale::process_count, false, "Default of --clients and --workers"},
    {"--small-pool", &Scale::small_pool_bytes, true, "Initial pool size, and target of shrinks"},
    {"--large-pool", &Scale::large_pool_bytes, true, "Target of grows"},
    {"--data-size", &Scale::data_bytes, true, "Size of the volume"},
    {"--wal-size", &Scale::log_bytes, true, "Size of the write-ahead log"},
    {"--spare-size", &Scale::spare_bytes, true, "Size of the spare file, or 0 for its default"},
    {"--read-rate", &Scale::read_rate, false, "Reads per second"},
    {"--write-rate", &Scale::write_rate, false, "Writes per second"},
    {"--threads", &Scale::thread_count, false, "Threads that drive the connections"},
});

constexpr auto kPhaseNames = std::to_array<std::string_view>(
    {"prepare", "start_barrier", "switch_barrier", "commit", "release"});

struct BenchArguments {
  BenchOptions options;
  std::string preset = "quick";
  std::array<std::optional<std::uint64_t>, kScaleOptions.size()> scale_values;
  std::uint64_t rate_percent = 100;
  std::string transport = "resp";
  std::string page_contents = "random";
  std::string pattern = "zipf";
  std::string zipf_exponent = "0.99";
  std::string bulk_operation = "read";
  std::optional<std::uint64_t> seed;
  std::string other_members;
  std::string kill_rates;
  std::string stop_rates;
  std::string instance_kill_phases;
  std::string report_path;
  bool is_json = false;
  bool is_dry_run = false;
};

void add_target_options(CLI::App& command, BenchArguments& arguments) {
  BenchOptions& options = arguments.options;
  add_address_option(command, "--server", options.server.address,
                     "HOST:PORT or socket path of a running server (default: start one)");
  add_text_option(command, "--other-members", arguments.other_members,
                  "HOST:PORT,... of the rest of that server's group; the load follows the primary");
  add_password_options(command, options.server);
  add_text_option(command, "--transport", arguments.transport,
                  fmt::format("{}", fmt::join(bench::kTransportNames, "|")));
  add_text_option(command, "--volume", options.volume_name,
                  "Volume or key prefix (default: a new one)");
  add_flag(command, "--overwrite", options.allows_overwrite,
           "Destroy the contents of --volume if it exists");
  add_size_option(command, "--page-size", options.page_size_bytes,
                  "Page size, unless --server reports its own");
  add_text_option(command, "--temp-dir", options.parent_directory,
                  "Where the started server's temporary directory is created");
  add_text_option(command, "--instance-dir", options.instance_directory,
                  "Keep the started server's data here; later runs with it need no preload");
  add_text_option(command, "--server-executable", options.server_executable,
                  "The pagepool build to start");
  add_count_option(command, "--workers", options.worker_count,
                   "Workers of the started server (with the library: one per CPU)");
  add_text_list_option(command, "server_flags", options.server_arguments,
                       "After --: further flags for pagepool serve");
}

void add_load_options(CLI::App& command, BenchArguments& arguments) {
  BenchOptions& options = arguments.options;
  add_text_option(command, "--preset", arguments.preset,
                  fmt::format("{}: sets the next {} options", fmt::join(bench::kPresetNames, "|"),
                              kScaleOptions.size()));
  for (std::size_t index = 0; index < kScaleOptions.size(); ++index) {
    const ScaleOption& option = kScaleOptions[index];
    if (option.is_size) {
      add_size_option(command, option.name, arguments.scale_values[index], option.description);
    } else {
      add_count_option(command, option.name, arguments.scale_values[index], option.description);
    }
  }
  add_count_option(command, "--rate-percent", arguments.rate_percent, "Scales both rates");
  add_count_option(command, "--clients,--connections", options.client_count,
                   "Connections, or busy attached processes");
  add_count_option(command, "--writer-percent", options.writer_percent,
                   "This share of the processes or threads only writes, and the rest only reads");
  add_flag(command, "--closed-loop", options.is_closed_loop,
           "Send as fast as the server replies; the rates give only the share of reads");
  add_count_option(command, "--depth", options.depth,
                   "Requests in flight (closed loop) or in a row (open loop) per connection");
  add_flag(command, "--reserve-cpus", options.reserves_cpus,
           "Give each of --threads a CPU that the started server does not use");
  add_text_option(command, "--page-contents", arguments.page_contents,
                  fmt::format("{}: incompressible, or half the size under LZ4 with small rewrites",
                              fmt::join(bench::kContentKindNames, "|")));
  add_text_option(command, "--pattern", arguments.pattern,
                  fmt::format("{}", fmt::join(bench::kPatternNames, "|")));
  add_text_option(command, "--zipf-exponent", arguments.zipf_exponent, "Skew, from 0 to 4");
  add_duration_option(command, "--pattern-period", options.pattern_period,
                      "Time between moves of the hot set, or between write bursts");
  add_count_option(command, "--scan-rate", options.scan_rate,
                   "Pages per second that one more connection scans");
  add_count_option(command, "--bulk-clients", options.bulk.client_count,
                   "Further clients whose requests have --bulk-pages consecutive pages");
  add_count_option(command, "--bulk-pages", options.bulk.page_count, "Pages per bulk request");
  add_text_option(command, "--bulk-operation", arguments.bulk_operation,
                  fmt::format("{}", fmt::join(bench::kOperationNames, "|")));
  add_count_option(command, "--bulk-rate", options.bulk.rate,
                   "Bulk requests per second, or 0 for a closed loop");
  add_text_option(command, "--trace", options.trace_path,
                  "Replay the reads in this file of FIRST_BLOCK BLOCK_COUNT lines");
  add_count_option(command, "--seed", arguments.seed, "Seed of the load (default: a new one)");
  add_count_option(command, "--idle-processes", options.idle_process_count,
                   "Further attached processes that issue no requests");
  add_count_option(command, "--pin-holders", options.pin_holder_count,
                   "Further attached processes that each keep one page pinned");
  add_duration_option(command, "--pin-duration", options.pin_duration,
                      "Time after which such a process checks its page and pins another");
  add_flag(command, "--touch-pool", options.touches_pool,
           "Each initial attached process first reads one page per MiB of data");
}

void add_phase_options(CLI::App& command, BenchOptions& options) {
  add_flag(command, "--no-preload", options.skips_preload, "Do not write every page first");
  add_duration_option(command, "--warmup", options.warmup_duration, "Length of the warm-up");
  add_flag(command, "--ramp-up", options.ramps_up,
           "Raise the rates from 25% to 100% during the warm-up, while the pool fills");
  add_duration_option(command, "--control", options.control_duration,
                      "Least length of each control (default: --duration with resizes, else 0)");
  add_duration_option(command, "--duration", options.duration,
                      "Length of the measurement if there are no resizes");
  add_count_option(command, "--resizes", options.resize_count,
                   "Number of resizes, alternating between the two pool sizes");
  add_duration_option(command, "--resize-interval", options.resize_interval,
                      "Wait after each resize; T1 needs 3 s and T8 needs 5 s");
  add_duration_option(command, "--resize-timeout", options.resize_timeout,
                      "Timeout of each resize");
  add_flag(command, "--shrink-first", options.shrinks_first, "Start the server at --large-pool");
  add_count_option(command, "--restarts", options.restart_count,
                   "Number of restarts of the server");
  add_duration_option(command, "--restart-interval", options.restart_interval,
                      "Wait after each restart, over which the hit ratio is compared");
  add_text_option(command, "--restart-executable", options.restart_executable,
                  "Another build; the restarts alternate between it and --server-executable");
  add_flag(command, "--restart-by-kill", options.restarts_by_kill,
           "Restart by SIGKILL and a new start");
  add_flag(command, "--fill-before-shrink", options.fills_before_shrink,
           "Before each shrink, read as many pages as the pool holds");
  add_ratio_option(command, "--dirty-ratio", options.dirty_ratio,
                   "Dirty this share of the pool before each shrink, and time the memory's return");
  add_flag(command, "--no-read-back", options.skips_read_back, "Do not read every page at the end");
}

void add_fault_options(CLI::App& command, BenchArguments& arguments) {
  BenchOptions& options = arguments.options;
  add_text_option(command, "--kill", arguments.kill_rates, "ROLE=RATE,...: SIGKILLs per second");
  add_text_option(command, "--stop", arguments.stop_rates, "ROLE=RATE,...: SIGSTOPs per second");
  add_duration_option(command, "--stop-duration", options.stop_duration, "Time until SIGCONT");
  add_count_option(command, "--exit-rate,--fork-rate", options.exit_rate,
                   "Attached processes per second that exit and are replaced by a fork");
  add_duration_option(command, "--change-workers-every", options.worker_change_interval,
                      "Mean time between changes of the worker count");
  add_text_option(command, "--kill-instance-in", arguments.instance_kill_phases,
                  fmt::format("{}: kill the instance in these phases, restart and verify it",
                              fmt::join(kPhaseNames, ",")));
}

void add_check_options(CLI::App& command, BenchArguments& arguments) {
  BenchOptions& options = arguments.options;
  add_duration_option(command, "--max-latency", options.max_latency,
                      "A slower request fails the run");
  add_duration_option(command, "--request-timeout", options.request_timeout,
                      "A connection without a reply for this long is lost");
  add_duration_option(command, "--stalled-threshold", options.stalled_threshold,
                      "Report a connection's requests separately while it is delayed this long");
  add_flag(command, "--reconnect", options.reconnects,
           "After a lost connection, wait for the server, verify its pages and continue");
  add_duration_option(command, "--reconnect-timeout", options.reconnect_timeout,
                      "Longest wait of --reconnect");
  add_text_option(command, "--save-record", options.saved_record_path,
                  "Keep the volume, and save the acknowledged writes to this new file");
  add_text_option(command, "--verify-record", options.verified_record_path,
                  "Only check the server's pages against this file from --save-record");
  add_text_option(command, "--report", arguments.report_path, "Write the JSON report to this file");
  add_flag(command, "--json", arguments.is_json,
           "Print the JSON report on stdout and the summary on stderr");
  add_flag(command, "--dry-run", arguments.is_dry_run,
           "Print the sizes and rates that these options give as JSON, and run nothing");
}

// Lists use commas, because an option with several arguments would consume a following "--".
std::vector<std::string> split_list(const std::string& text) {
  std::vector<std::string> elements;
  std::istringstream stream(text);
  for (std::string element; std::getline(stream, element, ',');) elements.push_back(element);
  return elements;
}

Result<BenchOptions> resolve_options(const BenchArguments& arguments) {
  using bench::parse_choice;
  BenchOptions options = arguments.options;
  PAGEPOOL_ASSIGN(std::size_t choice,
                  parse_choice("--preset", arguments.preset, bench::kPresetNames));
  options.scale = bench::kPresets[choice];
  for (std::size_t index = 0; index < kScaleOptions.size(); ++index) {
    if (const auto value = arguments.scale_values[index])
      options.scale.*kScaleOptions[index].field = *value;
  }
  for (std::uint64_t* rate : {&options.scale.read_rate, &options.scale.write_rate}) {
    *rate = *rate * arguments.rate_percent / 100;
  }
  PAGEPOOL_ASSIGN(choice, parse_choice("--transport", arguments.transport, bench::kTransportNames));
  options.transport = static_cast<bench::Transport>(choice);
  PAGEPOOL_ASSIGN(
      choice, parse_choice("--page-contents", arguments.page_contents, bench::kContentKindNames));
  options.content_kind = static_cast<bench::ContentKind>(choice);
  PAGEPOOL_ASSIGN(choice, parse_choice("--pattern", arguments.pattern, bench::kPatternNames));
  options.pattern = static_cast<bench::AccessPattern>(choice);
  PAGEPOOL_ASSIGN(
      choice, parse_choice("--bulk-operation", arguments.bulk_operation, bench::kOperationNames));
  options.bulk.operation = static_cast<bench::Operation>(choice);
  PAGEPOOL_ASSIGN(options.zipf_exponent,
                  bench::parse_number("--zipf-exponent", arguments.zipf_exponent, 0, 4));
  for (const std::string& text : split_list(arguments.other_members)) {
    PAGEPOOL_ASSIGN(options.other_members.emplace_back(), parse_socket_address(text));
    options.reconnects = true;
  }
  for (const std::string& text : split_list(arguments.kill_rates)) {
    PAGEPOOL_ASSIGN(options.kill_rates.emplace_back(), bench::parse_fault_rate("--kill", text));
  }
  for (const std::string& text : split_list(arguments.stop_rates)) {
    PAGEPOOL_ASSIGN(options.stop_rates.emplace_back(), bench::parse_fault_rate("--stop", text));
  }
  for (const std::string& phase : split_list(arguments.instance_kill_phases)) {
    PAGEPOOL_ASSIGN(choice, parse_choice("--kill-instance-in", phase, kPhaseNames));
    options.instance_kill_phases.emplace_back(kPhaseNames[choice]);
  }
  options.seed = arguments.seed.value_or(std::random_device()());
  PAGEPOOL_TRY(bench::validate_options(options));
  return options;
}

nlohmann::ordered_json describe_load(const BenchOptions& options) {
  const Scale& scale = options.scale;
  return {{"client_count", options.get_client_count()},
          {"small_pool_bytes", scale.small_pool_bytes},
          {"large_pool_bytes", scale.large_pool_bytes},
          {"data_bytes", scale.data_bytes},
          {"log_bytes", scale.log_bytes},
          {"spare_bytes", scale.spare_bytes},
          {"page_size_bytes", options.page_size_bytes},
          {"page_contents", bench::get_content_kind_name(options.content_kind)},
          {"read_rate", scale.read_rate},
          {"write_rate", scale.write_rate},
          {"pattern", bench::kPatternNames[static_cast<std::size_t>(options.pattern)]},
          {"zipf_exponent", options.zipf_exponent}};
}

Result<ExitCode> run_bench_command(const BenchArguments& arguments) {
  const Result<BenchOptions> options = resolve_options(arguments);
  if (!options) return report_usage_error(escape_control_characters(options.error().message));
  if (arguments.is_dry_run) {
    PAGEPOOL_TRY(print_text(format_json(describe_load(*options))));
    return ExitCode::kSuccess;
  }
  const std::string& report_path = arguments.report_path;
  const auto write_report = [&](std::ios::openmode mode, const std::string& text) -> Status {
    if (report_path.empty() || std::ofstream(report_path, mode) << text << std::flush) return {};
    return make_system_error(errno, "cannot write --report {}", report_path);
  };
  PAGEPOOL_TRY(write_report(std::ios::app, ""));  // A wrong path must not cost a whole run.
  PAGEPOOL_ASSIGN(const nlohmann::ordered_json report, bench::run_bench(*options));
  const std::string json = format_json(report);
  const std::string summary = bench::format_summary(report);
  const Status report_status = write_report(std::ios::trunc, json);  // Even if stdout is closed.
  PAGEPOOL_TRY(print_text(arguments.is_json ? json : summary));
  if (arguments.is_json) std::fputs(summary.c_str(), stderr);
  PAGEPOOL_TRY(report_status);
  return report.at("passed").get<bool>() ? ExitCode::kSuccess : ExitCode::kError;
}

}  // namespace

CommandAction define_bench_command(CLI::App& command) {
  const auto arguments = std::make_shared<BenchArguments>();
  add_target_options(command, *arguments);
  add_load_options(command, *arguments);
  add_phase_options(command, arguments->options);
  add_fault_options(command, *arguments);
  add_check_options(command, *arguments);
  return [arguments] { return run_bench_command(*arguments); };
}

}  // namespace pagepool
