#pragma once

#include <string>
#include <vector>

#include "storage/changed_pages.h"
#include "storage/data_paths.h"
#include "storage/log_summary.h"

namespace pagepool {

// The files, besides those of the volumes, that the next start needs. Each exists when
// open_instance() returns, and a running instance never replaces or shortens it. They are pinned,
// and the file_monitor stops writes while one of them is missing, replaced or truncated.
[[nodiscard]] inline std::vector<std::string> list_required_files(const DataPaths& paths,
                                                                  bool has_segments) {
  if (has_segments)
    return {paths.get_manifest_path(), paths.get_log_path(), paths.get_store_path(0)};
  return {paths.get_manifest_path(), paths.get_catalog_path(0), paths.get_catalog_path(1),
          paths.get_log_path(),      paths.get_spare_path(),    paths.get_spare_index_path()};
}

// The files whose loss loses no page.
[[nodiscard]] inline std::vector<std::string> list_optional_files(const DataPaths& paths) {
  return {paths.get_lock_path(),         paths.get_history_path(),
          paths.get_hot_pages_path(),    get_log_summary_path(paths.data_directory),
          paths.get_segment_path(),      paths.get_starts_path(),
          paths.get_lock_epoch_path(),   paths.get_initial_volumes_path(),
          paths.get_state_record_path(), get_changed_pages_path(paths.data_directory),
          paths.get_commit_path()};
}

}  // namespace pagepool
