// A request parses to the same result whether it arrives at once or byte by byte, and its
// arguments survive encoding.

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>
#include <tuple>

#include "base/check.h"
#include "protocol/encoder.h"
#include "protocol/page_key.h"
#include "protocol/request_parser.h"

namespace pagepool {
namespace {

constexpr RequestLimits kLimits{.max_argument_count = 8,
                                .max_argument_bytes = 32,
                                .max_request_bytes = 128,
                                .max_inline_bytes = 64};
using ArgumentBuffer = std::array<std::string_view, kLimits.max_argument_count>;

void check_incremental_parse(std::string_view input, const ParsedRequest& expected) {
  ArgumentBuffer buffer;
  RequestProgress progress;
  ParsedRequest request;
  for (std::size_t size_bytes = 0; size_bytes <= input.size(); ++size_bytes) {
    request = parse_request(input.substr(0, size_bytes), kLimits, buffer, progress);
    if (request.status != ParseStatus::kIncomplete) break;
    PAGEPOOL_CHECK(request.size_bytes > size_bytes &&
                       (!expected.is_complete() || request.size_bytes <= expected.size_bytes),
                   "wrong lower bound {} for size_bytes={}", request.size_bytes, size_bytes);
  }
  PAGEPOOL_CHECK(request.status == expected.status && request.size_bytes == expected.size_bytes &&
                     std::ranges::equal(request.arguments, expected.arguments),
                 "the incremental result differs");
}

void check_round_trip(std::span<const std::string_view> arguments) {
  std::string encoded;
  append_request(encoded, arguments);
  ArgumentBuffer buffer;
  RequestProgress progress;
  const ParsedRequest request =
      parse_request(encoded, {.max_argument_count = buffer.size()}, buffer, progress);
  PAGEPOOL_CHECK(
      request.size_bytes == encoded.size() && std::ranges::equal(request.arguments, arguments),
      "the encoded request parses to other arguments");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size_bytes) {
  const std::string_view input(reinterpret_cast<const char*>(data), size_bytes);
  ArgumentBuffer buffer;
  RequestProgress progress;
  const ParsedRequest request = parse_request(input, kLimits, buffer, progress);
  check_incremental_parse(input, request);
  if (request.is_complete()) check_round_trip(request.arguments);
  std::ignore = parse_page_key(input);
  return 0;
}

}  // namespace pagepool
