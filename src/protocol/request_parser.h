#pragma once

#include <cstddef>
#include <span>
#include <string_view>

#include "base/units.h"
#include "protocol/framing.h"

namespace pagepool {

struct RequestLimits {
  std::size_t max_argument_count = 2049;  // Includes the command name.
  std::size_t max_argument_bytes = 64 * kKiB;
  std::size_t max_request_bytes = 72 * kMiB;  // Includes the framing.
  std::size_t max_inline_bytes = 64 * kKiB;
};

// How much of an incomplete request has been validated, so that a request that arrives in pieces
// costs linear time. Keep one per connection. It holds only offsets from the start of the request,
// so the buffer may move. It is a hint: zeroing it at any time is correct.
struct RequestProgress {
  std::size_t scanned_bytes = 0;
  std::size_t scanned_argument_count = 0;
};

struct ParsedRequest : ParseResult {
  // For kComplete. Empty for a blank line or an empty array, which get no reply.
  std::span<const std::string_view> arguments;
};

// Parses the request at the start of `input`: an array of bulk strings, or an inline command of
// words separated by spaces. The arguments point into `input` and are stored in `argument_buffer`,
// which has at least limits.max_argument_count elements. Nothing is allocated or copied.
//
// `progress` is zeroed unless the result is kIncomplete. In that case the next call with it must
// have the same request at the start of `input`.
[[nodiscard]] ParsedRequest parse_request(std::string_view input, const RequestLimits& limits,
                                          std::span<std::string_view> argument_buffer,
                                          RequestProgress& progress);

// Compares a command name or keyword with `upper_case_name`, ignoring the case of ASCII letters.
[[nodiscard]] constexpr bool matches_keyword(std::string_view argument,
                                             std::string_view upper_case_name) {
  if (argument.size() != upper_case_name.size()) return false;
  for (std::size_t index = 0; index < argument.size(); ++index) {
    const char character = argument[index];
    const int upper_case = character >= 'a' && character <= 'z' ? character - 'a' + 'A' : character;
    if (upper_case != upper_case_name[index]) return false;
  }
  return true;
}

}  // namespace pagepool
