#pragma once

#include <memory>
#include <vector>

#include "platform/background_task.h"
#include "registry/participant.h"
#include "registry/pinned_memory.h"
#include "resize/activity.h"

namespace pagepool {

// Returns the part of `extents` that no process can refer to.
[[nodiscard]] ExtentRange exclude_usable_extents(const SharedState& shared, ExtentRange extents);

// Returns the frames and descriptors of drained extents to the kernel, except the pinned huge
// pages, `held_pages`, and the descriptors below the usable size. Each chunk has its own locks
// there, so several threads release different ones. It tries each range once, and so always ends:
// what is left is in ResizeState::retained_memory. No thread of an earlier coordinator may be left.
class ReleaseActivity : public Activity {
 public:
  ReleaseActivity(Participant& participant, ExtentRange extents,
                  const HugePageSet& held_pages = {});

  ActivityState run_step() override;
  bool stop_threads() override;

 private:
  struct Work;

  const SharedState& shared_;
  ExtentRange extents_;
  TimePoint deadline_;
  std::uint32_t released_extent_count_ = 0;
  std::shared_ptr<Work> work_;
  std::vector<BackgroundTask> tasks_;
};

}  // namespace pagepool
