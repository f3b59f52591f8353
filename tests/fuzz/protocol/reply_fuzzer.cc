// Every proper prefix of a reply element is incomplete, and no text escapes from an error reply.

#include <cstdint>
#include <string>

#include "base/check.h"
#include "protocol/encoder.h"
#include "protocol/reply_parser.h"

namespace pagepool {

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size_bytes) {
  const auto input =
      std::string_view(reinterpret_cast<const char*>(data), size_bytes).substr(0, 256);
  if (const ParsedReply reply = parse_reply(input); reply.is_complete()) {
    PAGEPOOL_CHECK(reply.size_bytes <= input.size(), "consumed {} bytes", reply.size_bytes);
    for (std::size_t prefix_bytes = 0; prefix_bytes < reply.size_bytes; ++prefix_bytes) {
      const ParsedReply prefix = parse_reply(input.substr(0, prefix_bytes));
      PAGEPOOL_CHECK(prefix.status == ParseStatus::kIncomplete &&
                         prefix.size_bytes > prefix_bytes && prefix.size_bytes <= reply.size_bytes,
                     "wrong result for prefix_bytes={}", prefix_bytes);
    }
  }
  std::string encoded(input.size() + kMaxFramingBytes, '\0');
  encoded.resize(encode_error(encoded.data(), input) - encoded.data());
  const ParsedReply error = parse_reply(encoded);
  PAGEPOOL_CHECK(error.is_complete() && error.size_bytes == encoded.size(),
                 "an error reply is not one element");
  return 0;
}

}  // namespace pagepool
