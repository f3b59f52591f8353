#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <thread>

#include "fleet/autoscale_metrics.h"
#include "fleet/autoscale_policy.h"
#include "fleet/fleet.h"

namespace pagepool {

struct AutoscalerOptions {
  AutoscaleSettings settings;
  Duration poll_interval = std::chrono::seconds(5);
  bool is_dry_run = false;
};

// Applies AutoscalePolicy to a fleet until destruction. Each host has its own
// thread, so an unreachable host or a long resize delays no other host.
class Autoscaler {
 public:
  // Calls to `report_event` are serialized. An event with the type, reason code and target of the
  // host's previous event is not reported.
  Autoscaler(const AutoscalerOptions& options, AutoscaleMetrics& metrics,
             std::function<void(const AutoscaleEvent&)> report_event);
  ~Autoscaler();

  // Replaces the list of hosts, and keeps what is known about those that stay. It waits for the
  // status requests to removed hosts. Only one thread may call it.
  void set_fleet(const Fleet& fleet);

 private:
  struct Host {
    ClientOptions client;
    std::size_t policy_index = 0;
    AutoscaleEvent previous_event;
    std::jthread thread;
  };

  void remove_other_hosts(const Fleet& fleet);
  void run_host_loop(Host& host, const std::stop_token& stop);
  void poll_host(Host& host, const std::stop_token& stop);
  void cancel_grow_under_pressure(Host& host, const HostStatus& status);
  void resize_host(Host& host, std::uint64_t generation, AutoscaleEvent event,
                   const std::stop_token& stop);
  // Requires mutex_.
  void publish_event(Host& host, AutoscaleEvent event);

  const AutoscalerOptions options_;
  AutoscaleMetrics& metrics_;
  const std::function<void(const AutoscaleEvent&)> report_event_;
  std::mutex mutex_;  // Guards policy_. Never held during network I/O.
  AutoscalePolicy policy_;
  std::map<std::string, Host> hosts_;  // By address.
};

}  // namespace pagepool
