#include "fleet/fleet.h"

#include <sys/resource.h>

#include <atomic>
#include <system_error>
#include <thread>

#include "fleet/hosts_file.h"

namespace pagepool {

Result<Fleet> load_fleet(const std::string& hosts_path, const ClientOptions& shared_options) {
  PAGEPOOL_ASSIGN(const std::vector<ListedHost> hosts, read_hosts_file(hosts_path));
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  Fleet fleet;
  for (const ListedHost& host : hosts) {
    fleet.push_back({shared_options, host.is_held});
    fleet.back().address = host.address;
    PAGEPOOL_TRY(check_password_transport(fleet.back()));
  }
  return fleet;
}

void run_concurrently(std::size_t task_count, std::size_t concurrency_limit,
                      const std::function<void(std::size_t index)>& task) {
  std::atomic<std::size_t> next_index = 0;
  const auto run_tasks = [&] {
    for (std::size_t index = next_index++; index < task_count; index = next_index++) task(index);
  };
  std::vector<std::jthread> threads(std::min(task_count, concurrency_limit));
  try {
    for (std::jthread& thread : threads) thread = std::jthread(run_tasks);
  } catch (const std::system_error&) {
    run_tasks();  // Earlier threads may have changed hosts, so the caller needs every result.
  }
}

}  // namespace pagepool
