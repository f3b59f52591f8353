#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "pool/volume_table.h"
#include "server/commands/request.h"

namespace pagepool {

// Parses an unsigned integer. An error names `parameter_name`.
Result<std::uint64_t> parse_number_argument(std::string_view parameter_name, std::string_view text);

// Rejects text that a FixedString cannot represent. An error names `parameter_name`.
template <std::size_t kCapacity>
Result<FixedString<kCapacity>> parse_text_argument(std::string_view parameter_name,
                                                   std::string_view text) {
  const FixedString<kCapacity> value(text);
  if (value.get_text() == text) return value;
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid {} {}: expected at most {} bytes and no NUL byte", parameter_name,
                    quote_argument(text), kCapacity);
}

Result<VolumeStatus> resolve_volume(VolumeTable& volumes, std::string_view name);

// Resolves VOLUME:PAGE_NUMBER to a page that exists.
Result<PageKey> resolve_key(VolumeTable& volumes, std::string_view key);

// Names a resolved page for an error message.
[[nodiscard]] std::string describe_page(const VolumeTable& volumes, PageKey key);

}  // namespace pagepool
