#pragma once

#include <vector>

#include "base/units.h"
#include "registry/participant.h"
#include "registry/waker.h"

namespace pagepool {

// A service starts a step at least this often, so the watchdog needs no other sign of life.
inline constexpr Duration kMaxServiceSleep = std::chrono::milliseconds(50);

// The wal_writer, the checkpointer or the coordinator. It keeps in shared memory whatever its
// successor needs, because it can be killed at any instruction.
class Service {
 public:
  virtual ~Service() = default;

  // Does a bounded amount of work without blocking, inside a step. Returns how long the service
  // can sleep unless it is woken or one of its I/O descriptors becomes readable.
  virtual Duration run_step() = 0;

  virtual void append_io_descriptors(std::vector<int>& /*descriptors*/) const {}
};

// Alternates steps and sleeps until the supervisor ends.
void run_service(Service& service, ServiceId service_id, Participant& participant,
                 const Waker& waker);

}  // namespace pagepool
