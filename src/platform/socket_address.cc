// The functions of socket.h that make no system call, so the simulation uses them too.

#include <algorithm>
#include <cctype>

#include "platform/socket.h"

namespace pagepool {
namespace {

bool is_host_character(unsigned char character) {
  return std::isalnum(character) != 0 ||
         std::string_view(".-_:%").find(static_cast<char>(character)) != std::string_view::npos;
}

}  // namespace

Result<SocketAddress> parse_socket_address(std::string_view text) {
  const auto reject = [text](std::string_view cause) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "invalid address \"{}\": {}; expected HOST:PORT, [IPV6]:PORT or a socket path", text,
        cause);
  };
  if (text.find('\0') != std::string_view::npos) return reject("it contains a NUL byte");
  if (text.find("://") != std::string_view::npos) return reject("URLs are not supported");
  if (text.find('/') != std::string_view::npos || text.ends_with(".sock")) {
    return SocketAddress{.path = std::string(text)};
  }
  const std::size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos || text.ends_with(']')) {
    return reject("the port is missing");
  }
  std::string_view host = text.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find(':') != std::string_view::npos) {
    return reject("it has several colons outside brackets");
  }
  if (host.empty()) return reject("the host is missing");
  if (!std::all_of(host.begin(), host.end(), is_host_character)) {
    return reject("the host contains an invalid character");
  }
  const Result<std::uint64_t> port = parse_unsigned(text.substr(colon_index + 1));
  if (!port || *port > UINT16_MAX) return reject("the port is not a number from 0 to 65535");
  SocketAddress address{.host = std::string(host), .port = static_cast<std::uint16_t>(*port)};
  for (char& character : address.host) character = static_cast<char>(std::tolower(character));
  return address;
}

std::string format_socket_address(const SocketAddress& address) {
  if (address.is_unix()) return address.path;
  if (address.host.find(':') != std::string::npos) {
    return fmt::format("[{}]:{}", address.host, address.port);
  }
  return fmt::format("{}:{}", address.host, address.port);
}

}  // namespace pagepool
