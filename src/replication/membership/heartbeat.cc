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
  json["min_copy_count"] = heartbeat.min_copy_count;
  json["is_trusted"] = heartbeat.is_trusted;
  json["has_unverified_server"] = heartbeat.has_unverified_server;
  json["has_log_space"] = heartbeat.has_log_space;
  json["is_witnessed"] = heartbeat.is_witnessed;
  json["is_outdated"] = heartbeat.is_outdated;
  json["start_id"] = heartbeat.start_id;
  json["admitted_start_id"] = heartbeat.admitted_start_id;
  return json.dump();
}

Result<Heartbeat> decode_heartbeat(std::string_view text) try {
  const auto json = nlohmann::json::parse(text);
  Heartbeat heartbeat{.report = json.get<MemberReport>(),
                      .timestamp = decode_timestamp(json.at("timestamp")),
                      .echo = decode_timestamp(json.at("echo")),
                      .served_term = json.at("served_term"),
                      .is_unconfirmed = json.at("is_unconfirmed"),
                      .min_copy_count = json.at("min_copy_count"),
                      .is_trusted = json.at("is_trusted"),
                      .has_unverified_server = json.at("has_unverified_server"),
                      .has_log_space = json.at("has_log_space"),
                      .is_witnessed = json.at("is_witnessed"),
                      .is_outdated = json.at("is_outdated"),
                      .start_id = json.at("start_id"),
                      .admitted_start_id = json.at("admitted_start_id")};
  if (json.contains("log_rank")) heartbeat.log_rank = json["log_rank"].get<LogRank>();
  return heartbeat;
} catch (const std::exception& exception) {
  return make_error(ErrorCode::kProtocol, "invalid heartbeat: {}", exception.what());
}

}  // namespace pagepool
