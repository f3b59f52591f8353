#pragma once

#include <list>
#include <memory>

#include "platform/retried_task.h"
#include "registry/participant.h"
#include "resize/activity.h"

namespace pagepool {

// Returns the frames and descriptors of extents that no process uses to the kernel. Each chunk has
// its own locks there, so several threads release different ones. No thread of an earlier
// coordinator may be left.
class ReleaseActivity : public Activity {
 public:
  ReleaseActivity(Participant& participant, ExtentRange extents);

  ActivityState run_step() override;
  bool stop_threads() override;

 private:
  Status start_tasks();

  const SharedState& shared_;
  PoolMapping& mapping_;
  ExtentRange extents_;
  std::shared_ptr<Atomic<std::uint64_t>> released_bytes_;
  bool has_started_ = false;
  std::list<RetriedTask> tasks_;
};

}  // namespace pagepool
