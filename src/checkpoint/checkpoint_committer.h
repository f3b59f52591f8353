#pragma once

#include <functional>
#include <optional>

#include "checkpoint/change_recorder.h"
#include "platform/background_task.h"
#include "pool/run_table.h"
#include "storage/manifest.h"

namespace pagepool {

// Makes the result of a round or a batch durable in the manifest, and then publishes it. A commit
// that has begun only moves forward, also in a successor. No call blocks.
class CheckpointCommitter {
 public:
  // `wake` ends the sleep of this process. It is called on another thread.
  CheckpointCommitter(const SharedState& shared, const DataPaths& paths, std::function<void()> wake)
      : shared_(shared),
        spare_(shared.header->spare),
        runs_(shared),
        paths_(paths),
        wake_(std::move(wake)) {}

  [[nodiscard]] bool is_pending() const { return spare_.has_pending_commit.load(); }

  // No commit may be pending. With `has_run`, the staged run becomes live.
  void begin_round_commit(Lsn tail_lsn, bool has_run);
  void begin_sweep_commit(SweepPosition position);

  // Starts or polls an attempt at the pending commit, and returns its outcome once.
  [[nodiscard]] std::optional<Status> advance_commit();

 private:
  void begin_commit(const CheckpointCommit& commit);
  void collect_file_versions();

  const SharedState& shared_;
  SpareState& spare_;
  RunTable runs_;
  const DataPaths& paths_;
  std::function<void()> wake_;
  std::vector<std::uint64_t> collected_versions_;    // By volume index.
  FileVersions unstored_versions_;                   // Belongs to the task while one is pending.
  ChangeRecorder change_recorder_{shared_, paths_};  // Likewise.
  BackgroundTask task_;
};

}  // namespace pagepool
