#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace pagepool {

struct LocalFleetOptions {
  std::uint64_t instance_count = 0;
  std::uint64_t copy_count = 1;  // Above 1, that many consecutive instances form a group.
  std::string directory = "pagepool-fleet";  // Holds host-N/ and host-N.log for each instance.
  std::string hosts_path;                    // Empty means hosts.txt in `directory`.
  std::uint64_t first_port = 0;              // 0 means ports that the kernel chooses.
  std::uint64_t pool_bytes = 64 * kMiB;
  std::uint64_t volume_bytes = 256 * kMiB;
  std::uint64_t wal_bytes = 64 * kMiB;
  std::uint64_t worker_count = 2;
  std::vector<std::string> serve_arguments;  // Appended to each command line.
};

// Starts the instances on loopback, writes the hosts file once all of them answer, and runs until
// an exit signal. An instance that exits is reported and not restarted. No instance outlives
// this process.
Status run_local_fleet(const LocalFleetOptions& options);

}  // namespace pagepool
