#pragma once

#include "server/commands/request.h"

namespace pagepool {

// Over TCP and TLS a close looks like a half-close, and a client that has closed may have sent a
// newer write on another connection. So after either, this fails with kConflict if an unconditional
// element of `environment.page_writes` would replace another client's write since
// ConnectionRecord::idle_lsn. Returns false while such a write waits for a close that may follow
// it.
[[nodiscard]] Result<bool> check_late_write(const Request& request);

}  // namespace pagepool
