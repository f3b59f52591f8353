#pragma once

#include <cstdint>

#include "base/sorted_run.h"
#include "layout/single_writer.h"
#include "platform/atomic.h"

// Recovery and then the checkpointer write all of this.
namespace pagepool {

// One segment of the spare file as part of a run. It is reused once the sweep has passed its keys.
struct RunSegment {
  Atomic<SweepKey, Owner::kCheckpointer> first_key;
  Atomic<SweepKey, Owner::kCheckpointer> last_key;
  Atomic<std::uint64_t, Owner::kCheckpointer>
      first_slot;  // Its offset in pages, and its index in `spare_keys`.
};

// The images that one checkpoint round moved from the log to the spare file, in key order.
struct Run {
  Atomic<Lsn, Owner::kCheckpointer> first_lsn;
  Atomic<Lsn, Owner::kCheckpointer> end_lsn;
  Atomic<SweepPosition, Owner::kCheckpointer>
      start_position;  // The sweep merges it during the cycle from here.
  Atomic<std::uint64_t, Owner::kCheckpointer> first_segment_number;  // In the ring `run_segments`.
  Atomic<std::uint32_t, Owner::kCheckpointer> image_count;
  RunIndexLocation index;
};

// One update of the manifest by the checkpointer.
struct CheckpointCommit {
  bool operator==(const CheckpointCommit&) const = default;

  Lsn tail_lsn;
  SweepPosition sweep_position;
  std::uint64_t first_run_number;
  std::uint64_t end_run_number;
};

struct SpareState {
  // Run n is in runs[n % size]. The live runs cover consecutive LSNs up to the log's tail. What a
  // reader finds is valid if the first two fields are the same before and after its search.
  alignas(64) Atomic<SweepPosition, Owner::kCheckpointer> sweep_position;
  Atomic<std::uint64_t, Owner::kCheckpointer> first_run_number;
  Atomic<std::uint64_t, Owner::kCheckpointer> end_run_number;  // Raised before LogState::tail_lsn.

  // Set from before the manifest is written until the commit is published. The manifest may have
  // it, so a successor completes it before it reuses any space.
  alignas(64) Atomic<bool, Owner::kCheckpointer> has_pending_commit;
  OwnedValue<CheckpointCommit, Owner::kCheckpointer> pending_commit;

  // Statistics.
  Atomic<std::uint64_t, Owner::kCheckpointer> allocated_bytes;
  Atomic<std::uint64_t, Owner::kCheckpointer> used_bytes;
  Atomic<std::uint64_t, Owner::kCheckpointer> limit_bytes;
  Atomic<std::uint64_t, Owner::kCheckpointer>
      disk_bytes;  // Of both spare files, as the file system reports them.
  Atomic<std::uint64_t, Owner::kCheckpointer> disk_free_bytes;
  Atomic<std::uint64_t> unreserved_bytes;  // See storage/space_reservation.h.
  Atomic<std::uint64_t, Owner::kCheckpointer> spilled_page_count;
  Atomic<std::uint64_t, Owner::kCheckpointer>
      written_bytes;  // By checkpoints, to the spare and volume files.
};

}  // namespace pagepool
