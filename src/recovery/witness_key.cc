#include "recovery/witness_key.h"

#include <climits>
#include <filesystem>
#include <optional>

#include "platform/confined_path.h"
#include "platform/state_directory.h"
#include "storage/durable_file.h"
#include "storage/reserve_file.h"

namespace pagepool {
namespace {

Result<std::string> read_state_directory_record(const DataPaths& paths) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(paths.get_state_record_path(), O_RDONLY));
  PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, file.get_size());
  std::string path(std::min<std::uint64_t>(size_bytes, PATH_MAX), '\0');
  PAGEPOOL_TRY(file.read_at(0, std::as_writable_bytes(std::span(path))));
  if (path.starts_with('/')) return path;
  return make_error(ErrorCode::kCorruption, "'{}' has no absolute path", file.get_path());
}

}  // namespace

HostWitnessKey make_host_witness_key(const DataPaths& paths, const InstanceId& instance_id) {
  std::error_code error;
  const std::filesystem::path configured = std::filesystem::absolute(
      paths.configured_directory.empty() ? paths.data_directory : paths.configured_directory,
      error);
  const Result<std::string> recorded = read_state_directory_record(paths);
  std::string state_directory = paths.state_directory;
  if (state_directory.empty()) {
    state_directory =
        recorded && check_recorded_path(*recorded) ? *recorded : choose_state_directory();
  }
  return {paths.data_directory, format_instance_id(instance_id),
          (configured / "").lexically_normal().parent_path(), state_directory,
          recorded.value_or(kSystemStateDirectory)};
}

Status prepare_state_directory(const DataPaths& paths) {
  const std::string& path = paths.state_directory;
  if (path.empty()) return {};
  for (const std::string& parent : {paths.data_directory, {kMappedWitnessDirectory}}) {
    if (path != parent && (parent == kMappedWitnessDirectory || !path.starts_with(parent + '/')))
      continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid --state-dir '{}': it must outlast a rollback or loss of '{}'", path,
                      parent);
  }
  return create_state_directory(path);
}

Status record_state_directory(const DataPaths& paths) {
  const std::string& path = paths.state_directory;
  if (path.empty() || read_state_directory_record(paths).value_or(kSystemStateDirectory) == path)
    return {};
  return run_with_reserve(paths, [&]() -> Status {
    PAGEPOOL_ASSIGN(const File file,
                    File::open_path(get_staging_path(paths.get_state_record_path()),
                                    O_WRONLY | O_CREAT | O_TRUNC));
    PAGEPOOL_TRY(write_durably(file, 0, std::as_bytes(std::span(path))));
    return commit_staged_file(paths.get_state_record_path());
  });
}

}  // namespace pagepool
