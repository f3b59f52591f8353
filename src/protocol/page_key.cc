#include "protocol/page_key.h"

#include "base/log.h"
#include "base/units.h"

namespace pagepool {

Result<NamedPageKey> parse_page_key(std::string_view key) {
  const std::size_t colon_index = key.rfind(':');
  if (colon_index != std::string_view::npos && colon_index > 0) {
    if (const Result<std::uint64_t> page_number = parse_unsigned(key.substr(colon_index + 1))) {
      return NamedPageKey{.volume_name = key.substr(0, colon_index), .page_number = *page_number};
    }
  }
  constexpr std::size_t kMaxQuotedBytes = 100;
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid key \"{}\": expected VOLUME:PAGE_NUMBER, such as main:42",
                    escape_control_characters(key.substr(0, kMaxQuotedBytes)));
}

}  // namespace pagepool
