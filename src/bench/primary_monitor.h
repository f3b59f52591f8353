#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "bench/options.h"
#include "bench/run_state.h"

namespace pagepool::bench {

// Asks each member of a group for its role, and begins an outage when the primary changes.
class PrimaryMonitor {
 public:
  PrimaryMonitor(const BenchOptions& options, RunState& state);

  // Returns the last member that has reported to be the primary.
  [[nodiscard]] SocketAddress get_address() const;
  // Waits for such a report to a request that is sent from now on.
  Status wait_for_primary();

 private:
  void poll_member(const std::stop_token& stop, const SocketAddress& address);

  const BenchOptions& options_;
  RunState& state_;
  mutable std::mutex mutex_;
  std::condition_variable report_event_;
  SocketAddress address_ = options_.server.address;
  TimePoint request_time_;  // Of the last report.
  std::vector<std::jthread> threads_;
};

}  // namespace pagepool::bench
