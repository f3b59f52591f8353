#include "base/units.h"

#include <strings.h>

#include <array>
#include <charconv>
#include <cmath>
#include <optional>
#include <span>

#include "base/text.h"

namespace pagepool {
namespace {

struct Unit {
  std::string_view suffix;
  double multiplier;
};

constexpr auto kSizeUnits = std::to_array<Unit>({{"", 1},
                                                 {"B", 1},
                                                 {"K", kKiB},
                                                 {"KB", 1e3},
                                                 {"KiB", kKiB},
                                                 {"M", kMiB},
                                                 {"MB", 1e6},
                                                 {"MiB", kMiB},
                                                 {"G", kGiB},
                                                 {"GB", 1e9},
                                                 {"GiB", kGiB},
                                                 {"T", kTiB},
                                                 {"TB", 1e12},
                                                 {"TiB", kTiB}});
constexpr auto kDurationUnits = std::to_array<Unit>(
    {{"", 1e9}, {"us", 1e3}, {"ms", 1e6}, {"s", 1e9}, {"m", 60e9}, {"min", 60e9}, {"h", 3600e9}});
constexpr auto kDisplayedSizeUnits =
    std::to_array<Unit>({{"TiB", kTiB}, {"GiB", kGiB}, {"MiB", kMiB}, {"KiB", kKiB}, {"B", 1}});
constexpr auto kDisplayedDurationUnits =
    std::to_array<Unit>({{"s", 1e9}, {"ms", 1e6}, {"us", 1e3}});

// Every integer up to this value is exact in a double: 8 PiB, or 104 days.
constexpr double kMaximumQuantity = 0x1p53;

std::optional<std::uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  text = trim_whitespace(text);
  double number = 0;
  const auto [number_end, error] =
      std::from_chars(text.begin(), text.end(), number, std::chars_format::fixed);
  if (error != std::errc() || !(number >= 0)) return std::nullopt;
  const std::string suffix(trim_whitespace({number_end, text.end()}));
  for (const Unit& unit : units) {
    if (suffix.size() == unit.suffix.size() &&
        ::strncasecmp(suffix.c_str(), unit.suffix.data(), suffix.size()) == 0 &&
        number * unit.multiplier <= kMaximumQuantity) {
      return std::llround(number * unit.multiplier);
    }
  }
  return std::nullopt;
}

std::string format_quantity(double quantity, std::span<const Unit> descending_units) {
  const Unit* unit = descending_units.data();
  while (unit != &descending_units.back() && quantity < unit->multiplier) ++unit;
  return fmt::format("{} {}", std::round(quantity / unit->multiplier * 100) / 100, unit->suffix);
}

}  // namespace

Result<std::uint64_t> parse_size(std::string_view text) {
  if (const auto size_bytes = parse_quantity(text, kSizeUnits)) return *size_bytes;
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid size '{:.64}': expected bytes or a value such as 512M, 1.5GiB or "
                    "64GB, at most 8192TiB",
                    text);
}

Result<Duration> parse_duration(std::string_view text) {
  if (const auto nanoseconds = parse_quantity(text, kDurationUnits)) return Duration(*nanoseconds);
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid duration '{:.64}': expected a value such as 500ms, 30s, 5m or 1h, at "
                    "most 2500h",
                    text);
}

Result<std::uint64_t> parse_unsigned(std::string_view text) {
  std::uint64_t value = 0;
  const auto [number_end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc() && number_end == text.end()) return value;
  return make_error(ErrorCode::kInvalidArgument, "'{:.64}' is not an unsigned 64-bit integer",
                    text);
}

std::string format_size(std::uint64_t size_bytes) {
  return format_quantity(static_cast<double>(size_bytes), kDisplayedSizeUnits);
}

std::string format_duration(Duration duration) {
  return format_quantity(static_cast<double>(duration.count()), kDisplayedDurationUnits);
}

}  // namespace pagepool
