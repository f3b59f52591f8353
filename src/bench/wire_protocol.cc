#include "bench/wire_protocol.h"

#include "protocol/encoder.h"

namespace pagepool::bench {
namespace {

ParsedReply parse_memcached_reply(std::string_view input) {
  constexpr std::string_view kValuePrefix = "VA ";
  if (input.starts_with(kValuePrefix)) {
    std::size_t length = 0;
    const ParseResult header = framing::parse_length(input, kValuePrefix.size(), length);
    if (!header.is_complete()) return {header};
    return {framing::parse_bulk_payload(input, header.size_bytes, length), ReplyType::kBulkString,
            input.substr(header.size_bytes, length)};
  }
  const std::size_t line_size = input.find(kLineTerminator);
  if (line_size == std::string_view::npos) return {framing::require_input(input.size() + 1)};
  const ParseResult result = framing::accept_input(line_size + kLineTerminator.size());
  const std::string_view line = input.substr(0, line_size);
  if (line == "HD") return {result, ReplyType::kSimpleString, "OK"};
  return {result, line == "EN" ? ReplyType::kNull : ReplyType::kError, line};
}

}  // namespace

WireProtocol::WireProtocol(ServerKind server_kind, std::string_view volume_name)
    : server_kind_(server_kind), volume_name_(volume_name), key_(volume_name_ + ':') {}

std::uint32_t WireProtocol::append_header(std::string& output, const PageRequest& request) const {
  if (server_kind_ == ServerKind::kMemcached) return 1;
  if (is_native_scan(request.operation)) {
    append_request(output, {"PAGE.SCAN", volume_name_, std::to_string(request.first_page_number),
                            std::to_string(request.page_count)});
  } else if (request.operation == Operation::kWrite) {
    append_array_header(output, 1 + 2 * request.page_count);
    append_bulk_string(output, request.page_count == 1 ? "SET" : "MSET");
  } else {
    append_array_header(output, 1 + request.page_count);
    append_bulk_string(output, request.page_count == 1 ? "GET" : "MGET");
  }
  return request.page_count;
}

void WireProtocol::append_page(std::string& output, Operation operation, std::uint32_t page_number,
                               std::string_view contents) {
  if (is_native_scan(operation)) return;
  key_.resize(volume_name_.size() + 1);
  key_ += std::to_string(page_number);
  if (server_kind_ != ServerKind::kMemcached) {
    append_bulk_string(output, key_);
    if (operation == Operation::kWrite) append_bulk_string(output, contents);
  } else if (operation == Operation::kWrite) {
    output.append("ms ").append(key_).append(" ").append(std::to_string(contents.size()));
    output.append(kLineTerminator).append(contents).append(kLineTerminator);
  } else {
    output.append("mg ").append(key_).append(" v\r\n");
  }
}

ParsedReply WireProtocol::parse_input(std::string_view input) const {
  return server_kind_ == ServerKind::kMemcached ? parse_memcached_reply(input) : parse_reply(input);
}

}  // namespace pagepool::bench
