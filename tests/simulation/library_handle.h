#pragma once

#include <pagepool/pagepool.h>

#include "base/result.h"
#include "simulation/scheduler.h"

namespace pagepool::simulation {

// Converts the result of the calling thread's last library call.
[[nodiscard]] inline Status convert_result(int result) {
  if (result >= 0) return {};
  return Failure(Error{static_cast<ErrorCode>(-result), pagepool_get_last_error()});
}

// For a call that no fault may fail. Returns `result`.
inline int require_success(int result) {
  SIMULATION_REQUIRE(result >= 0, "a library call failed: {}", pagepool_get_last_error());
  return result;
}

// The handle's restart timeout exceeds every outage.
[[nodiscard]] inline pagepool_handle* attach_handle(const char* socket_path) {
  pagepool_handle* handle = nullptr;
  require_success(pagepool_attach_with_timeout(socket_path, /*timeout_ms=*/3'600'000, &handle));
  return handle;
}

}  // namespace pagepool::simulation
