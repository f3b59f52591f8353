#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "fleet/autoscale_event.h"
#include "platform/socket.h"

namespace pagepool {

// The autoscaler's /metrics. Thread-safe.
class AutoscaleMetrics {
 public:
  explicit AutoscaleMetrics(std::optional<std::uint64_t> budget_bytes);
  ~AutoscaleMetrics();

  // Serves on a thread of its own until destruction. Call it at most once.
  Status start_server(SocketAddress address);

  void record_event(const AutoscaleEvent& event);
  void remove_host(const std::string& address);
  void set_hosts_file_error(bool has_error) { has_hosts_file_error_ = has_error; }

 private:
  [[nodiscard]] std::string format_metrics();

  const std::optional<std::uint64_t> budget_bytes_;
  std::atomic<bool> has_hosts_file_error_ = false;
  std::mutex mutex_;                                   // Guards the next two members.
  std::map<std::string, AutoscaleEvent> last_events_;  // By address.
  std::map<std::string, std::uint64_t> event_counts_;  // By type.
  FileDescriptor listener_;
  std::jthread server_thread_;
};

}  // namespace pagepool
