#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "registry/waker.h"

namespace pagepool {

// Spreads the wal_writer's wake-ups over threads. Waking a process on an idle virtual CPU takes
// about 10 us, several times as long as logging its page; see journal/decisions/write-path.md.
class WakeDispatcher {
 public:
  // `waker` must stay valid until the process exits.
  WakeDispatcher(const SharedState& shared, Waker& waker);

  // Wake-ups that are queued when the process dies are lost, so a successor wakes every writer.
  void wake_slots(std::span<const SlotIndex> slot_indexes);

 private:
  struct Queue;

  const SharedState& shared_;
  std::shared_ptr<Queue> queue_;
};

}  // namespace pagepool
