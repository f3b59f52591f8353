#include "recovery/directory_copy.h"

#include <filesystem>
#include <functional>
#include <optional>

#include "recovery/instance_directory.h"
#include "storage/durable_file.h"
#include "storage/log_file.h"
#include "storage/witness.h"

namespace pagepool {
namespace {

bool are_same_file(const std::string& first_path, const std::string& second_path) {
  const Result<FileAttributes> first = get_file_attributes(first_path);
  const Result<FileAttributes> second = get_file_attributes(second_path);
  return first && second && first->is_same_file(*second);
}

// Returns the directories that contain `path` once its links are resolved, the nearest first.
std::vector<std::string> list_ancestors(const std::string& path) {
  std::error_code error;
  std::vector<std::string> ancestors;
  for (auto resolved = std::filesystem::weakly_canonical(path, error);
       resolved.has_relative_path();) {
    resolved = resolved.parent_path();
    ancestors.push_back(resolved);
  }
  return ancestors;
}

// Returns the recorded path, or the new one if the directory was renamed within its parent.
std::string find_recorded_directory(const DirectoryRecord& record) {
  const std::string recorded_path(record.path.get_text());
  if (is_recorded_directory(record, recorded_path)) return recorded_path;
  const std::string parent = get_parent_directory(recorded_path);
  for (const std::string& name : list_directory(parent).value_or(std::vector<std::string>())) {
    const std::string path = std::filesystem::path(parent) / name;
    if (is_recorded_directory(record, path)) return path;
  }
  return recorded_path;
}

// Returns the directory of `record` if it still holds the instance and is not `data_directory`.
std::optional<DataPaths> find_original(const DirectoryRecord& record, const InstanceId& instance_id,
                                       const std::string& data_directory) {
  if (record.path.get_text().empty()) return std::nullopt;
  DataPaths original{find_recorded_directory(record)};
  if (are_same_file(original.data_directory, data_directory)) return std::nullopt;
  // Both have the recorded identity if one is in a snapshot of the file system.
  if (is_recorded_directory(record, data_directory) &&
      !is_recorded_directory(record, original.data_directory)) {
    return std::nullopt;
  }
  const Result<Manifest> manifest = read_manifest(original);
  if (!manifest || manifest->instance.instance_id != instance_id) return std::nullopt;
  original.log_directory = get_log_directory(original.data_directory, manifest->instance);
  return original;
}

std::optional<DataPaths> find_original_of_log(const DataPaths& paths) {
  const Result<LogIdentity> log = read_log_identity(paths.get_log_path());
  if (!log) return std::nullopt;
  return find_original(log->data_directory, log->instance_id, paths.data_directory);
}

}  // namespace

bool is_recorded_directory(const DirectoryRecord& record, const std::string& data_directory) {
  const Result<FileAttributes> attributes = get_file_attributes(data_directory);
  return attributes && attributes->identity == record.identity;
}

bool is_copied_directory(const DataPaths& paths) {
  const Result<LogIdentity> log = read_log_identity(paths.get_log_path());
  if (!log || log->data_directory.path.get_text().empty()) return false;
  return !is_recorded_directory(log->data_directory, paths.data_directory) ||
         find_original(log->data_directory, log->instance_id, paths.data_directory).has_value();
}

bool has_new_volume_directory(const DataPaths& paths) {
  const Result<LogIdentity> log = read_log_identity(paths.get_log_path());
  const Result<FileAttributes> directory = get_file_attributes(paths.data_directory);
  const Result<FileAttributes> volumes = get_file_attributes(paths.get_volume_directory());
  return log && directory && volumes && !log->data_directory.path.get_text().empty() &&
         log->data_directory.identity.creation_time_ns < directory->identity.creation_time_ns &&
         directory->identity.creation_time_ns <= volumes->identity.creation_time_ns;
}

Status check_log_is_unshared(const DataPaths& paths) {
  const std::optional<DataPaths> original = find_original_of_log(paths);
  if (!original) return {};
  if (are_same_file(original->get_log_path(), paths.get_log_path())) {
    return make_error(ErrorCode::kAlreadyExists,
                      "the log '{0}' does not belong to '{1}', but to the data directory '{2}'; to "
                      "use a copy of '{2}', copy that log into a new directory too, and pass it as "
                      "--wal-dir",
                      paths.get_log_path(), paths.data_directory, original->data_directory);
  }
  if (are_same_file(original->get_volume_directory(), paths.get_volume_directory())) {
    return make_error(ErrorCode::kAlreadyExists,
                      "'{}' leads to the volumes of the data directory '{}'; replace it with a "
                      "copy of them",
                      paths.get_volume_directory(), original->data_directory);
  }
  for (const auto get_path : {&DataPaths::get_spare_path, &DataPaths::get_spare_index_path}) {
    const std::string path = (paths.*get_path)();
    if (!are_same_file(((*original).*get_path)(), path)) continue;
    return make_error(ErrorCode::kAlreadyExists,
                      "'{}' leads to a file of the data directory '{}'; replace it with a copy",
                      path, original->data_directory);
  }
  return {};
}

Status check_log_is_not_inherited(const DataPaths& paths) {
  const Result<LogIdentity> log = read_log_identity(paths.get_log_path());
  if (!log) return {};
  const std::string original_path(log->data_directory.path.get_text());
  if (original_path.empty() || is_recorded_directory(log->data_directory, paths.data_directory) ||
      are_same_file(original_path, paths.data_directory)) {
    return {};
  }
  PAGEPOOL_ASSIGN(const Manifest manifest, read_manifest(paths));
  if (!are_same_file(get_log_directory(paths.data_directory, manifest.instance),
                     paths.log_directory) ||
      std::ranges::any_of(list_ancestors(paths.get_log_path()),
                          std::bind_front(are_same_file, paths.data_directory))) {
    return {};
  }
  return make_error(
      ErrorCode::kAlreadyExists,
      "the log '{0}' does not belong to '{1}', but to its original, which was in "
      "'{2}'; copy that log into a new directory, or move it there if the original no "
      "longer exists, and pass that directory as --wal-dir",
      paths.get_log_path(), paths.data_directory, original_path);
}

std::string find_enclosing_copy(const DataPaths& paths, const InstanceId& instance_id) {
  for (const std::string& ancestor : list_ancestors(paths.get_log_path())) {
    if (are_same_file(ancestor, paths.data_directory)) break;
    const Result<Manifest> manifest = read_manifest({ancestor});
    if (manifest && manifest->instance.instance_id == instance_id) return ancestor;
  }
  return "";
}

Status check_witness_is_unshared(const DataPaths& paths) {
  PAGEPOOL_ASSIGN(const auto witness, read_witness(paths.witness_path));
  if (!witness) return {};
  // The witness file guards a path, and decides itself whether what is there now is current.
  const DirectoryRecord& record = witness->data_directory;
  if (are_same_file(std::string(record.path.get_text()), paths.data_directory)) return {};
  const auto original = find_original(record, witness->instance_id, paths.data_directory);
  if (!original) return {};
  return make_error(ErrorCode::kAlreadyExists,
                    "the witness file '{0}' belongs to another instance, in '{1}'; pass another "
                    "--witness-file, or remove the witness file if '{2}' replaces '{1}'",
                    paths.witness_path, original->data_directory, paths.data_directory);
}

}  // namespace pagepool
