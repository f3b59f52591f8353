#include "protocol/reply_parser.h"

#include <charconv>

#include "base/units.h"

namespace pagepool {
namespace {

using framing::reject_input;
using framing::require_input;

constexpr std::size_t kMaxLineBytes = 64 * kKiB;
constexpr std::size_t kMaxBulkBytes = 512 * kMiB;

ParsedReply parse_line(std::string_view input, ReplyType type) {
  const std::size_t end_offset = input.substr(0, kMaxLineBytes).find('\r');
  if (end_offset == std::string_view::npos) {
    return {input.size() < kMaxLineBytes ? require_input(input.size() + kLineTerminator.size())
                                         : reject_input("a reply line is longer than 64 KiB")};
  }
  return {framing::parse_terminator(input, end_offset, "a reply line contains CR without LF"), type,
          input.substr(1, end_offset - 1)};
}

ParsedReply parse_integer(std::string_view input, ReplyType type) {
  ParsedReply reply = parse_line(input, type);
  if (!reply.is_complete()) return reply;
  const char* text_end = reply.text.data() + reply.text.size();
  const auto [parsed_end, error] = std::from_chars(reply.text.data(), text_end, reply.integer);
  if (error != std::errc() || parsed_end != text_end) return {reject_input("invalid integer")};
  if (type == ReplyType::kNull && reply.integer != -1) return {reject_input("negative length")};
  return reply;
}

// Parses a bulk string or the header of an array.
ParsedReply parse_sized(std::string_view input, ReplyType type) {
  if (input.size() > 1 && input[1] == '-') return parse_integer(input, ReplyType::kNull);
  std::size_t length = 0;
  const ParseResult header = framing::parse_length(input, 1, length);
  if (!header.is_complete()) return {header};
  if (type == ReplyType::kArray) return {header, type, {}, static_cast<std::int64_t>(length)};
  if (length > kMaxBulkBytes) return {reject_input("a bulk string is longer than 512 MiB")};
  return {framing::parse_bulk_payload(input, header.size_bytes, length), type,
          input.substr(header.size_bytes, length)};
}

}  // namespace

ParsedReply parse_reply(std::string_view input) {
  if (input.empty()) return {require_input(1)};
  switch (input.front()) {
    case '$':
      return parse_sized(input, ReplyType::kBulkString);
    case '*':
      return parse_sized(input, ReplyType::kArray);
    case '+':
      return parse_line(input, ReplyType::kSimpleString);
    case '-':
      return parse_line(input, ReplyType::kError);
    case ':':
      return parse_integer(input, ReplyType::kInteger);
    default:
      return {reject_input("the reply does not start with a RESP2 type byte")};
  }
}

}  // namespace pagepool
