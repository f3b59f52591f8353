#pragma once

#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "fleet/autoscale_policy.h"
#include "fleet/fleet.h"

namespace pagepool {

struct AutoscalerOptions {
  AutoscaleSettings settings;
  Duration poll_interval = std::chrono::seconds(5);
  bool is_dry_run = false;
};

struct AutoscaleEvent {
  std::string address;
  // A decision (hold, grow, shrink), "committed", "regression" or the outcome of a ControlFailure.
  std::string type;
  std::string reason_code;
  std::uint64_t pool_bytes = 0;    // Before the event; 0 if the host did not answer.
  std::uint64_t target_bytes = 0;  // Differs from pool_bytes only for a resize.
  std::string message;
};

// Applies AutoscalePolicy to a fleet from construction until destruction. Each host has its own
// thread, so an unreachable host or a long resize delays no other host.
class Autoscaler {
 public:
  // Calls to `report_event` are serialized. An event with the type, reason code and target of the
  // host's previous event is not reported.
  Autoscaler(Fleet fleet, const AutoscalerOptions& options,
             std::function<void(const AutoscaleEvent&)> report_event);
  ~Autoscaler();

 private:
  void run_host_loop(std::size_t host_index, const std::stop_token& stop);
  void poll_host(std::size_t host_index, const std::stop_token& stop);
  void resize_host(std::size_t host_index, std::uint64_t generation, AutoscaleEvent event,
                   const std::stop_token& stop);
  // Requires mutex_.
  void publish_event(std::size_t host_index, AutoscaleEvent event);

  const Fleet fleet_;
  const AutoscalerOptions options_;
  const std::function<void(const AutoscaleEvent&)> report_event_;
  std::mutex mutex_;  // Guards the next two members. Never held during network I/O.
  AutoscalePolicy policy_;
  std::vector<AutoscaleEvent> previous_events_;
  std::vector<std::jthread> threads_;
};

}  // namespace pagepool
