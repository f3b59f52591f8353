#include "wal/busy_poller.h"

#include <thread>

#include "platform/wait.h"

namespace pagepool {
namespace {

constexpr Duration kIdleCpuSampleInterval = std::chrono::milliseconds(200);
// The poll itself takes up to one of them. The rest serves the kernel's threads and the clients.
constexpr double kMinIdleCpuCount = 2.5;

}  // namespace

void BusyPoller::sample_idle_cpus(TimePoint now) {
  const Duration interval = now - sample_time_;
  if (interval < kIdleCpuSampleInterval) return;
  sample_time_ = now;
  const double idle_count = to_seconds(meter_.take_idle_time(now)) / to_seconds(interval);
  has_idle_cpus_ = idle_count + (has_idle_cpus_ ? 1 : 0) >= kMinIdleCpuCount;
}

bool BusyPoller::poll_events(const WaitTicket& ticket, int descriptor, Duration timeout) const {
  const TimePoint start_time = get_time();
  while (has_idle_cpus_ && get_time() - start_time < timeout) {
    if (ticket.is_woken() || wait_until_readable({&descriptor, 1}, Duration::zero()) != 0)
      return true;
    // The kernel thread that completes the request may be waiting for this CPU.
    std::this_thread::yield();
  }
  return false;
}

}  // namespace pagepool
