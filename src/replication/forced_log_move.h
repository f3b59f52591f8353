#pragma once

#include <optional>

#include "replication/batch_applier.h"

namespace pagepool {

// Before a forced term begins, the log skips the versions and volume ids that the lost members can
// have assigned. Each call requires a settled log that is published to its end.
class ForcedLogMove {
 public:
  ForcedLogMove(StreamContext& context, Term term)
      : context_(context), stream_(context.shared.header->stream), term_(term) {}

  // Returns an LSN above every such version.
  [[nodiscard]] Lsn choose_forced_lsn();
  // Call it until the log ends at `lsn`.
  void move_log_end(Lsn lsn);

 private:
  // Logs the marker of VolumeIds, once the log has space. Returns true once that has succeeded.
  [[nodiscard]] bool skip_lost_volume_ids();

  StreamContext& context_;
  StreamState& stream_;
  Term term_;
  TimePoint min_move_time_;  // See choose_forced_lsn().
  TimePoint marker_retry_time_;
  std::optional<BatchApplier> marker_applier_;
};

}  // namespace pagepool
