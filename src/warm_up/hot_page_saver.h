#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "layout/shared_state.h"
#include "platform/background_task.h"
#include "platform/clock.h"
#include "storage/hot_page_file.h"

namespace pagepool {

// Periodically saves the keys of the hottest cached pages, unless the pool has been idle.
class HotPageSaver {
 public:
  HotPageSaver(const SharedState& shared, std::string path);

  // Does not block. Call it inside a step, several times per second.
  void run_step();

 private:
  [[nodiscard]] std::uint64_t count_accesses() const;
  // Returns true once it has passed the last frame.
  [[nodiscard]] bool scan_frames(FrameIndex& next_index);
  void start_save();

  const SharedState& shared_;
  std::string path_;
  TimePoint next_step_time_;
  std::uint64_t saved_access_count_ = 0;
  std::optional<FrameIndex> scan_index_;
  HotPageList list_;
  BackgroundTask task_;
  bool has_failed_ = false;
};

}  // namespace pagepool
