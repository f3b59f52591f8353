#pragma once

#include <cstdint>

#include "layout/connection.h"

namespace pagepool {

// Makes SIGSEGV, SIGBUS, SIGILL, SIGFPE and SIGABRT count against the running request before they
// end the process. The same signals from another process count against nothing.
void install_fault_handlers();

// While it exists, a fault counts against the first unanswered request of `record`.
class ScopedFaultAttribution {
 public:
  explicit ScopedFaultAttribution(ConnectionRecord& record);
  ScopedFaultAttribution(const ScopedFaultAttribution&) = delete;
  ScopedFaultAttribution& operator=(const ScopedFaultAttribution&) = delete;
  ~ScopedFaultAttribution();
};

// Returns how many workers the request has crashed.
[[nodiscard]] inline std::uint32_t get_fault_count(const ConnectionRecord& record,
                                                   std::uint64_t request_sequence) {
  return record.faulted_request_sequence.load() == request_sequence ? record.fault_count.load() : 0;
}

}  // namespace pagepool
