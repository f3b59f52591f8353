#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "client/stream.h"
#include "replication/group_options.h"
#include "replication/membership/configuration_store.h"

namespace pagepool {

// Returns null without EtcdOptions::ca_path.
Result<TlsContext> load_etcd_tls_context(const EtcdOptions& options);

// Blocking requests for one key to the JSON gateway of one etcd server. Not thread-safe.
class EtcdConnection {
 public:
  EtcdConnection(EtcdOptions options, EtcdEndpoint endpoint, std::string key)
      : options_(std::move(options)), endpoint_(std::move(endpoint)), key_(std::move(key)) {}

  // See ConfigurationStore. It connects and authenticates if necessary.
  Result<StoredValue> run_request(const std::optional<StoredValue>& replacement, Duration timeout);

 private:
  struct HttpReply {
    std::string date;
    std::string body;
  };

  Status open_stream();
  void read_server_metrics();
  Result<StoredValue> run_transaction(const std::optional<StoredValue>& replacement);
  Result<nlohmann::json> post_json(const char* path, const nlohmann::json& body);
  // Sends GET if `body` is empty, and otherwise POST. The stream is closed unless a reply arrives.
  Result<HttpReply> exchange_messages(const char* path, const std::string& body);

  EtcdOptions options_;
  EtcdEndpoint endpoint_;
  std::string key_;
  std::optional<Stream> stream_;
  std::string token_;
  Stream::TimePoint deadline_;
  Stream::TimePoint server_start_time_;            // The server of `stream_` did not start later.
  std::uint64_t server_start_unix_time_ms_ = 0;    // By its own clock, or 0.
  std::optional<std::int64_t> raft_index_offset_;  // See StoreServer.
  std::uint64_t store_revision_ = 0;               // Of all keys, in the last reply.
  Stream::TimePoint reply_time_;
  bool has_requested_metrics_ = false;
};

}  // namespace pagepool
