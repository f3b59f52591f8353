#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>

namespace pagepool {

// A log sequence number: the count of 4 KiB log blocks written before a position. The LSN of a
// page image is also the version of that page.
using Lsn = std::uint64_t;

inline constexpr Lsn kUnwrittenLsn = 0;  // The page was never written and reads as zeros.
inline constexpr Lsn kAdoptedLsn = 1;    // A release before 0.4.0 adopted the page.
inline constexpr Lsn kDamagedLsn = 2;    // The page's checksum record is lost; reads fail.
inline constexpr Lsn kFirstLsn = 16;     // The start of a new instance's log.
inline constexpr int kLsnBitCount = 51;

// Never 0 and never reused. The low bits are the volume's index in the catalog; the high bits
// count the volumes that have had that index, from 1.
using VolumeId = std::uint32_t;

inline constexpr int kVolumeIndexBitCount = 17;
inline constexpr std::uint32_t kMaxVolumeCount = 100'000;
inline constexpr std::size_t kMaxVolumeNameLength = 127;

constexpr std::uint32_t get_volume_index(VolumeId volume_id) {
  return volume_id & ((1U << kVolumeIndexBitCount) - 1);
}

struct alignas(8) PageKey {
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 flags the generated comparison with 0.
  auto operator<=>(const PageKey&) const = default;

  VolumeId volume_id;
  std::uint32_t page_number;
};

// Every output bit depends on every key bit, so any bit range of the hash selects a fair sample.
struct PageKeyHash {
  constexpr std::uint64_t operator()(PageKey key) const {
    constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
    const std::uint64_t hash =
        (std::uint64_t{key.volume_id} << 32 | key.page_number) * kGoldenRatio;
    return (hash ^ hash >> 32) * kGoldenRatio;
  }
};

// Identifies the contents of a page: its version and the checksum of its bytes.
struct PageVersion {
  bool operator==(const PageVersion&) const = default;

  Lsn lsn = kUnwrittenLsn;
  std::uint32_t checksum = 0;
};

}  // namespace pagepool
