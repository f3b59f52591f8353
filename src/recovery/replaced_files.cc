#include "recovery/replaced_files.h"

#include <algorithm>

#include "platform/file_attributes.h"
#include "recovery/witness_key.h"
#include "storage/instance_files.h"

namespace pagepool {

Lsn get_acknowledged_lsn(const LogState& log) {
  const std::uint64_t batch_count = log.published_batch_count.load();
  const Lsn published_lsn = log.published_lsn.load();
  const BatchRecord& batch = log.batches->at((batch_count - 1) % kMaxUnpublishedBatchCount);
  const bool is_empty = batch.write_count == 0 && batch.volume_record_number == 0;
  return is_empty && batch.next_lsn == published_lsn ? batch.lsn : published_lsn;
}

Status check_file_is_not_saved(const std::string& path) {
  if (!get_file_attributes(get_saved_path(path))) return {};
  return make_error(ErrorCode::kAlreadyExists,
                    "another program changed '{0}' while the server ran, so it may lack "
                    "acknowledged writes; rename '{1}' to it and run 'pagepool verify', or remove "
                    "'{1}' if a server has started since it was saved",
                    path, get_saved_path(path));
}

Status check_no_file_is_saved(const DataPaths& paths) {
  for (const bool has_segments : {false, true}) {
    for (const std::string& path : list_required_files(paths, has_segments))
      PAGEPOOL_TRY(check_file_is_not_saved(path));
  }
  const std::string directory = paths.get_volume_directory();
  for (const std::string& name : list_directory(directory).value_or(std::vector<std::string>())) {
    if (!name.ends_with(get_saved_path(".checksums"))) continue;
    // The deletion of a volume leaves its saved file.
    const std::string stem = directory + "/" + name.substr(0, name.find('.'));
    if (get_file_attributes(stem + ".pages"))
      PAGEPOOL_TRY(check_file_is_not_saved(stem + ".checksums"));
  }
  return {};
}

Status persist_progress(const DataPaths& paths, const SharedState& shared) {
  return persist_progress_record(paths, shared.get_config().start_epoch,
                                 {get_acknowledged_lsn(shared.header->log)});
}

Result<Lsn> check_host_witness(const DataPaths& paths, const InstanceRecord& instance, Lsn end_lsn,
                               const StoredCommit& commit, bool is_running) {
  auto [record, mapped_record, witness_paths] =
      read_host_witness(make_host_witness_key(paths, instance.instance_id));
  if (is_running && record.epoch == instance.start_epoch) record = mapped_record;
  if (record.epoch < instance.start_epoch) record = {instance.start_epoch, 0};
  if (record.epoch == instance.start_epoch)
    record.acknowledged_lsn = std::max(record.acknowledged_lsn, commit.lsn);
  if (commit.lsn > end_lsn) witness_paths.push_back(commit.path);
  if (commit.newest_epoch > instance.start_epoch) {
    if (commit.newest_epoch > record.epoch) record = {commit.newest_epoch, 0};
    witness_paths.push_back(paths.get_commit_path());
  }
  if (record.epoch == instance.start_epoch && record.acknowledged_lsn <= end_lsn)
    return record.acknowledged_lsn;
  const std::string reason =
      record.epoch > instance.start_epoch
          ? fmt::format("it is an older copy with epoch={}", instance.start_epoch)
          : fmt::format("its log ends at lsn={}, after damage or as an older copy", end_lsn);
  return make_error(ErrorCode::kCorruption,
                    "this host has served '{}' up to epoch={} lsn={}, but {}; put the current "
                    "files back or restore a backup; to accept stale pages, remove '{}'",
                    paths.data_directory, record.epoch, record.acknowledged_lsn, reason,
                    fmt::join(witness_paths, "' and '"));
}

}  // namespace pagepool
