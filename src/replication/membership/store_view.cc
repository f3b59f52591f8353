#include "replication/membership/store_view.h"

#include "base/log.h"
#include "replication/membership/configuration.h"
#include "replication/membership/timeouts.h"

namespace pagepool {

bool StoreView::receive_reply(BootTime now) {
  if (!is_pending_) return false;
  const std::optional<Result<StoredValue>> result = store_.take_result();
  if (!result) return false;
  is_pending_ = false;
  reply_time_ = now;
  const Status status = *result ? accept_value(**result) : Failure(result->error());
  error_ = status ? "" : status.error().message;
  if (status && is_write_request_) {
    writable_time_ = now;
    is_probing_ = false;
  }
  if (std::exchange(has_logged_error_, !status) == !status) return true;
  if (status) {
    log_info("etcd answers again");
  } else {
    log_warning("{}; without etcd this member cannot change its group's configuration", error_);
  }
  return true;
}

Status StoreView::accept_value(const StoredValue& value) {
  const std::uint64_t previous_number = configuration_.number;
  if (value.revision == 0) {
    configuration_ = {};
  } else {
    PAGEPOOL_ASSIGN(configuration_, decode_configuration(value.text, &trusted_starts_));
  }
  if (value.revision != revision_) {
    // Each write by a member raises the number, unless it repairs the key.
    const bool is_rewritten = configuration_.number <= previous_number ||
                              (revision_ != 0 && value.write_count - write_count_ >
                                                     configuration_.number - previous_number);
    if (is_rewritten) history_.rewrite_time = reply_time_;
    // A replacement process cannot tell whether its first value is a change.
    if (has_value_ && std::exchange(history_.has_unverified_server, false))
      history_.rewrite_time = reply_time_;
  }
  record_server(value.server, reply_time_ - value.server_uptime);
  shared_history_.store(history_);
  has_value_ = true;
  revision_ = value.revision;
  write_count_ = value.write_count;
  return {};
}

// A cluster that is restored with the same peer URLs has the same ids.
void StoreView::record_server(StoreServer server, BootTime start_time) {
  const StoreServer& previous = history_.server;
  const bool is_same_member = server.member_id == previous.member_id;
  // A new connection to the same process knows its age less precisely than the first one.
  if (is_same_member && server.start_unix_time_ms != 0 &&
      server.start_unix_time_ms == previous.start_unix_time_ms)
    start_time = std::min(start_time, history_.server_start_time.value_or(start_time));
  history_.server_start_time = start_time;
  if (is_same_member && server.start_unix_time_ms == 0)
    server.start_unix_time_ms = previous.start_unix_time_ms;
  const bool is_other_cluster =
      previous.cluster_id != 0 && server.cluster_id != previous.cluster_id;
  history_.has_unverified_server |=
      is_other_cluster || (is_same_member && previous.start_unix_time_ms != 0 &&
                           server.start_unix_time_ms != previous.start_unix_time_ms);
  if (!server.raft_index_offset) server.raft_index_offset = previous.raft_index_offset;
  // Restarts and leases raise the offset again, but another cluster id stays.
  if (is_other_cluster ||
      (previous.raft_index_offset &&
       server.raft_index_offset < std::min<std::int64_t>(*previous.raft_index_offset, 0)))
    history_.snapshot_restore_time = reply_time_;
  history_.server = server;
}

void StoreView::refresh_value(BootTime now, Duration max_age) {
  if (now < reply_time_ + max_age) return;
  start_request(now, is_probing_ ? std::optional(make_write_probe()) : std::nullopt);
}

void StoreView::start_write_probe(BootTime now) {
  is_probing_ = true;
  refresh_value(now, Duration::zero());
}

void StoreView::replace_value(BootTime now, const GroupConfiguration& configuration,
                              const TrustedStarts& trusted_starts) {
  start_request(now, StoredValue{revision_, encode_configuration(configuration, trusted_starts)});
}

void StoreView::start_request(BootTime now, const std::optional<StoredValue>& replacement) {
  if (is_pending_ || (!is_available() && now < reply_time_ + kHeartbeatInterval)) return;
  is_pending_ = true;
  is_write_request_ = replacement.has_value();
  store_.start_request(replacement);
}

}  // namespace pagepool
