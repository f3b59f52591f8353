#pragma once

#include <optional>

#include "layout/volume.h"

namespace pagepool {

// What a volume operation needs of the disk, apart from its log record. No call blocks. One that
// returns an optional Status returns nothing until it has a result, and is repeated with the same
// arguments. "The operation" is that of VolumeOperationState.
class VolumeSpace {
 public:
  virtual ~VolumeSpace() = default;

  // Makes room for the operation's record and, unless `is_preallocated`, for the pages that it
  // adds.
  [[nodiscard]] virtual std::optional<Status> allocate_space(bool is_preallocated) = 0;

  // Returns true once the entries of the operation's removed pages may be cleared.
  [[nodiscard]] virtual bool try_begin_removal() { return true; }

  // The page table reflects the operation's record, which is at `lsn`. A successor can repeat this.
  virtual void add_record(Lsn lsn) = 0;

  // Frees what the volume has beyond the state `volume`. A failure only wastes disk space.
  [[nodiscard]] virtual std::optional<Status> release_space(const VolumeRecord& volume) = 0;

  virtual void end_operation() {}

  // Returns how long the checkpointer can sleep after a call that had no result.
  [[nodiscard]] virtual Duration get_sleep_time() const = 0;
};

}  // namespace pagepool
