#include "fleet/fleet_control.h"

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "fleet/host_status.h"
#include "platform/clock.h"

namespace pagepool {
namespace {

using nlohmann::ordered_json;

ordered_json describe_failure(const Error& error) {
  const ControlFailure failure = classify_control_error(error);
  ordered_json fields = {{"outcome", failure.outcome}};
  if (error.code == ErrorCode::kBusy) {
    fields["reason_code"] = failure.reason_code;
    fields["retry_after_ms"] = to_milliseconds(failure.retry_after);
  }
  fields["message"] = failure.message;
  return fields;
}

ordered_json run_on_each_host(
    const Fleet& fleet, std::size_t concurrency_limit,
    const std::function<Result<ordered_json>(const ClientOptions&)>& operation) {
  std::vector<ordered_json> hosts(fleet.size());
  std::atomic<std::size_t> failed_count = 0;
  std::atomic<std::size_t> refused_count = 0;
  run_concurrently(fleet.size(), concurrency_limit, [&](std::size_t index) {
    Result<ordered_json> fields = operation(fleet[index]);
    if (fields && !fields->is_object()) {
      fields = make_error(ErrorCode::kProtocol, "the reply is not a JSON object");
    }
    if (!fields) ++failed_count;
    if (!fields && fields.error().code == ErrorCode::kBusy) ++refused_count;
    hosts[index]["address"] = format_socket_address(fleet[index].address);
    hosts[index].update(fields ? *fields : describe_failure(fields.error()));
  });
  return {{"host_count", fleet.size()},
          {"failed_count", failed_count.load()},
          {"refused_count", refused_count.load()},
          {"hosts", hosts}};
}

Result<ordered_json> request_status(const ClientOptions& host) {
  PAGEPOOL_ASSIGN(const ordered_json status, run_control_command(host, {"POOL.STATUS"}));
  PAGEPOOL_TRY(parse_host_status(status));
  return ordered_json{{"outcome", "ok"}, {"status", status}};
}

// Describes each group as its primary sees it, or else a member of the highest term.
ordered_json summarize_groups(const ordered_json& hosts) {
  const auto get_priority = [](const HostStatus& status) {
    return std::pair(status.role == "primary", status.term);
  };
  std::map<std::string, HostStatus> members_by_group;
  for (const ordered_json& host : hosts) {
    if (!host.contains("status")) continue;
    const HostStatus status = parse_host_status(host.at("status")).value();
    if (status.group.empty()) continue;
    HostStatus& member = members_by_group[status.group];
    if (get_priority(status) >= get_priority(member)) member = status;
  }
  ordered_json groups = ordered_json::array();
  for (const auto& [name, member] : members_by_group) {
    const char* state = member.in_sync_count == member.member_count ? "healthy" : "degraded";
    groups.push_back({{"group", name},
                      {"state", member.role == "primary" ? state : "unavailable"},
                      {"term", member.term},
                      {"in_sync_count", member.in_sync_count},
                      {"member_count", member.member_count}});
    if (!member.waiting_for.empty()) groups.back()["message"] = "waiting for " + member.waiting_for;
  }
  return groups;
}

// Returns nothing if the host does not answer, since a restart can change its address or password.
std::optional<HostStatus> query_host_status(const ClientOptions& host) {
  const Result<ordered_json> reply = run_control_command(host, {"POOL.STATUS"});
  if (!reply) return std::nullopt;
  const Result<HostStatus> status = parse_host_status(*reply);
  return status ? std::optional(*status) : std::nullopt;
}

bool is_active_member(const HostStatus& status) {
  return !status.group.empty() && (status.role == "primary" || status.role == "standby");
}

// The restart of a member that was the primary or a standby ends when it is one again.
Result<ordered_json> restart_host(const ClientOptions& host) {
  constexpr Duration kRejoinTimeout = std::chrono::seconds(15);
  const std::optional<HostStatus> previous = query_host_status(host);
  PAGEPOOL_ASSIGN(ordered_json reply, restart_server(host));
  if (!previous || !is_active_member(*previous)) return reply;
  for (const TimePoint deadline = get_time() + kRejoinTimeout;;
       sleep_for(std::chrono::milliseconds(20))) {
    const std::optional<HostStatus> status = query_host_status(host);
    if (!status || status->group.empty() || is_active_member(*status)) return reply;
    if (get_time() < deadline) continue;
    return make_error(ErrorCode::kIo,
                      "the server has restarted, but has not rejoined group {} after {}: role={} "
                      "waiting_for={}",
                      status->group, format_duration(kRejoinTimeout), status->role,
                      status->waiting_for);
  }
}

}  // namespace

ordered_json collect_fleet_status(const Fleet& fleet, std::size_t concurrency_limit) {
  ordered_json report = run_on_each_host(fleet, concurrency_limit, request_status);
  report["groups"] = summarize_groups(report.at("hosts"));
  return report;
}

ordered_json resize_fleet(const Fleet& fleet, std::size_t concurrency_limit,
                          const ResizeArguments& arguments, const FleetProgress& report_progress) {
  std::mutex mutex;
  std::size_t finished_count = 0;
  return run_on_each_host(fleet, concurrency_limit, [&](const ClientOptions& host) {
    Result<ordered_json> reply =
        run_long_command(host, make_resize_command(arguments), std::chrono::seconds(1));
    const std::scoped_lock lock(mutex);
    report_progress(++finished_count);
    return reply;
  });
}

ordered_json restart_fleet(const Fleet& fleet, std::size_t concurrency_limit,
                           const FleetProgress& report_progress) {
  std::mutex mutex;
  std::condition_variable has_finished_host;
  std::size_t finished_count = 0;
  bool has_failure = false;
  return run_on_each_host(
      fleet, concurrency_limit, [&](const ClientOptions& host) -> Result<ordered_json> {
        std::unique_lock lock(mutex);
        has_finished_host.wait(lock, [&] { return finished_count != 0 || &host == fleet.data(); });
        if (has_failure) return ordered_json{{"outcome", "skipped"}};
        lock.unlock();
        Result<ordered_json> reply = restart_host(host);
        lock.lock();
        has_failure |= !reply;
        report_progress(++finished_count);
        has_finished_host.notify_all();
        return reply;
      });
}

}  // namespace pagepool
