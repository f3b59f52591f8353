#include "replication/membership/heartbeat.h"

#include <nlohmann/json.hpp>

#include "replication/membership/configuration.h"

namespace pagepool {

// The field names are part of the protocol between releases. Unknown ones are ignored.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MemberReport, configuration, durable_number, has_outdated_store,
                                   has_current_store, is_restarting, is_following,
                                   requests_promotion, is_primary, is_serving, is_blocked,
                                   has_resigned, successor)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogRank, term, end_lsn)

namespace {

nlohmann::json encode_timestamp(const Timestamp& timestamp) {
  return {timestamp.process_id, timestamp.time.time_since_epoch().count()};
}

Timestamp decode_timestamp(const nlohmann::json& json) {
  return {json.at(0), BootTime(Duration(json.at(1).get<Duration::rep>()))};
}

}  // namespace

std::string encode_heartbeat(const Heartbeat& heartbeat) {
  nlohmann::json json = heartbeat.report;
  json["timestamp"] = encode_timestamp(heartbeat.timestamp);
  json["echo"] = encode_timestamp(heartbeat.echo);
  if (heartbeat.log_rank) json["log_rank"] = *heartbeat.log_rank;
  json["served_term"] = heartbeat.served_term;
  json["is_unconfirmed"] = heartbeat.is_unconfirmed;
  json["capacity_bytes"] = heartbeat.capacity_bytes;
  json["min_copy_count"] = heartbeat.min_copy_count;
  return json.dump();
}

Result<Heartbeat> decode_heartbeat(std::string_view text) try {
  const auto json = nlohmann::json::parse(text);
  Heartbeat heartbeat{.report = json.get<MemberReport>(),
                      .served_term = json.value("served_term", Term{0}),
                      .is_unconfirmed = json.value("is_unconfirmed", false),
                      .capacity_bytes = json.value("capacity_bytes", UINT64_MAX),
                      .min_copy_count = json.value("min_copy_count", UINT32_MAX),
                      .timestamp = decode_timestamp(json.at("timestamp")),
                      .echo = decode_timestamp(json.at("echo"))};
  if (json.contains("log_rank")) heartbeat.log_rank = json["log_rank"].get<LogRank>();
  return heartbeat;
} catch (const std::exception& exception) {
  return make_error(ErrorCode::kProtocol, "invalid heartbeat: {}", exception.what());
}

}  // namespace pagepool
