#include "protocol/request_parser.h"

#include <algorithm>

#include "base/check.h"

namespace pagepool {
namespace {

using framing::accept_input;
using framing::reject_input;
using framing::require_input;

constexpr const char* kTooManyArguments = "the request exceeds the limit on the argument count";
constexpr const char* kArgumentTooLong = "an argument exceeds the limit on its size";

// Parses the bulk string at `offset` into `argument`.
ParseResult parse_argument(std::string_view input, std::size_t offset, const RequestLimits& limits,
                           std::string_view& argument) {
  if (offset >= input.size()) return require_input(offset + 1);
  if (input[offset] != '$') return reject_input("expected '$' at the start of an argument");
  std::size_t length = 0;
  const ParseResult header = framing::parse_length(input, offset + 1, length);
  if (!header.is_complete()) return header;
  if (length > limits.max_argument_bytes) return reject_input(kArgumentTooLong);
  const ParseResult payload = framing::parse_bulk_payload(input, header.size_bytes, length);
  if (payload.is_complete()) argument = {input.data() + header.size_bytes, length};
  return payload;
}

// Stores only the arguments that `progress` has not covered yet.
ParsedRequest parse_array(std::string_view input, const RequestLimits& limits,
                          std::span<std::string_view> arguments, RequestProgress& progress) {
  std::size_t argument_count = 0;
  ParseResult result = framing::parse_length(input, 1, argument_count);
  if (!result.is_complete()) return {result};
  if (argument_count > limits.max_argument_count) return {reject_input(kTooManyArguments)};
  std::size_t offset = std::max(result.size_bytes, progress.scanned_bytes);
  for (std::size_t index = progress.scanned_argument_count; index < argument_count; ++index) {
    result = parse_argument(input, offset, limits, arguments[index]);
    if (!result.is_complete()) {
      progress = {.scanned_bytes = offset, .scanned_argument_count = index};
      return {result};
    }
    offset = result.size_bytes;
  }
  return {result, arguments.first(argument_count)};
}

// Recognizes "METHOD TARGET HTTP/1.1" and "Host: NAME", one of which precedes every body that a
// web page can send.
bool is_http_line(std::string_view line) {
  const std::size_t last_space_index = line.rfind(' ');
  return matches_keyword(line.substr(0, 5), "HOST:") ||
         (last_space_index != std::string_view::npos &&
          line.substr(last_space_index).starts_with(" HTTP/"));
}

ParsedRequest parse_inline(std::string_view input, const RequestLimits& limits,
                           std::span<std::string_view> arguments, RequestProgress& progress) {
  const std::size_t line_bytes =
      input.substr(0, limits.max_inline_bytes).find('\n', progress.scanned_bytes);
  if (line_bytes == std::string_view::npos) {
    if (input.size() >= limits.max_inline_bytes) {
      return {reject_input("an inline command exceeds the limit on its size")};
    }
    progress.scanned_bytes = input.size();
    return {require_input(input.size() + 1)};
  }
  const std::string_view line = input.substr(0, line_bytes);
  if (is_http_line(line)) return {{ParseStatus::kHttpRequest, 0, "expected RESP, received HTTP"}};

  constexpr std::string_view kSeparators = " \t\r";
  std::size_t argument_count = 0;
  for (std::size_t offset = line.find_first_not_of(kSeparators); offset < line.size();) {
    const std::string_view word =
        line.substr(offset, line.find_first_of(kSeparators, offset) - offset);
    if (argument_count == limits.max_argument_count) return {reject_input(kTooManyArguments)};
    if (word.size() > limits.max_argument_bytes) return {reject_input(kArgumentTooLong)};
    arguments[argument_count++] = word;
    offset = line.find_first_not_of(kSeparators, offset + word.size());
  }
  return {accept_input(line_bytes + 1), arguments.first(argument_count)};
}

}  // namespace

ParsedRequest parse_request(std::string_view input, const RequestLimits& limits,
                            std::span<std::string_view> argument_buffer,
                            RequestProgress& progress) {
  PAGEPOOL_CHECK(argument_buffer.size() >= limits.max_argument_count,
                 "argument_buffer has {} elements, max_argument_count={}", argument_buffer.size(),
                 limits.max_argument_count);
  ParsedRequest request = input.starts_with('*')
                              ? parse_array(input, limits, argument_buffer, progress)
                              : parse_inline(input, limits, argument_buffer, progress);
  if (request.is_complete() && progress.scanned_argument_count > 0) {
    // One more pass stores the arguments that earlier calls validated.
    progress = {};
    request = parse_array(input, limits, argument_buffer, progress);
  }
  if (request.size_bytes > limits.max_request_bytes) {
    request = {reject_input("the request exceeds the limit on its size")};
  }
  if (request.status != ParseStatus::kIncomplete) progress = {};
  return request;
}

}  // namespace pagepool
