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
    PAGEPOOL_ASSIGN(configuration_, decode_configuration(value.text));
  }
  if (value.revision != revision_ && configuration_.number <= previous_number)
    rewrite_time_ = reply_time_;
  server_start_time_ = reply_time_ - value.server_uptime;
  revision_ = value.revision;
  return {};
}

void StoreView::refresh_value(BootTime now, Duration max_age) {
  if (now >= reply_time_ + max_age) start_request(now, std::nullopt);
}

void StoreView::replace_value(BootTime now, const GroupConfiguration& configuration) {
  start_request(now, StoredValue{revision_, encode_configuration(configuration)});
}

void StoreView::start_request(BootTime now, const std::optional<StoredValue>& replacement) {
  if (is_pending_ || (!is_available() && now < reply_time_ + kHeartbeatInterval)) return;
  is_pending_ = true;
  store_.start_request(replacement);
}

}  // namespace pagepool
