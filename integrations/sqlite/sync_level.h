#pragma once

#include <cstdint>

namespace pagepool::sqlite {

// A value of PRAGMA synchronous. kFull includes EXTRA.
enum class SyncLevel : std::uint8_t { kOff, kNormal, kFull };

// As in SQLite, an unknown word means NORMAL, and numbers repeat with a period of 8.
[[nodiscard]] SyncLevel parse_sync_level(const char* value);

}  // namespace pagepool::sqlite
