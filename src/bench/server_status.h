#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "client/client.h"

namespace pagepool::bench {

// The fields of POOL.STATUS that a run uses.
struct PoolStatus {
  std::string instance_id;
  std::uint64_t generation = 0;
  std::uint64_t pool_bytes = 0;
  std::string resize_phase;  // Empty if no resize is in progress.
  std::string resize_activity;
  std::uint64_t hit_count = 0;
  std::uint64_t miss_count = 0;
  std::uint64_t dirty_bytes = 0;
  std::uint64_t start_epoch = 0;
  std::uint64_t page_size_bytes = 0;
  std::uint64_t worker_count = 0;
  std::uint64_t usable_bytes = 0;  // It exceeds pool_bytes while a grow serves from new memory.
  bool is_remapping = false;
  std::uint64_t unpopulated_bytes = 0;
  std::uint64_t kill_count = 0;
};

struct ServerProcess {
  int pid = 0;
  std::string role;
  std::uint64_t generation = 0;
};

Result<PoolStatus> fetch_status(Client& client);
Result<PoolStatus> fetch_status(const ClientOptions& server);
Result<std::vector<ServerProcess>> fetch_processes(Client& client);

// Returns the shared memory and the hugetlb pages in use on this host, from /proc/meminfo.
Result<std::uint64_t> read_host_shared_memory();

// Returns how long this virtual machine's CPUs, together, have waited for a physical CPU.
Result<Duration> read_host_steal_time();

}  // namespace pagepool::bench
