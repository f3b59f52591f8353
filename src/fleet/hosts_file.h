#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "platform/socket.h"

namespace pagepool {

// The autoscaler runs one thread per host.
inline constexpr std::size_t kMaxHostCount = 4096;

// Parses one address per line; '#' starts a comment. An address may not appear twice. Errors start
// with `path` and the line number.
Result<std::vector<SocketAddress>> parse_hosts(std::string_view text, const std::string& path);

Result<std::vector<SocketAddress>> read_hosts_file(const std::string& path);

}  // namespace pagepool
