#pragma once

#include <cstdint>

#include "base/page_key.h"
#include "platform/atomic.h"

namespace pagepool {

// What the store's free segments let the log write. The limits are 0 until the first checkpointer
// has read the segment table. They can fall, and StoreState::assigned_end_lsn applies as well.
struct StoreSpaceState {
  // Batches without pages end at or below this.
  alignas(64) Atomic<Lsn, Owner::kCheckpointer> control_end_lsn;
  Atomic<Lsn, Owner::kCheckpointer> page_end_lsn;
  // Writers slow down within this distance of `page_end_lsn`.
  Atomic<std::uint64_t, Owner::kCheckpointer> throttle_block_count;

  // For the status.
  alignas(64) Atomic<std::uint64_t, Owner::kCheckpointer> size_bytes;
  Atomic<std::uint64_t, Owner::kCheckpointer> live_bytes;
  Atomic<std::uint64_t, Owner::kCheckpointer> free_bytes;
  // Since the start: all that checkpointers have written, and the cleaner's part of it.
  Atomic<std::uint64_t, Owner::kCheckpointer> written_bytes;
  Atomic<std::uint64_t, Owner::kCheckpointer> cleaned_bytes;
};

}  // namespace pagepool
