#include "fleet/host_status.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace pagepool {
namespace {

std::optional<std::string> detect_lsn_regression(const HostStatus& previous,
                                                 const HostStatus& current) {
  if (current.durable_lsn >= previous.durable_lsn) return std::nullopt;
  return fmt::format("durable_lsn went backwards from {} to {}", previous.durable_lsn,
                     current.durable_lsn);
}

}  // namespace

Result<HostStatus> parse_host_status(const nlohmann::ordered_json& status) try {
  HostStatus host{.instance_id = status.at("instance_id"),
                  .generation = status.at("generation"),
                  .durable_lsn = status.at("durable_lsn"),
                  .page_size_bytes = status.at("page_size_bytes"),
                  .pool_bytes = status.at("pool_bytes"),
                  .min_pool_bytes = status.at("min_pool_bytes"),
                  .max_pool_bytes = status.at("max_pool_bytes"),
                  .process_count = status.at("process_count"),
                  .hit_count = status.at("hit_count"),
                  .miss_count = status.at("miss_count"),
                  .dirty_bytes = status.at("dirty_bytes"),
                  .available_memory_bytes = status.at("available_memory_bytes"),
                  .requested_pool_bytes = status.value("requested_pool_bytes", std::uint64_t{0}),
                  .memory_reserve_bytes = status.value("memory_reserve_bytes", std::uint64_t{0})};
  // Null on a kernel without pressure stall information.
  if (const auto& pressure = status.at("memory_pressure_percent"); !pressure.is_null()) {
    host.memory_pressure_percent = pressure;
  }
  if (const auto& resize = status.at("resize"); !resize.is_null()) {
    host.resize_target_bytes = resize.at("target_bytes").get<std::uint64_t>();
    host.resize_request_id = resize.value("request_id", "");
  }
  for (const auto& point : status.at("miss_ratio_curve")) {
    host.miss_ratio_curve.push_back({point.at("pool_bytes"), point.at("miss_ratio")});
  }
  std::ranges::sort(host.miss_ratio_curve, {}, &CurvePoint::pool_bytes);
  if (const auto replication = status.value("replication", nlohmann::ordered_json());
      !replication.is_null()) {
    host.group = replication.at("group");
    host.role = replication.at("role");
    host.term = replication.at("term");
    host.member_count = replication.at("members").size();
    for (const auto& member : replication.at("members")) {
      if (member.at("in_sync").get<bool>()) ++host.in_sync_count;
    }
    if (const auto& text = replication.at("waiting_for"); !text.is_null()) host.waiting_for = text;
  }
  return host;
} catch (const nlohmann::json::exception& exception) {
  return make_error(ErrorCode::kProtocol, "unexpected reply to POOL.STATUS: {}", exception.what());
}

std::optional<std::string> detect_regression(const HostStatus& previous,
                                             const HostStatus& current) {
  // A member gets its pages back from the others, so only the group as a whole can lose any.
  if (!current.group.empty() && current.group == previous.group) return std::nullopt;
  if (current.instance_id != previous.instance_id) {
    return fmt::format("instance_id changed from {} to {}", previous.instance_id,
                       current.instance_id);
  }
  if (current.generation < previous.generation) {
    return fmt::format("generation went backwards from {} to {}", previous.generation,
                       current.generation);
  }
  return detect_lsn_regression(previous, current);
}

std::optional<std::string> detect_group_regression(const HostStatus& previous,
                                                   const HostStatus& current) {
  if (current.term < previous.term)
    return fmt::format("the term went backwards from {} to {}", previous.term, current.term);
  if (current.term == previous.term && current.instance_id != previous.instance_id) {
    return fmt::format("the primary of term {} changed from instance_id {} to {}", current.term,
                       previous.instance_id, current.instance_id);
  }
  return detect_lsn_regression(previous, current);
}

}  // namespace pagepool
