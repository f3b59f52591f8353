#include "cli/backup_pacer.h"

#include <string>
#include <utility>

namespace pagepool {
namespace {

constexpr Duration kBackupReportInterval = std::chrono::milliseconds(10);
// The backup does not follow the log while it waits for a reply.
constexpr Duration kBackupQueryTimeout = std::chrono::milliseconds(50);
constexpr Duration kBackupRetryInterval = std::chrono::seconds(1);

}  // namespace

BackupPacer::BackupPacer(ClientOptions options) : options_(std::move(options)) {
  options_.timeout = kBackupQueryTimeout;
}

Result<Duration> BackupPacer::query_server() {
  using std::chrono::microseconds;
  if (!client_) {
    PAGEPOOL_ASSIGN(client_, Client::connect(options_));
  }
  PAGEPOOL_ASSIGN(
      const Reply reply,
      client_->run_command({"POOL.PACE", std::to_string(unreported_time_ / microseconds(1))}));
  return microseconds(reply.integer);
}

Duration BackupPacer::request_pause(Duration busy_time) {
  if (get_time() < retry_time_) return Duration::zero();
  unreported_time_ += busy_time;
  if (unreported_time_ < kBackupReportInterval) return Duration::zero();
  const Result<Duration> pause = query_server();
  unreported_time_ = {};
  if (pause) return *pause;
  client_.reset();
  retry_time_ = get_time() + kBackupRetryInterval;
  return Duration::zero();
}

}  // namespace pagepool
