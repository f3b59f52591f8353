#include "platform/clock.h"

#include <ctime>
#include <thread>

namespace pagepool {

// std::chrono::steady_clock would touch three more pages; see journal/request-cost.md.
TimePoint get_time() {
  timespec time{};
  ::clock_gettime(CLOCK_MONOTONIC, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

Duration get_unix_time() { return std::chrono::system_clock::now().time_since_epoch(); }

void sleep_for(Duration duration) { std::this_thread::sleep_for(duration); }

}  // namespace pagepool
