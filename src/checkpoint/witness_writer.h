#pragma once

#include "layout/shared_state.h"
#include "platform/background_task.h"
#include "platform/clock.h"
#include "storage/data_paths.h"

namespace pagepool {

// Records the published LSN in the witness file in the background, and writes the file again if it
// was removed or changed. A slow or failing witness file system delays nothing else.
class WitnessWriter {
 public:
  WitnessWriter(const SharedState& shared, const DataPaths& paths)
      : shared_(shared), paths_(paths) {}

  // Does not block. Call it several times per second.
  void run_step();

 private:
  const SharedState& shared_;
  const DataPaths& paths_;
  BackgroundTask task_;
  TimePoint next_write_time_;
  bool has_failed_ = false;
};

}  // namespace pagepool
