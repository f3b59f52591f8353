#include "supervisor/server_options.h"

#include "client/client.h"

namespace pagepool {
namespace {

constexpr Duration kMinStallTimeout = std::chrono::milliseconds(100);
constexpr Duration kMaxStallTimeout = std::chrono::hours(24);

template <typename Value, typename Formatter>
Status check_range(std::string_view option, Value value, std::type_identity_t<Value> minimum,
                   std::type_identity_t<Value> maximum, Formatter format_value,
                   std::string_view explanation = "") {
  if (value >= minimum && value <= maximum) return {};
  return make_error(ErrorCode::kInvalidArgument, "invalid {} {}: it must be between {} and {}{}",
                    option, format_value(value), format_value(minimum), format_value(maximum),
                    explanation);
}

Status validate_ranges(const ServerOptions& options) {
  const std::identity format_count;
  PAGEPOOL_TRY(check_range("--max-pool-size", options.max_pool_bytes, kExtentSizeBytes,
                           kMaxPoolSizeBytes, format_size));
  PAGEPOOL_TRY(check_range("--min-pool-size", options.min_pool_bytes, kExtentSizeBytes,
                           options.max_pool_bytes, format_size, " (--max-pool-size)"));
  PAGEPOOL_TRY(check_range("--pool-size", options.pool_bytes.value_or(options.min_pool_bytes),
                           options.min_pool_bytes, options.max_pool_bytes, format_size,
                           " (--min-pool-size and --max-pool-size)"));
  PAGEPOOL_TRY(check_range("--memory-reserve", options.config.memory_reserve_bytes.value_or(0), 0,
                           kMaxPoolSizeBytes, format_size));
  PAGEPOOL_TRY(check_range("--workers", options.worker_count, 1, kMaxWorkerCount, format_count));
  PAGEPOOL_TRY(check_range("--stall-timeout", options.config.stall_timeout, kMinStallTimeout,
                           kMaxStallTimeout, format_duration));
  if (const auto percent = options.config.resize_cpu_percent) {
    PAGEPOOL_TRY(check_range("--resize-cpu-percent", *percent, 7, 100'000, format_count));
  }
  PAGEPOOL_TRY(check_range("--busy-poll", options.config.busy_poll_time, Duration::zero(),
                           Duration(std::chrono::milliseconds(10)), format_duration));
  PAGEPOOL_TRY(check_range("--slowlog-threshold", options.config.slowlog_threshold,
                           Duration::zero(), Duration(std::chrono::hours(24)), format_duration));
  if (const std::uint64_t spare_bytes = options.config.spare_bytes.value_or(0); spare_bytes != 0) {
    PAGEPOOL_TRY(check_range("--spare-size", spare_bytes,
                             kMinSpareSegmentCount * kSpareSegmentBytes, kMaxSpareBytes,
                             format_size));
  }
  return check_range("--checkpoint-start-percent", options.config.checkpoint_start_percent, 0, 90,
                     format_count);
}

Status check_tcp_address(std::string_view option, const SocketAddress& address) {
  if (!address.is_unix()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid {} {}: expected HOST:PORT; only --socket-path takes a path", option,
                    address.path);
}

Status validate_tls(const ServerOptions& options) {
  const bool is_disabled = options.tls_address.host.empty();
  if (options.tls_files.certificate_path.empty() != is_disabled ||
      options.tls_files.key_path.empty() != is_disabled) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--tls-listen, --tls-certificate-file and --tls-key-file require each other");
  }
  if (is_disabled) return {};
  if (!options.passwords.is_any_set()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--tls-listen requires --password-file or --control-password-file");
  }
  PAGEPOOL_TRY(load_server_tls_context(options.tls_files));
  return {};
}

Status validate_peer_transport(const ServerOptions& options) {
  const GroupOptions& group = options.group;
  if (group.name.empty()) return {};
  if (!group.peer_ca_path.empty()) {
    PAGEPOOL_TRY(load_tls_context(group.peer_ca_path));
    return {};
  }
  if (group.allows_plaintext_peers) return {};
  // A host's own name often resolves to loopback on that host alone.
  if (!options.listen_address.host.empty())
    PAGEPOOL_TRY(check_plaintext_peer(options.listen_address));
  return check_plaintext_peer(group.advertised_address);
}

Status validate_access(const ServerOptions& options) {
  const Passwords& passwords = options.passwords;
  if (options.socket_group_id && options.socket_path.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--socket-group requires --socket-path, because only the server's user can "
                      "use the socket in the data directory");
  }
  if (passwords.is_any_set()) {
    if (passwords.full != passwords.control) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "--password-file and --control-password-file contain the same password, "
                      "which would give control clients access to pages; use different ones");
  }
  if (options.listen_address.host.empty()) return {};
  PAGEPOOL_ASSIGN(const bool is_loopback, is_loopback_address(options.listen_address));
  if (is_loopback) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "--listen {} is not a loopback address, so it requires a password; add "
                    "--password-file or --control-password-file",
                    format_socket_address(options.listen_address));
}

}  // namespace

Status validate_server_options(const ServerOptions& options) {
  if (options.instance.paths.data_directory.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--data-dir is required");
  }
  PAGEPOOL_TRY(check_tcp_address("--listen", options.listen_address));
  PAGEPOOL_TRY(check_tcp_address("--metrics-listen", options.metrics_address));
  PAGEPOOL_TRY(check_tcp_address("--tls-listen", options.tls_address));
  PAGEPOOL_TRY(validate_tls(options));
  PAGEPOOL_TRY(validate_ranges(options));
  PAGEPOOL_TRY(validate_group_options(options.group));
  PAGEPOOL_TRY(validate_access(options));
  return validate_peer_transport(options);
}

}  // namespace pagepool
