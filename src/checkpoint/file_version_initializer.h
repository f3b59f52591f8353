#pragma once

#include <cstdint>
#include <vector>

#include "layout/shared_state.h"
#include "platform/background_task.h"
#include "platform/clock.h"
#include "registry/waker.h"
#include "storage/manifest.h"
#include "storage/volume_files.h"

namespace pagepool {

// Gives each volume of an upgraded instance its first version of storage/file_version.h. That takes
// a sync per volume, so it runs while the server serves. No call blocks.
class FileVersionInitializer {
 public:
  FileVersionInitializer(const SharedState& shared, Waker& waker, const DataPaths& paths);

  // Returns how long the checkpointer can sleep.
  Duration run_step();

 private:
  struct FileUpdate {
    VolumeId volume_id;
    LockedVolumeFiles files;
    AlignedBuffer first_block;
    std::uint64_t file_version = 0;  // Stays 0 if the update fails.
  };

  // Returns false if the volume needs another attempt.
  bool collect_update(std::uint32_t index);
  void write_files();
  void publish_versions();
  void start_task(std::function<void()> function);

  const SharedState& shared_;
  Waker& waker_;
  const DataPaths& paths_;
  std::vector<std::uint32_t> pending_indexes_;
  std::vector<std::uint32_t> retry_indexes_;
  TimePoint retry_time_;
  std::uint32_t unreported_volume_count_ = 0;
  BackgroundTask task_;

  // These belong to the task while one is pending.
  std::vector<FileUpdate> updates_;
  FileVersions unstored_versions_;
};

}  // namespace pagepool
