#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "layout/instance_config.h"
#include "platform/socket.h"
#include "recovery/recovery.h"
#include "replication/group_options.h"
#include "server/commands/passwords.h"
#include "server/tls/tls_proxy.h"

namespace pagepool {

inline constexpr std::uint64_t kDefaultPoolSizeBytes = kGiB;
inline constexpr std::uint32_t kMaxWorkerCount = 8192;

enum class HugePagePolicy : std::uint8_t { kAuto, kRequire, kHugetlb, kOff };

// The options of `pagepool serve`, which docs/configuration.md describes.
struct ServerOptions {
  InstanceOptions instance;  // Its pool_bytes is ignored.
  InstanceConfig config;     // Only the modes, the stall timeout and the checkpoint threshold.
  std::optional<std::uint64_t> pool_bytes;
  std::uint64_t min_pool_bytes = kExtentSizeBytes;
  std::uint64_t max_pool_bytes = kTiB;
  HugePagePolicy huge_pages = HugePagePolicy::kAuto;
  std::uint64_t worker_count = 1;
  SocketAddress listen_address{.host = "127.0.0.1", .port = 7480};
  std::string socket_path;
  std::optional<std::uint32_t> socket_group_id;
  Passwords passwords;
  SocketAddress metrics_address;  // These two are disabled while they are empty.
  SocketAddress tls_address;
  TlsFiles tls_files;
  GroupOptions group;
};

// Checks the ranges and combinations of the options. It changes nothing.
Status validate_server_options(const ServerOptions& options);

}  // namespace pagepool
