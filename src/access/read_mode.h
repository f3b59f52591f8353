#pragma once

#include <cstddef>
#include <cstdint>

#include "layout/disk_share_state.h"

namespace pagepool {

// Why a page is read. That decides its effect on the pool, and the class of its disk read.
enum class ReadMode : std::uint8_t {
  kCached,       // A miss enters the pool, and a hit counts for the eviction policy.
  kBulk,         // As kCached, for a request with many pages.
  kScan,         // Neither, so the working set stays as it is.
  kMaintenance,  // As kScan, and the read is not counted in the statistics.
};

// Returns the mode of a client's request for `page_count` pages that is no scan.
[[nodiscard]] constexpr ReadMode choose_cached_mode(std::size_t page_count) {
  constexpr std::size_t kMaxNormalPageCount = 16;
  return page_count <= kMaxNormalPageCount ? ReadMode::kCached : ReadMode::kBulk;
}

[[nodiscard]] constexpr bool is_caching_mode(ReadMode mode) { return mode <= ReadMode::kBulk; }

[[nodiscard]] constexpr TrafficClass get_traffic_class(ReadMode mode) {
  if (mode == ReadMode::kCached) return TrafficClass::kNormal;
  return mode == ReadMode::kMaintenance ? TrafficClass::kBackground : TrafficClass::kBulk;
}

}  // namespace pagepool
