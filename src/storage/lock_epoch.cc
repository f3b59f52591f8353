#include "storage/lock_epoch.h"

#include <algorithm>

#include "base/log.h"
#include "storage/durable_file.h"
#include "storage/mirrored_record.h"
#include "storage/reserve_file.h"

namespace pagepool {
namespace {

struct LockEpochRecord {
  std::uint64_t lock_epoch = 0;
  std::uint64_t rollback_epoch = 0;
};

Result<LockEpochRecord> read_lock_epoch(const DataPaths& paths) {
  PAGEPOOL_ASSIGN(const File file,
                  File::open_path(paths.get_lock_epoch_path(), O_RDONLY | O_DIRECT));
  return MirroredRecord(file, RecordKind::kLockEpoch).read_value<LockEpochRecord>();
}

Status write_lock_epoch(const DataPaths& paths, std::uint64_t lock_epoch, bool is_rollback) {
  const std::string path = paths.get_lock_epoch_path();
  Result<File> file = File::open_path(path, O_RDWR | O_DIRECT);
  const bool is_missing = !file && file.error().code == ErrorCode::kNotFound;
  if (is_missing) file = File::open_path(get_staging_path(path), O_RDWR | O_DIRECT | O_CREAT);
  if (!file) return Failure(file.error());
  PAGEPOOL_TRY(wait_for_lock(*file));
  if (is_missing) PAGEPOOL_TRY(file->set_size(MirroredRecord::kSizeBytes));
  const MirroredRecord record(*file, RecordKind::kLockEpoch);
  LockEpochRecord value = record.read_value<LockEpochRecord>().value_or(LockEpochRecord());
  value.lock_epoch = std::max(value.lock_epoch, lock_epoch);
  if (is_rollback) value.rollback_epoch = lock_epoch;
  PAGEPOOL_TRY(record.write_value(value));
  return is_missing ? commit_staged_file(path) : Status();
}

}  // namespace

Result<std::uint64_t> prepare_lock_epoch(const DataPaths& paths, std::uint64_t start_epoch,
                                         bool is_group_member) {
  const Result<LockEpochRecord> stored = read_lock_epoch(paths);
  if (stored) return stored->lock_epoch;
  std::uint64_t lock_epoch = 0;
  if (stored.error().code != ErrorCode::kNotFound) {
    log_warning("SQLite connections from before this start fail: {}", stored.error().message);
    lock_epoch = get_start_lock_epoch(start_epoch);
  }
  if (is_group_member || lock_epoch != 0) PAGEPOOL_TRY(raise_lock_epoch(paths, lock_epoch));
  return lock_epoch;
}

std::uint64_t read_rollback_epoch(const DataPaths& paths) {
  return read_lock_epoch(paths).value_or(LockEpochRecord()).rollback_epoch;
}

Status raise_lock_epoch(const DataPaths& paths, std::uint64_t lock_epoch, bool is_rollback) {
  return run_with_reserve(paths, [&] { return write_lock_epoch(paths, lock_epoch, is_rollback); });
}

}  // namespace pagepool
