#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace pagepool {

inline constexpr std::uint64_t kKiB = 1024;
inline constexpr std::uint64_t kMiB = 1024 * kKiB;
inline constexpr std::uint64_t kGiB = 1024 * kMiB;
inline constexpr std::uint64_t kTiB = 1024 * kGiB;

using Duration = std::chrono::nanoseconds;

constexpr std::uint64_t divide_rounding_up(std::uint64_t value, std::uint64_t divisor) {
  return (value + divisor - 1) / divisor;
}
constexpr std::uint64_t round_up(std::uint64_t value, std::uint64_t multiple) {
  return divide_rounding_up(value, multiple) * multiple;
}
constexpr std::uint64_t round_down(std::uint64_t value, std::uint64_t multiple) {
  return value / multiple * multiple;
}
constexpr std::uint64_t subtract_saturating(std::uint64_t minuend, std::uint64_t subtrahend) {
  return minuend > subtrahend ? minuend - subtrahend : 0;
}
constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}
constexpr std::int64_t to_milliseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}
constexpr Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

// Parses "64GB", "64 gb", "1.5GiB", "512M" or a plain byte count. KB, MB, GB and TB are powers of
// 1,000; KiB, MiB, GiB, TiB and the single letters K, M, G and T are powers of 1,024.
Result<std::uint64_t> parse_size(std::string_view text);

// Parses a number followed by us, ms, s, m, min or h. A plain number is in seconds.
Result<Duration> parse_duration(std::string_view text);

// Parses decimal digits only; leading zeros are allowed.
Result<std::uint64_t> parse_unsigned(std::string_view text);

// Returns text such as "6.25 GiB".
[[nodiscard]] std::string format_size(std::uint64_t size_bytes);

// Returns text such as "1.5 s" or "250 ms".
[[nodiscard]] std::string format_duration(Duration duration);

}  // namespace pagepool
