#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "layout/group_state.h"
#include "replication/membership/configuration.h"
#include "replication/membership/configuration_store.h"

namespace pagepool {

// The last known state of the group's key, and the schedule of the requests for it.
class StoreView {
 public:
  StoreView(ConfigurationStore& store, PublishedValue<StoreHistory>& shared_history)
      : store_(store), shared_history_(shared_history), history_(shared_history.load()) {}

  // Returns whether a request has ended.
  bool receive_reply(BootTime now);

  // Neither does anything while a request is in flight or has just failed.
  void refresh_value(BootTime now, Duration max_age);
  // Succeeds only if the key has not changed since the last reply.
  void replace_value(BootTime now, const GroupConfiguration& configuration,
                     const TrustedStarts& trusted_starts = {});

  // Makes each read test, without a change, whether etcd accepts writes, until one has succeeded.
  void start_write_probe(BootTime now);

  // Whether the last request returned a configuration or a missing key.
  [[nodiscard]] bool is_available() const { return error_.empty(); }
  [[nodiscard]] const std::string& get_error() const { return error_; }
  [[nodiscard]] BootTime get_reply_time() const { return reply_time_; }
  // When etcd last answered a compare-and-swap or a probe.
  [[nodiscard]] BootTime get_writable_time() const { return writable_time_; }
  // The key has not been restored or rewritten after this time.
  [[nodiscard]] BootTime get_restore_time() const {
    if (has_unverified_server()) return BootTime::max();
    return std::max(history_.server_start_time.value_or(BootTime::max()),
                    history_.rewrite_time.value_or(BootTime::min()));
  }
  // By the clock of the last server, or 0.
  [[nodiscard]] Duration get_server_start_unix_time() const {
    return std::chrono::milliseconds(history_.server.start_unix_time_ms);
  }
  // See StoreHistory.
  [[nodiscard]] BootTime get_snapshot_restore_time() const {
    return history_.snapshot_restore_time.value_or(BootTime::min());
  }
  [[nodiscard]] bool has_unverified_server() const { return history_.has_unverified_server; }
  // Its number is 0 if the key was missing.
  [[nodiscard]] const GroupConfiguration& get_configuration() const { return configuration_; }
  // Returns 0 if the key lists no start at `address`.
  [[nodiscard]] std::uint64_t find_trusted_start_id(std::string_view address) const {
    const auto entry = trusted_starts_.find(address);
    return entry == trusted_starts_.end() ? 0 : entry->second;
  }

 private:
  void start_request(BootTime now, const std::optional<StoredValue>& replacement);
  Status accept_value(const StoredValue& value);
  void record_server(StoreServer server, BootTime start_time);

  ConfigurationStore& store_;
  PublishedValue<StoreHistory>& shared_history_;
  StoreHistory history_;
  bool has_value_ = false;
  bool is_pending_ = false;
  bool is_write_request_ = false;
  bool is_probing_ = false;
  bool has_logged_error_ = false;
  BootTime reply_time_ = BootTime::min();
  BootTime writable_time_ = BootTime::min();
  std::string error_ = "etcd has not answered yet";
  std::uint64_t revision_ = 0;
  std::uint64_t write_count_ = 0;
  GroupConfiguration configuration_;
  TrustedStarts trusted_starts_;
};

}  // namespace pagepool
