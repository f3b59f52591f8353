#pragma once

#include <deque>
#include <map>
#include <vector>

#include "layout/shared_state.h"
#include "platform/file_attributes.h"
#include "storage/data_paths.h"

namespace pagepool {

// An older copy of a volume's two files is self-consistent, so the next start would serve it. Only
// the page table knows better. This compares each modified checksum file with it, at a limited
// rate, and rewrites the outdated blocks, after which the older pages fail their checksums.
class ChecksumScrubber {
 public:
  // Files whose change time is before `start_unix_time` are those that recovery has read.
  ChecksumScrubber(const SharedState& shared, const DataPaths& paths, Duration start_unix_time)
      : shared_(shared), paths_(paths), start_unix_time_(start_unix_time) {}

  // Schedules a pass over the checksum file if it was modified since its last pass began. Another
  // file than `expected` is left alone.
  void schedule_volume(VolumeId volume_id, const FileAttributes& expected);

  // Advances the passes, and returns the volumes in which it found an outdated block.
  [[nodiscard]] std::vector<VolumeId> scrub_next_blocks();

 private:
  struct Pass {
    VolumeId volume_id;
    FileAttributes expected;
    std::uint32_t next_block_index = 0;
    bool has_outdated_block = false;
  };

  struct FileState {
    Duration change_time{};  // Before the last pass.
    bool is_scheduled = false;
    bool is_under_repair = false;  // From an outdated block until a whole pass finds none.
  };

  void finish_pass(const Pass& pass, const Status& status);
  // Advances `pass` by `block_count`, unless a block is outdated while the file is locked.
  Status scrub_blocks(Pass& pass, std::uint32_t block_count) const;

  const SharedState& shared_;
  const DataPaths& paths_;
  Duration start_unix_time_;
  std::map<std::uint32_t, FileState> files_;  // By volume index.
  std::deque<Pass> passes_;
};

}  // namespace pagepool
