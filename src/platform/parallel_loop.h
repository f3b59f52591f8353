#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "platform/background_task.h"
#include "platform/clock.h"
#include "platform/memory_limits.h"

namespace pagepool {

// Calls `function(index)` for each index below `count`, on the calling thread and one more thread
// per CPU, as far as those can be started. Returns one of the failures, once all calls have ended.
inline Status run_parallel_loop(std::uint32_t count,
                                const std::function<Status(std::uint32_t index)>& function) {
  Atomic<std::uint32_t> next_index{};
  Atomic<bool> has_failed{};
  Status result;
  const auto run_calls = [&] {
    for (auto index = next_index.fetch_add(1); index < count; index = next_index.fetch_add(1)) {
      Status status = function(index);
      if (!status && !has_failed.exchange(true)) result = std::move(status);
    }
    return Status();
  };
  std::vector<BackgroundTask> tasks(std::clamp(count, 1U, count_usable_cpus()) - 1);
  for (BackgroundTask& task : tasks) task.start(run_calls, [] {});
  std::ignore = run_calls();
  for (BackgroundTask& task : tasks) {
    while (!task.take_result()) sleep_for(std::chrono::microseconds(200));
  }
  return result;
}

}  // namespace pagepool
