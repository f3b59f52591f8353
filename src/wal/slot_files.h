#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "layout/shared_state.h"
#include "registry/waker.h"
#include "storage/log_slots.h"
#include "storage/segment_files.h"

namespace pagepool {

// Where a batch is written.
struct LogTarget {
  SharedFile file;  // Its locks last while any request has a copy.
  std::uint64_t offset_bytes = 0;
  std::int64_t file_index = -1;  // N of `store.N`, or -1 for the log file. A sync covers one file.
};

// The wal_writer's access to the segments of the log's slots.
class SlotFiles {
 public:
  // Takes this wal_writer's lock through `log_file`, which is `wal_segments`.
  static Result<std::unique_ptr<SlotFiles>> create(const SharedState& shared, Waker& waker,
                                                   const DataPaths& paths, const File& log_file);
  SlotFiles(const SharedState& shared, Waker& waker, const DataPaths& paths)
      : shared_(shared), waker_(waker), segments_(paths, shared.get_config().geometry) {}

  // Opens and locks the segment of the slot of `lsn`, unless it is open.
  Result<LogTarget> open_target(Lsn lsn);
  // Releases the slots that end at or below `lsn`.
  void close_slots(Lsn lsn);
  // Whether the file of an open slot has been removed.
  [[nodiscard]] bool has_unlinked_file() const;
  [[nodiscard]] bool has_predecessor_io();

  // Asks the checkpointer to give the slots from that of `first_lsn` on other segments, which have
  // only the batches below it. Returns true once it has; the next call is then another request.
  [[nodiscard]] bool try_replace_slots(Lsn first_lsn);

 private:
  const SharedState& shared_;
  Waker& waker_;
  SegmentFiles segments_;
  std::uint32_t lock_index_ = kFirstLogWriterLockIndex;
  std::vector<LogWriterLock> predecessor_locks_;
  std::map<std::uint64_t, LogTarget> open_slots_;  // By slot number, for its first LSN.
  bool has_requested_replacement_ = false;
};

}  // namespace pagepool
