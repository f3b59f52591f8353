#include "storage/backup_record.h"

#include "storage/durable_file.h"
#include "storage/mirrored_record.h"

namespace pagepool {

Result<BackupRecord> read_backup_record(const std::string& backup_directory) {
  const Result<File> file = File::open_path(get_backup_record_path(backup_directory), O_RDONLY);
  if (!file) {
    return make_error(file.error().code, "'{}' is not a complete pagepool backup: {}",
                      backup_directory, file.error().message);
  }
  PAGEPOOL_ASSIGN(auto record,
                  MirroredRecord(*file, RecordKind::kBackup).read_value<BackupRecord>());
  PAGEPOOL_TRY(validate_manifest(file->get_path(), {record.instance, record.lsn}));
  return record;
}

Status persist_backup_record(const std::string& backup_directory, const BackupRecord& record) {
  const std::string path = get_backup_record_path(backup_directory);
  PAGEPOOL_ASSIGN(const File file, File::open_path(get_staging_path(path), O_RDWR | O_CREAT));
  PAGEPOOL_TRY(MirroredRecord(file, RecordKind::kBackup)
                   .write_value(record, record.instance.get_format_version()));
  return commit_staged_file(path);
}

}  // namespace pagepool
