#include "checkpoint/checkpoint_committer.h"

#include "base/failpoint.h"

namespace pagepool {

void CheckpointCommitter::begin_commit(const CheckpointCommit& commit) {
  spare_.pending_commit = commit;
  spare_.has_pending_commit.store(true);
  PAGEPOOL_FAILPOINT("checkpointer.before_persist_tail");
}

void CheckpointCommitter::begin_round_commit(Lsn tail_lsn, bool has_run) {
  CheckpointCommit commit = runs_.load_newest_commit();
  commit.tail_lsn = tail_lsn;
  commit.end_run_number += has_run ? 1 : 0;
  begin_commit(commit);
}

void CheckpointCommitter::begin_sweep_commit(SweepPosition position) {
  const auto is_merged = [&](const Run& run) {
    for (std::uint32_t index = 0; index < runs_.count_segments(run); ++index) {
      if (!runs_.is_swept(run, index, position)) return false;
    }
    return true;
  };
  CheckpointCommit commit = runs_.load_newest_commit();
  commit.sweep_position = position;
  while (commit.first_run_number < commit.end_run_number &&
         is_merged(runs_.get_run(commit.first_run_number))) {
    ++commit.first_run_number;
  }
  begin_commit(commit);
}

void CheckpointCommitter::collect_file_versions() {
  const auto volumes = shared_.get_used_volumes();
  collected_versions_.resize(volumes.size());
  for (std::uint32_t index = 0; index < volumes.size(); ++index) {
    const std::uint64_t version = volumes[index].file_version.load();
    if (std::exchange(collected_versions_[index], version) != version)
      unstored_versions_[index] = version;
  }
}

std::optional<Status> CheckpointCommitter::advance_commit() {
  const CheckpointCommit& commit = spare_.pending_commit;
  if (!task_.is_pending()) {
    const SpareRecord record = runs_.make_spare_record(commit);
    collect_file_versions();
    change_recorder_.collect_changes(commit.tail_lsn);
    task_.start(
        [this, lsn = commit.tail_lsn, record]() -> Status {
          PAGEPOOL_ASSIGN(const bool is_stored, persist_file_versions(paths_, unstored_versions_));
          if (is_stored) unstored_versions_.clear();
          change_recorder_.persist_changes();
          return persist_log_tail(paths_, lsn, record);
        },
        wake_);
  }
  std::optional<Status> outcome = task_.take_result();
  if (!outcome || !*outcome) return outcome;
  PAGEPOOL_FAILPOINT("checkpointer.before_publish_tail");
  spare_.end_run_number.store(commit.end_run_number);
  spare_.sweep_position.store(commit.sweep_position);
  PAGEPOOL_FAILPOINT("checkpointer.during_publish");
  spare_.first_run_number.store(commit.first_run_number);
  shared_.header->log.tail_lsn.store(commit.tail_lsn);
  spare_.has_pending_commit.store(false);
  return outcome;
}

}  // namespace pagepool
