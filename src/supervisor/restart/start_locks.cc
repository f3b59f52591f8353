#include "supervisor/restart/start_locks.h"

#include <unistd.h>

#include "pool/volume_table.h"
#include "recovery/instance_directory.h"
#include "replication/membership/member_identity.h"
#include "storage/instance_files.h"
#include "storage/segment_files.h"

namespace pagepool {
namespace {

// The manifest has a lock for each of its sections, for the coordinator and for removals.
constexpr std::uint32_t kManifestLockCount = 66;

Status check_file_is_unlocked(const File& file, std::uint32_t lock_index) {
  PAGEPOOL_ASSIGN(const bool is_locked, file.is_locked_by_others(lock_index));
  if (!is_locked) return {};
  return make_error(ErrorCode::kBusy, "a killed process or its I/O has not released '{}'",
                    file.get_path());
}

// The children share the supervisor's open file description, so their lock shows only once the
// supervisor has another one. Both are locked throughout, and later children inherit the new one.
Status check_writer_lock(const File& writer_lock) {
  PAGEPOOL_TRY(writer_lock.try_lock(File::LockMode::kShared, kWriterLockIndex));
  PAGEPOOL_ASSIGN(
      const File reopened,
      File::open_path(fmt::format("/proc/self/fd/{}", writer_lock.get_descriptor()), O_RDWR));
  PAGEPOOL_TRY(reopened.try_lock(File::LockMode::kShared, kWriterLockIndex));
  if (::dup3(reopened.get_descriptor(), writer_lock.get_descriptor(), O_CLOEXEC) < 0)
    return make_system_error(errno, "cannot reopen '{}'", writer_lock.get_path());
  return check_file_is_unlocked(writer_lock, kWriterLockIndex);
}

Status check_segments_are_unlocked(const DataPaths& paths, const SharedState& shared) {
  const StoreRoot root = shared.header->store.recorded_root.load();
  SegmentFiles files(paths, shared.get_config().geometry);
  for (const bool is_in_log_file : {false, true}) {
    const SegmentNumber count = is_in_log_file ? root.log_segment_count : root.segment_count;
    for (SegmentNumber number = 0; number < count; ++number) {
      if (!files.is_locked({number, is_in_log_file}).value_or(false)) continue;
      return make_error(ErrorCode::kBusy, "a killed process or its I/O has not released '{}'",
                        files.get_path({number, is_in_log_file}));
    }
  }
  return {};
}

}  // namespace

Status check_start_locks(const RunningInstance& instance) {
  PAGEPOOL_TRY(check_writer_lock(instance.storage.writer_lock));
  const DataPaths& paths = instance.storage.paths;
  const bool has_segments = instance.storage.record.has_feature(TestFeature::kSegments);
  if (has_segments) PAGEPOOL_TRY(check_segments_are_unlocked(paths, instance.shared));
  std::vector<std::string> locked_paths = list_required_files(paths, has_segments);
  locked_paths.insert(locked_paths.end(), {paths.witness_path, paths.get_terms_path(),
                                           get_identity_path(paths.data_directory)});
  for (const VolumeInfo& volume : VolumeTable(instance.shared).list_volumes()) {
    if (has_segments) break;
    locked_paths.push_back(paths.get_pages_path(volume.id));
    locked_paths.push_back(paths.get_checksums_path(volume.id));
  }
  for (const std::string& path : locked_paths) {
    const Result<File> file = File::open_path(path, O_RDONLY);
    const std::uint32_t lock_count = path == paths.get_manifest_path() ? kManifestLockCount : 1;
    for (std::uint32_t index = 0; file && index < lock_count; ++index)
      PAGEPOOL_TRY(check_file_is_unlocked(*file, index));
  }
  return {};
}

}  // namespace pagepool
