#pragma once

#include <cstdint>
#include <vector>

#include "layout/shared_state.h"
#include "registry/waker.h"

namespace pagepool {

// Tracks the writes that any process, dead or alive, submitted before its construction. It needs
// no step. Nobody wakes the caller, which polls.
class WriteFence {
 public:
  WriteFence(const SharedState& shared, const Waker& waker);

  // Also tracks the volume operations submitted so far. The checkpointer, which runs them, must not
  // call this.
  void add_volume_operations(const SharedState& shared, const Waker& waker);

  // Whether all tracked requests have completed.
  [[nodiscard]] bool is_complete();

 private:
  struct PendingQueue {
    const Atomic<std::uint64_t>* completed_count;
    std::uint64_t submitted_count;
  };

  std::vector<PendingQueue> pending_queues_;
};

// False if every attached process, thread or handle that has ended has no incomplete write or
// volume operation. The supervisor frees an attached slot once the requests of its channel are
// done.
[[nodiscard]] bool may_have_orphaned_writes(const SharedState& shared);

// Call it once a client's fence is complete. Fails if a request can still take effect.
Status check_requests_are_decided(const SharedState& shared);

// Forces a checkpoint of every write completed so far. It is done once
// LogState::checkpointed_lsn reaches the returned LSN, and has failed if
// LogState::failed_checkpoint_count increases first.
Lsn request_checkpoint(const SharedState& shared, const Waker& waker);

}  // namespace pagepool
