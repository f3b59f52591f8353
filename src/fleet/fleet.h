#pragma once

#include <functional>
#include <string>
#include <vector>

#include "client/client.h"

namespace pagepool {

// How to reach a host, and whether the autoscaler must leave its size unchanged.
struct FleetHost : ClientOptions {
  // The other options are the same for all hosts.
  bool operator==(const FleetHost& other) const {
    return address == other.address && is_held == other.is_held;
  }

  bool is_held = false;
};

using Fleet = std::vector<FleetHost>;  // In the order of the hosts file.

// Gives each host of the file a copy of `shared_options`, and raises the soft limit on descriptors.
Result<Fleet> load_fleet(const std::string& hosts_path, const ClientOptions& shared_options);

// Calls `task` for each index below `task_count`, on at most `concurrency_limit` threads. A slow
// task occupies only its own thread.
void run_concurrently(std::size_t task_count, std::size_t concurrency_limit,
                      const std::function<void(std::size_t index)>& task);

}  // namespace pagepool
