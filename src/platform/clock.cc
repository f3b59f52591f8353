#include "platform/clock.h"

#include <thread>

namespace pagepool {

TimePoint get_time() { return std::chrono::steady_clock::now(); }

Duration get_unix_time() { return std::chrono::system_clock::now().time_since_epoch(); }

void sleep_for(Duration duration) { std::this_thread::sleep_for(duration); }

}  // namespace pagepool
