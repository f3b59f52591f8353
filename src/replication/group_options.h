#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "layout/group_state.h"
#include "platform/socket.h"

namespace pagepool {

struct EtcdEndpoint {
  SocketAddress address;
  bool uses_tls = false;
};

struct EtcdOptions {
  std::vector<EtcdEndpoint> endpoints;
  std::string user;  // Empty without authentication.
  std::string password;
  std::string ca_path;
  std::string certificate_path;  // These two are optional.
  std::string key_path;
  // Whether each connection reads /metrics. A group with majority commits needs only cluster ids.
  bool detects_restarts = true;
};

// The replication options of `pagepool serve`.
struct GroupOptions {
  std::string name;  // Empty without replication.
  SocketAddress advertised_address;
  std::uint64_t min_copy_count = 2;
  bool may_create_group = false;
  std::string peer_password;  // The full password, which all members share.
  // Those that restarts have replaced, newest first. They are tried on others, but never accepted.
  std::vector<std::string> previous_peer_passwords;
  std::string peer_ca_path;  // If set, the advertised addresses are those of TLS listeners.
  bool allows_plaintext_peers = false;  // Without TLS, also beyond loopback.
  EtcdOptions etcd;
};

// Parses URL[,URL...], each http://HOST:PORT or https://HOST:PORT.
Result<std::vector<EtcdEndpoint>> parse_etcd_endpoints(std::string_view text);

Status validate_group_options(const GroupOptions& options);

// For a member with neither --peer-ca-file nor --allow-plaintext-peers. Fails beyond loopback.
Status check_plaintext_peer(const SocketAddress& address);

void publish_group_options(const GroupOptions& options, GroupState& state);

}  // namespace pagepool
