#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"

namespace pagepool {

struct NamedPageKey {
  std::string_view volume_name;  // Points into the parsed key. Not empty, otherwise not validated.
  std::uint64_t page_number = 0;
};

// Parses VOLUME:PAGE_NUMBER; leading zeros are allowed. Allocates only on failure.
Result<NamedPageKey> parse_page_key(std::string_view key);

}  // namespace pagepool
