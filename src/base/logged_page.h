#pragma once

#include <cstdint>

#include "base/page_key.h"

namespace pagepool {

// Where the log has a page's record. Byte n of the block with LSN x has the position x * 4,096 + n,
// so an extent stays valid when its slot gets another segment.
struct LogExtent {
  bool operator==(const LogExtent&) const = default;

  std::uint64_t position_bytes = 0;
  std::uint32_t size_bytes = 0;
};

// A page version that has a record in the log.
struct LoggedPage {
  bool operator==(const LoggedPage&) const = default;

  PageKey key{};
  PageVersion version;
  LogExtent extent;
};

}  // namespace pagepool
