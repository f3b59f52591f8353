#pragma once

#include <cstdint>
#include <string>

namespace pagepool {

struct AutoscaleEvent {
  std::string address;
  // A decision (hold, grow, shrink), "committed", "regression" or the outcome of a ControlFailure.
  std::string type;
  std::string reason_code;
  std::uint64_t pool_bytes = 0;    // Before the event; 0 if the host did not answer.
  std::uint64_t target_bytes = 0;  // Differs from pool_bytes only for a resize.
  std::string message;
};

}  // namespace pagepool
