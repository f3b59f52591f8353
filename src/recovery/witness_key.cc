#include "recovery/witness_key.h"

#include <algorithm>
#include <climits>
#include <filesystem>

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

Status write_state_directory_record(const DataPaths& paths, const std::string& state_directory) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(get_staging_path(paths.get_state_record_path()),
                                                   O_WRONLY | O_CREAT | O_TRUNC));
  PAGEPOOL_TRY(write_durably(file, 0, std::as_bytes(std::span(state_directory))));
  return commit_staged_file(paths.get_state_record_path());
}

// Root writes only to a directory that belongs to the owner of the data directory, who controls the
// record, or that already has a copy, as a shared one such as /var/tmp does.
bool is_usable_recorded_directory(HostWitnessKey key, const std::string& directory) {
  if (check_recorded_path(directory)) return true;
  key.state_directory = directory;
  return std::ranges::any_of(read_host_witness(key).paths, [&](const std::string& path) {
    return get_parent_directory(path) == directory;
  });
}

}  // namespace

HostWitnessKey make_host_witness_key(const DataPaths& paths, const InstanceId& instance_id) {
  std::error_code error;
  const std::filesystem::path configured = std::filesystem::absolute(
      paths.configured_directory.empty() ? paths.data_directory : paths.configured_directory,
      error);
  const Result<std::string> recorded = read_state_directory_record(paths);
  HostWitnessKey key{paths.data_directory, format_instance_id(instance_id),
                     (configured / "").lexically_normal().parent_path(), paths.state_directory,
                     recorded.value_or(kSystemStateDirectory)};
  if (key.state_directory.empty()) {
    key.state_directory = recorded && is_usable_recorded_directory(key, *recorded)
                              ? *recorded
                              : choose_state_directory(paths.data_directory);
  }
  return key;
}

std::string get_recorded_state_directory(const DataPaths& paths) {
  return read_state_directory_record(paths).value_or("");
}

Status record_state_directory(const DataPaths& paths) {
  const std::string& path = paths.state_directory;
  if (path.empty() || read_state_directory_record(paths).value_or(kSystemStateDirectory) == path)
    return {};
  return run_with_reserve(paths, [&] { return write_state_directory_record(paths, path); });
}

Status copy_state_directory_record(const DataPaths& source, const DataPaths& target) {
  const Result<std::string> recorded = read_state_directory_record(source);
  return recorded ? write_state_directory_record(target, *recorded) : Status();
}

}  // namespace pagepool
