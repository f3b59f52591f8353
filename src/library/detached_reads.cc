#include "library/detached_reads.h"

#include <mutex>

#include "library/process_local.h"

namespace pagepool::library {
namespace {

constexpr Duration kReadDrainTimeout = std::chrono::milliseconds(20);
constexpr Duration kReadDrainInterval = std::chrono::microseconds(200);

struct DetachedReadTable {
  std::mutex mutex;
  std::list<DetachedReads> entries;
};

}  // namespace

void detach_slow_reads(PageFetcher& fetcher) noexcept try {
  auto& table = get_process_local<DetachedReadTable>();
  std::list<DetachedReads> entries;
  if (fetcher.has_reads_in_flight()) {
    fetcher.detach_reads(entries);
    const TimePoint deadline = get_time() + kReadDrainTimeout;
    while (!entries.front().engines.drain_requests() && get_time() < deadline)
      sleep_for(kReadDrainInterval);
  }
  std::unique_lock lock(table.mutex);
  entries.splice(entries.end(), table.entries);
  lock.unlock();
  entries.remove_if([](DetachedReads& reads) { return reads.engines.drain_requests(); });
  lock.lock();
  table.entries.splice(table.entries.end(), entries);
} catch (const std::bad_alloc&) {
  // The destructors wait for the reads instead.
}

}  // namespace pagepool::library
