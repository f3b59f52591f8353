#pragma once

#include <optional>

#include "client/client.h"
#include "platform/clock.h"

namespace pagepool {

// Puts a backup under the delay budget of the server whose files it reads. A server that is stopped
// or does not answer imposes no pause.
class BackupPacer {
 public:
  explicit BackupPacer(ClientOptions options);

  // Returns how long the backup should pause after it has worked for `busy_time`.
  [[nodiscard]] Duration request_pause(Duration busy_time);

 private:
  Result<Duration> query_server();

  ClientOptions options_;
  std::optional<Client> client_;
  Duration unreported_time_{};
  TimePoint retry_time_;
};

}  // namespace pagepool
