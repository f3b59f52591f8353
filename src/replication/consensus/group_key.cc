#include "replication/consensus/group_key.h"

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/log.h"

namespace pagepool::consensus {
namespace {

constexpr Duration kMinKeyRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kMaxKeyRetryDelay = std::chrono::seconds(1);

DirectoryId parse_id(const nlohmann::json& json) {
  const std::string bytes = boost::algorithm::unhex(json.get<std::string>());
  DirectoryId id{};
  if (bytes.size() != id.size()) throw std::length_error("an id must have 32 hexadecimal digits");
  std::ranges::copy(bytes, id.begin());
  return id;
}

}  // namespace

// Release 0.5.0 refuses it, because it lacks that release's fields.
std::string encode_group_key(const GroupKey& key) {
  nlohmann::json json = {{"group_id", key.group_id},
                         {"cluster_id", key.cluster_id},
                         {"term", key.term},
                         {"forced_term", key.forced_term},
                         {"list_id", format_id(key.list_id)},
                         {"author_id", format_id(key.author_id)},
                         {"previous_list_id", format_id(key.previous_list_id)},
                         {"founding", key.is_founding},
                         {"wal_bytes", key.log_size_bytes},
                         {"page_bytes", key.page_size_bytes}};
  for (const auto& [id, address] : key.voters)
    json["voters"].push_back({{"id", format_id(id)}, {"address", address}});
  return json.dump();
}

Result<GroupKey> decode_group_key(std::string_view text) try {
  const auto json = nlohmann::json::parse(text);
  GroupKey key{.group_id = json.at("group_id"),
               .cluster_id = json.at("cluster_id"),
               .term = json.at("term"),
               .forced_term = json.at("forced_term"),
               .list_id = parse_id(json.at("list_id")),
               .author_id = parse_id(json.at("author_id")),
               .previous_list_id = parse_id(json.at("previous_list_id")),
               .is_founding = json.at("founding"),
               .log_size_bytes = json.at("wal_bytes"),
               .page_size_bytes = json.at("page_bytes")};
  for (const nlohmann::json& voter : json.at("voters"))
    key.voters.push_back({parse_id(voter.at("id")), voter.at("address")});
  return key;
} catch (const std::exception& exception) {
  return make_error(ErrorCode::kProtocol, "the group's etcd key is invalid: {}", exception.what());
}

KeyClient::Event KeyClient::receive_reply(BootTime now) {
  if (!is_pending_) return Event::kNone;
  const std::optional<Result<StoredValue>> result = store_.take_result();
  if (!result) return Event::kNone;
  is_pending_ = false;
  reply_time_ = now;
  const std::uint64_t previous_revision = revision_;
  const Status status = *result ? accept_value(**result) : Failure(result->error());
  error_ = status ? "" : status.error().message;
  if (status && retry_delay_ != Duration::zero()) log_info("etcd answers again");
  if (!status && retry_delay_ == Duration::zero())
    log_warning("{}; without etcd this group cannot change its list of members", error_);
  retry_delay_ = status ? Duration::zero()
                        : std::clamp(2 * retry_delay_, kMinKeyRetryDelay, kMaxKeyRetryDelay);
  const std::optional<GroupKey> written_key = std::exchange(written_key_, std::nullopt);
  if (!written_key) return Event::kRead;
  return status && key_ == written_key && revision_ != previous_revision && !is_stale()
             ? Event::kWritten
             : Event::kNotWritten;
}

Status KeyClient::accept_value(const StoredValue& value) {
  if (value.revision == 0) {
    key_.reset();
  } else {
    PAGEPOOL_ASSIGN(key_, decode_group_key(value.text));
  }
  revision_ = value.revision;
  cluster_id_ = value.server.cluster_id;
  return {};
}

void KeyClient::refresh_key(BootTime now, Duration max_age) {
  const Duration delay = is_available() ? max_age : std::max(retry_delay_, max_age / 8);
  if (is_pending_ || now < reply_time_ + delay * jitter_percent_ / 100) return;
  is_pending_ = true;
  store_.start_request(std::nullopt);
}

void KeyClient::write_key(GroupKey key) {
  key.cluster_id = cluster_id_;
  is_pending_ = true;
  store_.start_request(StoredValue{revision_, encode_group_key(key)});
  written_key_ = std::move(key);
}

}  // namespace pagepool::consensus
