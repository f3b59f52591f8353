#include "bench/options.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <charconv>

#include "storage/manifest.h"

namespace pagepool::bench {

Result<std::size_t> parse_choice(std::string_view option_name, std::string_view text,
                                 std::span<const std::string_view> names) {
  const auto to_lower = [](unsigned char letter) { return std::tolower(letter); };
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (std::ranges::equal(text, names[index], {}, to_lower)) return index;
  }
  return make_error(ErrorCode::kInvalidArgument, "invalid {} '{}': expected {}", option_name, text,
                    fmt::join(names, "|"));
}

Result<double> parse_number(std::string_view option_name, std::string_view text, double minimum,
                            double maximum) {
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc() && end == text.end() && value >= minimum && value <= maximum) {
    return value;
  }
  return make_error(ErrorCode::kInvalidArgument, "invalid {} '{}': expected a number from {} to {}",
                    option_name, text, minimum, maximum);
}

Result<FaultRate> parse_fault_rate(std::string_view option_name, std::string_view text) {
  const std::size_t separator_index = text.find('=');
  if (separator_index == std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid {} '{}': expected ROLE=RATE, such as worker=30", option_name, text);
  }
  PAGEPOOL_ASSIGN(const double rate,
                  parse_number(option_name, text.substr(separator_index + 1), 0.001, 1000));
  return FaultRate{std::string(text.substr(0, separator_index)), rate};
}

Status validate_options(const BenchOptions& options) {
  const Scale& scale = options.scale;
  const bool has_faults = !options.kill_rates.empty() || !options.stop_rates.empty() ||
                          options.worker_change_interval || !options.instance_kill_phases.empty();
  const auto is_outside = [](std::uint64_t value, std::uint64_t maximum) {
    return value < 1 || value > maximum;
  };
  const std::pair<bool, const char*> rules[] = {
      {!is_valid_page_size(options.page_size_bytes),
       "--page-size must be 4KiB, 8KiB, 16KiB or 32KiB"},
      {scale.data_bytes < 32 * kKiB || scale.data_bytes > 8 * kTiB,
       "--data-size must be from 32KiB to 8TiB"},
      {is_outside(options.get_client_count(), 50'000) ||
           std::max(options.idle_process_count, options.pin_holder_count) > 50'000,
       "--clients must be from 1 to 50000, and --idle-processes and --pin-holders at most 50000"},
      {is_outside(scale.thread_count, 256), "--threads must be from 1 to 256"},
      {is_outside(options.depth, 1024), "--depth must be from 1 to 1024"},
      {options.bulk.client_count > 50'000 || is_outside(options.bulk.page_count, 1024),
       "--bulk-clients must be at most 50000, and --bulk-pages from 1 to 1024"},
      {scale.read_rate == 0 && scale.write_rate == 0,
       "--read-rate or --write-rate must be above 0"},
      {options.writer_percent != 0 &&
           (options.writer_percent > 99 || std::min(scale.read_rate, scale.write_rate) == 0 ||
            options.get_client_count() < 2 || (!options.uses_library() && scale.thread_count < 2)),
       "--writer-percent must be below 100, and requires both rates, 2 --clients and, for "
       "connections, 2 --threads"},
      {options.exit_rate > 1000, "--exit-rate must be at most 1000"},
      {options.pattern_period <= Duration::zero() || options.request_timeout <= Duration::zero() ||
           options.worker_change_interval == Duration::zero(),
       "--pattern-period, --request-timeout and --change-workers-every must be above 0"},
      {options.resize_count > 0 && scale.small_pool_bytes >= scale.large_pool_bytes,
       "--small-pool must be below --large-pool"},
      {options.resize_count == 0 && (options.dirty_ratio > 0 || options.fills_before_shrink ||
                                     !options.instance_kill_phases.empty()),
       "--dirty-ratio, --fill-before-shrink and --kill-instance-in require --resizes"},
      {!options.has_own_instance() && (has_faults || !options.server_arguments.empty()),
       "faults and server flags apply only to an instance that bench starts; omit --server"},
      {std::ranges::count(options.kill_rates, "supervisor", &FaultRate::role) > 0,
       "killing the supervisor stops the instance; use --kill-instance-in"},
      {options.has_own_instance() &&
           (options.transport == Transport::kMemcached || options.reconnects ||
            !options.saved_record_path.empty() || !options.verified_record_path.empty()),
       "--transport memcached, --reconnect, --save-record and --verify-record require --server"},
      {!options.other_members.empty() &&
           (options.has_own_instance() || options.transport != Transport::kResp),
       "--other-members requires --server and --transport resp"},
      {options.uses_library() && !options.has_own_instance() && !options.server.address.is_unix(),
       "the library requires a socket path as --server"},
      {!options.uses_library() && (options.idle_process_count > 0 || options.pin_holder_count > 0 ||
                                   options.exit_rate > 0 || options.touches_pool),
       "--idle-processes, --pin-holders, --exit-rate and --touch-pool require --transport library"},
      {options.uses_library() &&
           (options.depth > 1 || options.stalled_threshold || !options.trace_path.empty()),
       "--depth, --stalled-threshold and --trace do not apply to --transport library"},
      {options.reserves_cpus && options.uses_library(),
       "--reserve-cpus does not apply to --transport library"},
      {!options.trace_path.empty() &&
           (options.resize_count > 0 || has_faults || options.reconnects),
       "--trace excludes --resizes, --reconnect and faults"},
      {!options.instance_directory.empty() &&
           (!options.has_own_instance() || options.skips_preload || !options.volume_name.empty()),
       "--instance-dir excludes --server, --no-preload and --volume"},
      {options.restart_count > 0 && (options.resize_count > 0 || !options.trace_path.empty()),
       "--restarts excludes --resizes and --trace"},
      {(options.restarts_by_kill || !options.restart_executable.empty()) &&
           (options.restart_count == 0 || !options.has_own_instance()),
       "--restart-executable and --restart-by-kill require --restarts, and exclude --server"},
      {options.allows_overwrite && options.skips_preload,
       "--overwrite excludes --no-preload, because existing pages cannot be checked"},
  };
  for (const auto& [is_violated, message] : rules) {
    if (is_violated) return make_error(ErrorCode::kInvalidArgument, "{}", message);
  }
  return {};
}

}  // namespace pagepool::bench
