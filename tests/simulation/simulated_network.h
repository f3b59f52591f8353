#pragma once

#include <array>

#include "replication/membership/configuration_store.h"
#include "simulation/scheduler.h"

namespace pagepool::simulation {

// A member's address has its host index as the port. The host after the members runs etcd.
inline constexpr std::size_t kEtcdHostIndex = kHostCount;

// What connects the replicators to each other and to etcd.
struct Network {
  // Ends every stream that is open now.
  void reset_streams() { ++reset_count; }

  // By sender and receiver. A stream repeats its lost segments, and fails after 5 s.
  std::array<std::array<bool, kHostCount + 1>, kHostCount + 1> is_cut{};
  double long_delay_probability = 0;
  // By host: how much faster than get_time() its boot time and its Unix time advance.
  std::array<int, kHostCount + 1> clock_drift_percents{};
  std::uint64_t reset_count = 0;
  StoredValue etcd_value;
  std::uint64_t etcd_revision = 0;
  std::uint64_t etcd_cluster_id = 0;
  Duration etcd_uptime{};  // In each reply. With 0, members must assume that it was just restored.
};

Network& get_network();

}  // namespace pagepool::simulation
