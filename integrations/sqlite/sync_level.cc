#include "sqlite/sync_level.h"

#include <strings.h>

#include <cstdlib>
#include <limits>

namespace pagepool::sqlite {

SyncLevel parse_sync_level(const char* value) {
  if (*value >= '0' && *value <= '9') {
    const auto number = std::strtoull(value, nullptr, ::strncasecmp(value, "0x", 2) == 0 ? 16 : 10);
    if (number > std::numeric_limits<std::int32_t>::max() || number % 8 == 0 || number % 8 == 7) {
      return SyncLevel::kOff;
    }
    return number % 8 == 1 ? SyncLevel::kNormal : SyncLevel::kFull;
  }
  const auto is_word = [=](const char* word) { return ::strcasecmp(value, word) == 0; };
  if (is_word("off") || is_word("no") || is_word("false")) return SyncLevel::kOff;
  return is_word("full") || is_word("extra") ? SyncLevel::kFull : SyncLevel::kNormal;
}

}  // namespace pagepool::sqlite
