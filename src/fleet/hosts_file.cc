#include "fleet/hosts_file.h"

#include <map>

#include "base/text.h"
#include "platform/text_file.h"
#include "protocol/request_parser.h"

namespace pagepool {

Result<std::vector<ListedHost>> parse_hosts(std::string_view text, const std::string& path) {
  std::vector<ListedHost> hosts;
  std::map<std::string, std::size_t> line_numbers;
  for (std::size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    std::string_view entry = trim_whitespace(line.substr(0, line.find('#')));
    if (entry.empty()) continue;
    const std::size_t space_index = entry.find_last_of(" \t");
    const bool is_held = space_index != std::string_view::npos &&
                         matches_keyword(entry.substr(space_index + 1), "HOLD");
    if (is_held) entry = trim_whitespace(entry.substr(0, space_index));
    const auto reject_line = [&](const std::string& cause) {
      return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path, line_number, cause);
    };
    const Result<SocketAddress> address = parse_socket_address(entry);
    if (!address) return reject_line(address.error().message);
    const auto [first, is_new] = line_numbers.emplace(format_socket_address(*address), line_number);
    if (!is_new) return reject_line(fmt::format("{} is already on line {}", entry, first->second));
    if (hosts.size() == kMaxHostCount) {
      return reject_line(fmt::format("more than {} hosts; split the file", kMaxHostCount));
    }
    hosts.push_back({*address, is_held});
  }
  if (hosts.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} lists no host; write one HOST:PORT per line",
                      path);
  }
  return hosts;
}

Result<std::vector<ListedHost>> read_hosts_file(const std::string& path) {
  PAGEPOOL_ASSIGN(const std::string text, read_text_file(path));
  return parse_hosts(text, path);
}

}  // namespace pagepool
