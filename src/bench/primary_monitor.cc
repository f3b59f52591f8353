#include "bench/primary_monitor.h"

#include "bench/interrupt.h"
#include "platform/clock.h"

namespace pagepool::bench {
namespace {

constexpr Duration kRoleInterval = std::chrono::milliseconds(10);
constexpr Duration kRoleTimeout = std::chrono::milliseconds(500);

Result<bool> is_primary(Result<Client>& client, const ClientOptions& options) {
  if (!client) client = Client::connect(options);
  if (!client) return Failure(client.error());
  PAGEPOOL_ASSIGN(const Reply reply, client->run_command({"INFO"}));
  return reply.text.find("role:master") != std::string::npos;
}

}  // namespace

PrimaryMonitor::PrimaryMonitor(const BenchOptions& options, RunState& state)
    : options_(options), state_(state) {
  std::vector<SocketAddress> addresses = options.other_members;
  addresses.push_back(options.server.address);
  for (const SocketAddress& address : addresses)
    threads_.emplace_back(
        [this, address](const std::stop_token& stop) { poll_member(stop, address); });
}

SocketAddress PrimaryMonitor::get_address() const {
  const std::lock_guard lock(mutex_);
  return address_;
}

Status PrimaryMonitor::wait_for_primary() {
  const TimePoint start_time = get_time();
  std::unique_lock lock(mutex_);
  while (
      !report_event_.wait_for(lock, kRoleInterval, [&] { return request_time_ >= start_time; })) {
    PAGEPOOL_TRY(check_interrupt());
    if (get_time() - start_time < options_.reconnect_timeout) continue;
    return make_error(ErrorCode::kUnavailable,
                      "no member is the primary after --reconnect-timeout {}",
                      format_duration(options_.reconnect_timeout));
  }
  return {};
}

void PrimaryMonitor::poll_member(const std::stop_token& stop, const SocketAddress& address) {
  ClientOptions options = options_.server;
  options.address = address;
  options.timeout = kRoleTimeout;
  for (Result<Client> client = Client::connect(options); !stop.stop_requested();
       sleep_for(kRoleInterval)) {
    const TimePoint request_time = get_time();
    const Result<bool> result = is_primary(client, options);
    if (!result) client = Failure(result.error());
    const std::lock_guard lock(mutex_);
    if (!result.value_or(false) || request_time < request_time_) continue;
    request_time_ = request_time;
    if (std::exchange(address_, address) != address) state_.pause_load(state_.get_epoch());
    report_event_.notify_all();
  }
}

}  // namespace pagepool::bench
