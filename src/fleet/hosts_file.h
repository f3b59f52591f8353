#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "platform/socket.h"

namespace pagepool {

// The autoscaler runs one thread per host.
inline constexpr std::size_t kMaxHostCount = 4096;

struct ListedHost {
  bool operator==(const ListedHost&) const = default;

  SocketAddress address;
  bool is_held = false;  // The autoscaler does not resize it.
};

// Parses one address per line, which the word "hold" may follow; '#' starts a comment. An address
// may not appear twice. Errors start with `path` and the line number.
Result<std::vector<ListedHost>> parse_hosts(std::string_view text, const std::string& path);

Result<std::vector<ListedHost>> read_hosts_file(const std::string& path);

}  // namespace pagepool
