#include "offline/backup_source.h"

#include "recovery/directory_copy.h"
#include "recovery/instance_directory.h"
#include "recovery/replaced_files.h"
#include "storage/log_file.h"

namespace pagepool {
namespace {

bool is_in_use(const DataPaths& paths) {
  const Result<File> lock = File::open_path(paths.get_lock_path(), O_RDONLY);
  return lock && lock->is_locked_by_others().value_or(false);
}

Status check_server_identity(const BackupSource& source, const ServerIdentity& server) {
  const InstanceRecord& record = source.manifest.instance;
  if (format_instance_id(record.instance_id) == server.instance_id &&
      record.start_epoch == server.start_epoch && (server.start_token || is_in_use(source.paths))) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the running server does not use the '{}' that this process sees, which has "
                    "another instance or an older copy; run the backup on the server's host and in "
                    "its mount namespace",
                    source.paths.data_directory);
}

std::string find_source_log_directory(const std::string& data_directory,
                                      const InstanceRecord& record) {
  const auto is_own_log = [&](const DataPaths& paths) {
    return check_log_file(paths.get_log_path(), record) && check_log_is_unshared(paths);
  };
  const DataPaths recorded{data_directory, get_log_directory(data_directory, record)};
  const std::string nested =
      is_own_log(recorded) ? "" : find_nested_log_directory(data_directory, record, is_own_log);
  return nested.empty() ? recorded.log_directory : nested;
}

}  // namespace

Status ServerStatus::check_files() const {
  if (file_error.empty() || file_error != write_error) return {};
  return make_error(ErrorCode::kIo, "cannot back up the server: {}", file_error);
}

Result<BackupSource> open_backup_source(const std::string& data_directory,
                                        const std::optional<ServerIdentity>& server) {
  BackupSource source{.paths = {data_directory}};
  DataPaths& paths = source.paths;
  PAGEPOOL_ASSIGN(const PinnedPath data_pin, PinnedPath::pin_directory(data_directory));
  PAGEPOOL_ASSIGN(source.manifest, read_manifest(paths));
  PAGEPOOL_TRY(check_has_no_segments(source.manifest.instance, "backup"));
  if (server) PAGEPOOL_TRY(check_server_identity(source, *server));
  paths.log_directory = find_source_log_directory(data_directory, source.manifest.instance);
  PAGEPOOL_TRY(check_log_file(paths.get_log_path(), source.manifest.instance));

  PAGEPOOL_ASSIGN(source.start_token, find_start_token(data_pin));
  if (server && server->start_token) source.start_token = server->start_token;
  if (source.start_token) {
    PAGEPOOL_ASSIGN(source.pins, pin_instance_files(data_pin, paths, source.manifest.instance));
    PAGEPOOL_TRY(check_start_token(paths, source.pins, *source.start_token));
  } else if (source.manifest.instance.get_format_version() == kFormatVersion && is_in_use(paths)) {
    return make_error(
        ErrorCode::kBusy,
        "'{}' has format version 1, which does not log volume operations; stop its server first",
        data_directory);
  } else if (source.manifest.instance.get_format_version() >= kFileVersionFormatVersion &&
             is_in_use(paths)) {
    // Each server of this format has a token. An offline command raises the epoch before its last
    // change, so the backup would not notice one that began before the manifest was read.
    return make_error(ErrorCode::kBusy,
                      "'{}' is in use by an offline command or by a server that is starting or "
                      "stopping; repeat the backup afterwards",
                      data_directory);
  } else {
    PAGEPOOL_ASSIGN(const PinnedPath log_pin, PinnedPath::pin_directory(paths.log_directory));
    source.pins = {data_pin, log_pin};
  }
  PAGEPOOL_TRY(check_log_is_unshared(paths));
  PAGEPOOL_TRY(check_no_file_is_saved(paths));
  return source;
}

Failure make_restarted_source_error(const DataPaths& paths) {
  return make_error(ErrorCode::kUnavailable,
                    "the instance in '{}' was started during the backup; repeat the backup",
                    paths.data_directory);
}

}  // namespace pagepool
