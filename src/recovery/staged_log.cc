#include "recovery/staged_log.h"

#include <filesystem>
#include <system_error>

#include "platform/confined_path.h"
#include "storage/durable_file.h"
#include "storage/log_file.h"

namespace pagepool {
namespace {

// Returns the target of the log's link if the staged log is a link to its successor.
std::string find_replaced_target(const DataPaths& paths) {
  const std::string target = find_link_target(paths.get_log_path());
  const std::string staged_target = find_link_target(get_staging_path(paths.get_log_path()));
  return !target.empty() && staged_target == get_staging_path(target) ? target : "";
}

}  // namespace

std::string find_link_target(const std::string& path) {
  std::error_code error;
  return std::filesystem::is_symlink(path, error) ? std::filesystem::canonical(path, error) : "";
}

Status create_staged_log(const DataPaths& paths, const InstanceRecord& record) {
  const std::string staged_path = get_staging_path(paths.get_log_path());
  const std::string target = find_link_target(paths.get_log_path());
  if (target.empty()) return create_log_file(staged_path, record, paths.data_directory);
  PAGEPOOL_TRY(check_recorded_path(target));
  PAGEPOOL_TRY(remove_file(staged_path));
  PAGEPOOL_TRY(create_log_file(get_staging_path(target), record, paths.data_directory));
  PAGEPOOL_TRY(create_symbolic_link(get_staging_path(target), staged_path));
  return sync_directory(paths.log_directory);
}

Status install_staged_log(const DataPaths& paths) {
  const std::string target = find_replaced_target(paths);
  if (target.empty()) return commit_staged_file(paths.get_log_path());
  PAGEPOOL_TRY(check_recorded_path(target));
  PAGEPOOL_TRY(commit_staged_file(target));
  return remove_file(get_staging_path(paths.get_log_path()));
}

Status remove_staged_log(const DataPaths& paths) {
  if (const std::string target = find_replaced_target(paths); !target.empty()) {
    PAGEPOOL_TRY(check_recorded_path(target));
    PAGEPOOL_TRY(remove_file(get_staging_path(target)));
  }
  return remove_file(get_staging_path(paths.get_log_path()));
}

}  // namespace pagepool
