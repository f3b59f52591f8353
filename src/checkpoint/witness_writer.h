#pragma once

#include <string>

#include "layout/shared_state.h"
#include "platform/background_task.h"
#include "platform/clock.h"

namespace pagepool {

// Records the published LSN in the witness file in the background. A slow or failing witness file
// system delays nothing else.
class WitnessWriter {
 public:
  // `path` is empty if the instance has no witness file.
  WitnessWriter(const SharedState& shared, std::string path)
      : shared_(shared), path_(std::move(path)) {}

  // Does not block. Call it several times per second.
  void run_step();

 private:
  const SharedState& shared_;
  std::string path_;
  BackgroundTask task_;
  Lsn recorded_lsn_ = 0;
  TimePoint next_write_time_;
  bool has_failed_ = false;
};

}  // namespace pagepool
