#pragma once

#include <cstdint>
#include <string_view>

#include "protocol/framing.h"

namespace pagepool {

enum class ReplyType : std::uint8_t { kSimpleString, kError, kInteger, kBulkString, kArray, kNull };

struct ParsedReply : ParseResult {
  ReplyType type = ReplyType::kNull;
  std::string_view text;     // Of a string or an error. Points into the input.
  std::int64_t integer = 0;  // The value of kInteger, or the element count of kArray.
};

// Parses the RESP2 element at the start of `input`. For an array it consumes only the header:
// call it again for each element, so that a long reply can be processed as it arrives.
[[nodiscard]] ParsedReply parse_reply(std::string_view input);

}  // namespace pagepool
