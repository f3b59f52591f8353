#include "replication/membership/member_identity.h"

#include "storage/durable_file.h"
#include "storage/mirrored_record.h"

namespace pagepool {

static_assert(sizeof(StoredIdentity) == 992, "docs/formats.md describes this record");

Result<std::optional<StoredIdentity>> load_identity(const std::string& data_directory) {
  const Result<File> file = File::open_path(get_identity_path(data_directory), O_RDONLY);
  if (!file && file.error().system_errno == ENOENT) return std::nullopt;
  if (!file) return Failure(file.error());
  PAGEPOOL_ASSIGN(const auto identity,
                  MirroredRecord(*file, RecordKind::kMemberIdentity).read_value<StoredIdentity>());
  return identity;
}

Status create_identity(const std::string& data_directory, const StoredIdentity& identity) {
  const std::string path = get_identity_path(data_directory);
  PAGEPOOL_ASSIGN(const File file,
                  File::open_path(get_staging_path(path), O_RDWR | O_CREAT | O_TRUNC));
  PAGEPOOL_TRY(file.allocate_range(0, MirroredRecord::kSizeBytes));
  PAGEPOOL_TRY(MirroredRecord(file, RecordKind::kMemberIdentity).write_value(identity));
  return commit_staged_file(path);
}

Status update_identity(const std::string& data_directory, const StoredIdentity& identity) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(get_identity_path(data_directory), O_RDWR));
  PAGEPOOL_TRY(wait_for_lock(file));  // A killed predecessor may still be writing.
  return MirroredRecord(file, RecordKind::kMemberIdentity).write_value(identity);
}

}  // namespace pagepool
