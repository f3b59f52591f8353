#pragma once

#include <memory>
#include <optional>

#include "storage/root_file.h"
#include "store/segment_io.h"

namespace pagepool {

// Step 5 of a commit: verifies the first copy of a root, and then the second. That order is safe
// while the server runs, because every attempt before this one wrote the same bytes, or verified
// both copies. It may be destroyed at any time: a write in flight keeps the pair locked.
class RootWrite {
 public:
  RootWrite(SegmentIo& io, RootPair pair, const StoreRoot& root);

  // As VerifiedWrite::advance().
  [[nodiscard]] std::optional<Status> advance();

 private:
  enum class Phase : std::uint8_t { kWrite, kSync, kReadBack };

  void start_transfer();

  SegmentIo& io_;
  SegmentIo::SharedFile file_;
  std::uint64_t offset_bytes_;  // Of the current copy.
  TransferBuffer block_ = allocate_transfer_buffer(kBlockSizeBytes);
  TransferBuffer stored_block_ = allocate_transfer_buffer(kBlockSizeBytes);
  bool is_second_copy_ = false;
  Phase phase_ = Phase::kWrite;
  std::shared_ptr<std::optional<Status>> result_;  // Of the transfer in flight.
};

}  // namespace pagepool
