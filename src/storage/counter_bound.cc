#include "storage/counter_bound.h"

#include <algorithm>
#include <random>

#include "base/log.h"

namespace pagepool {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kFirstTickTime =
    std::chrono::sys_days(std::chrono::year(2025) / 1 / 1).time_since_epoch();
constexpr std::uint64_t kTickCount = (Lsn{1} << kLsnBitCount) / kLsnsPerTick;
constexpr std::uint64_t kMaxClockTick = kTickCount / 4 * 3;  // In 2077.
constexpr std::uint64_t kMaxTick = kTickCount / 16 * 15;
// 10 PB of log, which is a year at 40,000 writes per second.
constexpr std::uint64_t kMarginTickCount = milliseconds(std::chrono::days(30)).count();

std::optional<std::uint64_t> convert_to_tick(milliseconds unix_time) {
  const auto tick = static_cast<std::uint64_t>((unix_time - kFirstTickTime).count());
  return tick <= kMaxClockTick ? std::optional(tick) : std::nullopt;
}

}  // namespace

Result<std::uint64_t> choose_counter_bound(const KnownCounters& known, milliseconds unix_time) {
  const std::uint64_t known_tick =
      std::max({known.lsn / kLsnsPerTick, known.epoch, known.generation});
  const std::uint64_t clock_tick = convert_to_tick(unix_time).value_or(0);
  const std::optional<std::uint64_t> record_tick =
      known.unix_time ? convert_to_tick(*known.unix_time) : std::nullopt;
  if (clock_tick > known_tick && clock_tick >= record_tick) return clock_tick;

  // Two restores of one backup must start far apart. The elapsed time, if known, also orders them.
  std::random_device random_device;
  const std::uint64_t offset_tick_count =
      record_tick && clock_tick >= *record_tick
          ? clock_tick - *record_tick
          : std::uniform_int_distribution<std::uint64_t>(0, kMarginTickCount)(random_device);
  if (known_tick > kMaxTick - kMarginTickCount - offset_tick_count) {
    return make_error(ErrorCode::kResourceExhausted,
                      "no page versions are left above lsn={} epoch={} generation={}; export the "
                      "volumes and adopt them in a new instance",
                      known.lsn, known.epoch, known.generation);
  }
  log_warning(
      "the system clock is wrong, or was wrong at the backup or an earlier restore; page versions "
      "continue at least {} above lsn={}",
      kMarginTickCount * kLsnsPerTick, known.lsn);
  return std::max(clock_tick, known_tick + kMarginTickCount + offset_tick_count);
}

}  // namespace pagepool
