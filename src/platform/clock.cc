#include "platform/clock.h"

#include <ctime>
#include <thread>

namespace pagepool {
namespace {

Duration read_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

// std::chrono::steady_clock would touch three more pages; see journal/decisions/request-cost.md.
TimePoint get_time() { return TimePoint(read_clock(CLOCK_MONOTONIC)); }

BootTime get_boot_time() { return BootTime(read_clock(CLOCK_BOOTTIME)); }

Duration get_unix_time() { return std::chrono::system_clock::now().time_since_epoch(); }

void sleep_for(Duration duration) { std::this_thread::sleep_for(duration); }

}  // namespace pagepool
