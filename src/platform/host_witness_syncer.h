#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "base/result.h"
#include "platform/clock.h"
#include "platform/host_witness.h"

namespace pagepool {

// A request waits this long for progress of the syncs, so that a stuck /var/tmp fails none.
inline constexpr Duration kWitnessSyncTimeout = std::chrono::milliseconds(50);

// Makes the copy of a host witness durable on its own thread, so that an acknowledgement can wait
// for that. No method waits for I/O.
class HostWitnessSyncer {
 public:
  // Requires a witness with a copy. `on_completion` runs on the thread after each awaited sync,
  // and can use only `wake_descriptor`.
  // `witness` and whatever that function refers to must outlive the process.
  static Result<std::shared_ptr<HostWitnessSyncer>> start(const HostWitness& witness,
                                                          int wake_descriptor,
                                                          std::function<void()> on_completion);
  virtual ~HostWitnessSyncer() = default;

  // `lsn` is stored in the witness. Unless `is_awaited`, the sync begins within 100 ms.
  virtual void request_sync(std::uint64_t lsn, bool is_awaited, TimePoint now) = 0;
  // Whether the awaited sync of `lsn` is outstanding, and has neither failed nor timed out.
  [[nodiscard]] virtual bool is_pending(std::uint64_t lsn, TimePoint now) = 0;
};

}  // namespace pagepool
