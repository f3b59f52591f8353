#include "recovery/replaced_files.h"

#include "platform/file_attributes.h"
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
  for (const std::string& path : list_required_files(paths))
    PAGEPOOL_TRY(check_file_is_not_saved(path));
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

Status check_catalog_is_current(const DataPaths& paths, const Manifest& manifest,
                                const Catalog& catalog) {
  if (catalog.count_updates() >= manifest.progress.catalog_update_count) return {};
  return make_error(ErrorCode::kCorruption,
                    "the catalog is truncated or an older copy: '{}' and '{}' have "
                    "update_count={}, but had {}; put the current files back, or restore a backup",
                    paths.get_catalog_path(0), paths.get_catalog_path(1), catalog.count_updates(),
                    manifest.progress.catalog_update_count);
}

}  // namespace pagepool
