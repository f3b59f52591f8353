#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "store/segment_io.h"

namespace pagepool {

// Whole blocks within one segment of the store.
struct StoreWrite {
  StoreAddress address = 0;
  TransferBuffer buffer;
};

// Adds both copies of a mirrored item.
void append_mirrored_writes(std::vector<StoreWrite>& writes, const StoreGeometry& geometry,
                            const StoreWrite& first_copy);

// Writes, syncs, reads back and compares, under the segments' locks. It may be destroyed at any
// time: a write in flight keeps its buffer and its lock.
class VerifiedWrite {
 public:
  VerifiedWrite(SegmentIo& io, TransferLimit& limit, const std::vector<StoreWrite>& writes);

  // Starts the transfers that are due, and returns the outcome once there is one. Call it in each
  // step. After a failure no write is in flight unless it is overdue, which the lock shows.
  [[nodiscard]] std::optional<Status> advance();

 private:
  enum class Phase : std::uint8_t { kWrite, kSync, kReadBack, kDone };
  // The handlers share it.
  struct Progress {
    void record_result(Status result);

    std::size_t pending_count = 0;
    Status status;
  };

  void start_write(const StoreWrite& write);
  void start_syncs();
  void start_read_back(StoreWrite write);

  SegmentIo& io_;
  TransferLimit& limit_;
  std::vector<StoreWrite> writes_;  // Each is one transfer.
  std::map<SegmentNumber, SegmentIo::SharedFile> files_;
  Phase phase_ = Phase::kWrite;
  std::size_t next_index_ = 0;
  std::shared_ptr<Progress> progress_ = std::make_shared<Progress>();
};

}  // namespace pagepool
