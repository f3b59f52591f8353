#pragma once

#include "server/commands/request.h"

namespace pagepool {

// Over TCP and TLS a close looks like a half-close, and a client that has closed may have sent a
// newer write on another connection. So after either, this fails with kConflict if an unconditional
// element of `environment.page_writes` would replace another client's write since
// ConnectionRecord::idle_lsn.
[[nodiscard]] Status check_late_write(const Request& request);

}  // namespace pagepool
