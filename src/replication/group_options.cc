#include "replication/group_options.h"

#include <algorithm>

#include "base/text.h"
#include "replication/membership/etcd_connection.h"

namespace pagepool {
namespace {

Result<EtcdEndpoint> parse_etcd_endpoint(std::string_view url) {
  const bool uses_tls = url.starts_with("https://");
  if (url.find('@') != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid --etcd: pass credentials with --etcd-user and --etcd-password-file");
  }
  if (uses_tls || url.starts_with("http://")) {
    std::string_view authority = url.substr(url.find('/') + 2);
    if (authority.ends_with('/')) authority.remove_suffix(1);
    const Result<SocketAddress> address = parse_socket_address(authority);
    if (address && address->port != 0) return EtcdEndpoint{*address, uses_tls};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid --etcd '{}': expected http://HOST:PORT or https://HOST:PORT", url);
}

Status validate_etcd_options(const EtcdOptions& options) {
  if (options.user.empty() != options.password.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--etcd-user and --etcd-password-file require each other");
  }
  if (options.certificate_path.empty() != options.key_path.empty() ||
      (options.ca_path.empty() && !options.key_path.empty())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--etcd-certificate-file and --etcd-key-file require each other and "
                      "--etcd-ca-file");
  }
  for (const EtcdEndpoint& endpoint : options.endpoints) {
    if (endpoint.uses_tls == options.ca_path.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "https:// in each --etcd URL and --etcd-ca-file require each other");
    }
    if (!endpoint.uses_tls && !options.password.empty() &&
        !is_loopback_address(endpoint.address).value_or(false)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--etcd-password-file requires https://, because {} is not a loopback "
                        "address",
                        format_socket_address(endpoint.address));
    }
  }
  PAGEPOOL_TRY(load_etcd_tls_context(options));
  return {};
}

}  // namespace

Result<std::vector<EtcdEndpoint>> parse_etcd_endpoints(std::string_view text) {
  std::vector<EtcdEndpoint> endpoints;
  while (!text.empty()) {
    const std::string_view url = text.substr(0, text.find(','));
    PAGEPOOL_ASSIGN(endpoints.emplace_back(), parse_etcd_endpoint(trim_whitespace(url)));
    text.remove_prefix(std::min(url.size() + 1, text.size()));
  }
  return endpoints;
}

Status validate_group_options(const GroupOptions& options) {
  if (options.name.empty() != options.etcd.endpoints.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--group and --etcd require each other");
  }
  if (options.name.empty()) return {};
  const auto is_permitted = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '_' || character == '.';
  };
  if (options.name.size() > kMaxGroupNameLength ||
      !std::ranges::all_of(options.name, is_permitted)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid --group '{}': expected at most {} letters, digits, '-', '_' or '.'",
                      options.name, kMaxGroupNameLength);
  }
  if (options.min_copy_count == 0 || options.min_copy_count > kMaxMemberCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid --min-copies {}: it must be between 1 and {}",
                      options.min_copy_count, kMaxMemberCount);
  }
  const SocketAddress& address = options.advertised_address;
  const std::string text = format_socket_address(address);
  if (address.port == 0 || address.host == "0.0.0.0" || address.host == "::" ||
      text.size() > kMaxMemberAddressLength ||
      !std::ranges::all_of(text, [](unsigned char byte) { return std::isgraph(byte) != 0; })) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--group requires --advertise HOST:PORT, at which the other members and the "
                      "clients reach --listen; they cannot connect to '{}'",
                      text);
  }
  return validate_etcd_options(options.etcd);
}

Status check_plaintext_peer(const SocketAddress& address) {
  if (is_loopback_address(address).value_or(false)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is not a loopback address, so the members would exchange the password and "
                    "all pages in plain text; use TLS with --peer-ca-file, or add "
                    "--allow-plaintext-peers on a trusted network",
                    format_socket_address(address));
}

void publish_group_options(const GroupOptions& options, GroupState& state) {
  state.name = decltype(state.name)(options.name);
  state.own_address = MemberAddressText(format_socket_address(options.advertised_address));
  state.min_copy_count = options.min_copy_count;
}

}  // namespace pagepool
