#pragma once

#include <functional>

#include "layout/shared_state.h"
#include "registry/participant.h"
#include "registry/waker.h"
#include "storage/map/stored_map.h"
#include "store/job_failures.h"
#include "store/segment_allocator.h"
#include "store/segment_io.h"

namespace pagepool {

// What the jobs of the store's checkpointer share. It outlives them. Each job is a class with a
// `Duration run_step()` as in Service, which the role calls in each step.
struct StoreContext {
  [[nodiscard]] const StoreGeometry& get_geometry() const { return io.get_geometry(); }
  // Returns a function that ends the role's sleep, for any thread.
  [[nodiscard]] std::function<void()> make_wake_function() const {
    return [&waker = waker] { waker.wake_service(ServiceId::kCheckpointer); };
  }

  Participant& participant;
  const SharedState& shared;
  Waker& waker;
  const DataPaths& paths;
  SegmentIo& io;
  StoredMap& map;  // Of the current root. Only the StoreCommitter changes it.
  SegmentAllocator& segments;
  JobFailures& failures;
};

}  // namespace pagepool
