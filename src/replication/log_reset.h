#pragma once

#include <deque>
#include <span>

#include "replication/batch_applier.h"

namespace pagepool {

// Returns the operations that change the local volume table into `volumes`, which has one record
// per volume index.
Result<std::deque<VolumeRecord>> plan_volume_changes(const SharedState& shared,
                                                     std::span<const VolumeRecord> volumes);

// The start of a copy. It marks the disk as incomplete, gives it the primary's volumes, and moves
// the log forward to where the primary's stream begins. Every local version is then below that LSN
// and in its volume file.
class LogReset {
 public:
  // Requires MemberLog::is_settled(), and one unused LSN below order.first_lsn for each change.
  LogReset(StreamContext& context, const ResetOrder& order, std::deque<VolumeRecord> changes);

  // Returns true once it is complete and the log is settled again.
  Result<bool> advance();

 private:
  StreamContext& context_;
  ResetOrder order_;
  std::deque<VolumeRecord> changes_;
  BatchApplier applier_;
};

}  // namespace pagepool
