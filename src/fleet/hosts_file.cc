#include "fleet/hosts_file.h"

#include <map>

#include "base/text.h"
#include "platform/text_file.h"

namespace pagepool {

Result<std::vector<SocketAddress>> parse_hosts(std::string_view text, const std::string& path) {
  std::vector<SocketAddress> hosts;
  std::map<std::string, std::size_t> line_numbers;
  for (std::size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    const std::string_view entry = trim_whitespace(line.substr(0, line.find('#')));
    if (entry.empty()) continue;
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
    hosts.push_back(*address);
  }
  if (hosts.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} lists no host; write one HOST:PORT per line",
                      path);
  }
  return hosts;
}

Result<std::vector<SocketAddress>> read_hosts_file(const std::string& path) {
  PAGEPOOL_ASSIGN(const std::string text, read_text_file(path));
  return parse_hosts(text, path);
}

}  // namespace pagepool
