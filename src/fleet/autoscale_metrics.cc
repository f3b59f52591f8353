#include "fleet/autoscale_metrics.h"

#include <sys/socket.h>

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "server/metrics/http_server.h"
#include "server/metrics/metrics_writer.h"

namespace pagepool {
namespace {

// Without control characters, a JSON string is a valid label value.
std::string quote_label_value(std::string_view text) {
  return nlohmann::json(escape_control_characters(text))
      .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace

AutoscaleMetrics::AutoscaleMetrics(std::optional<std::uint64_t> budget_bytes)
    : budget_bytes_(budget_bytes) {
  // increase() would miss the first event of a series that started at 1.
  for (const char* type :
       {"committed", "refused", "rolled_back", "busy", "unknown", "regression"}) {
    event_counts_[type] = 0;
  }
}

AutoscaleMetrics::~AutoscaleMetrics() {
  if (listener_.is_valid()) ::shutdown(listener_.get(), SHUT_RDWR);
}

Status AutoscaleMetrics::start_server(SocketAddress address) {
  if (address.is_unix()) {
    return make_error(ErrorCode::kInvalidArgument, "--metrics-listen needs HOST:PORT, not {}",
                      address.path);
  }
  PAGEPOOL_ASSIGN(listener_, listen_on_address(address));
  PAGEPOOL_ASSIGN(address.port, get_local_port(listener_.get()));
  log_info("metrics on {}", format_socket_address(address));
  server_thread_ = std::jthread([this] {
    const Status status =
        serve_http(listener_.get(), /*retirement_socket=*/-1, [this](std::string_view path) {
          return path == "/metrics" ? HttpResponse{"200 OK", format_metrics()}
                                    : HttpResponse{"404 Not Found", "use /metrics\n"};
        });
    if (!status) log_error("cannot serve metrics: {}", status.error().message);
  });
  return {};
}

void AutoscaleMetrics::record_event(const AutoscaleEvent& event) {
  const std::scoped_lock lock(mutex_);
  last_events_[event.address] = event;
  ++event_counts_[event.type];
}

void AutoscaleMetrics::remove_host(const std::string& address) {
  const std::scoped_lock lock(mutex_);
  last_events_.erase(address);
}

std::string AutoscaleMetrics::format_metrics() {
  const std::scoped_lock lock(mutex_);
  MetricsWriter writer;
  const auto add_host_sample = [&](const AutoscaleEvent& event, std::uint64_t value,
                                   const std::string& labels = "") {
    writer.add_sample(fmt::format("{{address={}{}}}", quote_label_value(event.address), labels),
                      value);
  };
  writer.begin_metric("autoscaler_host_up", "1 if the host answered the last status request.");
  for (const auto& [address, event] : last_events_) {
    add_host_sample(event, event.pool_bytes != 0 ? 1 : 0);
  }
  writer.begin_metric("autoscaler_pool_bytes", "Size of the pool in that status.");
  for (const auto& [address, event] : last_events_) {
    if (event.pool_bytes != 0) add_host_sample(event, event.pool_bytes);
  }
  writer.begin_metric("autoscaler_last_event", "1 for the host's last decision or outcome.");
  for (const auto& [address, event] : last_events_) {
    add_host_sample(event, 1,
                    fmt::format(",event={},reason_code={}", quote_label_value(event.type),
                                quote_label_value(event.reason_code)));
  }
  writer.begin_metric("autoscaler_events_total", "Decisions and outcomes, also repeated ones.");
  for (const auto& [type, count] : event_counts_) {
    writer.add_sample(fmt::format("{{event={}}}", quote_label_value(type)), count);
  }
  writer.begin_metric("autoscaler_hosts_file_error", "1 while the hosts file cannot be used.");
  writer.add_sample("", has_hosts_file_error_ ? 1 : 0);
  if (budget_bytes_) {
    writer.begin_metric("autoscaler_budget_bytes", "Limit on the sum of all pools.");
    writer.add_sample("", *budget_bytes_);
  }
  return writer.take_text();
}

}  // namespace pagepool
