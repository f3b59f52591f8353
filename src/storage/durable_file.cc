#include "storage/durable_file.h"

#include <algorithm>

#include "base/log.h"
#include "platform/aligned_buffer.h"
#include "platform/clock.h"

namespace pagepool {
namespace {

constexpr Duration kLockPollInterval = std::chrono::milliseconds(2);
constexpr Duration kLockWarningDelay = std::chrono::seconds(5);
constexpr int kWriteAttemptCount = 3;

}  // namespace

Status wait_for_lock(const File& file, std::uint32_t lock_index, Duration timeout) {
  const TimePoint start_time = get_time();
  bool has_warned = false;
  while (true) {
    PAGEPOOL_ASSIGN(const bool is_locked, file.try_lock(File::LockMode::kExclusive, lock_index));
    if (is_locked) return {};
    const Duration elapsed = get_time() - start_time;
    if (elapsed >= timeout) {
      return make_error(ErrorCode::kTimeout,
                        "cannot lock '{}' within {}: another process or its I/O holds the lock",
                        file.get_path(), format_duration(timeout));
    }
    if (elapsed >= kLockWarningDelay && !std::exchange(has_warned, true)) {
      log_warning("waiting for another process or its I/O to unlock '{}'", file.get_path());
    }
    sleep_for(kLockPollInterval);
  }
}

Status write_durably(const File& file, std::uint64_t offset_bytes,
                     std::span<const std::byte> bytes) {
  Status status;
  for (int attempt = 0; attempt < kWriteAttemptCount; ++attempt) {
    status = file.write_at(offset_bytes, bytes);
    if (status) status = file.sync_data();
    if (status) break;
  }
  return status;
}

Status write_and_verify(const File& file, std::uint64_t offset_bytes,
                        std::span<const std::byte> blocks) {
  const AlignedBuffer stored_blocks(blocks.size());
  for (int attempt = 0; attempt < kWriteAttemptCount; ++attempt) {
    PAGEPOOL_TRY(write_durably(file, offset_bytes, blocks));
    if (file.read_at(offset_bytes, stored_blocks.get_bytes()) &&
        std::ranges::equal(blocks, stored_blocks.get_bytes()))
      return {};
  }
  return make_system_error(EIO, "cannot read back the record at offset {} of '{}'", offset_bytes,
                           file.get_path());
}

Status sync_directory(const std::string& path) {
  PAGEPOOL_ASSIGN(const File directory, File::open_path(path, O_RDONLY | O_DIRECTORY));
  return directory.sync_data();
}

Status commit_staged_file(const std::string& path) {
  PAGEPOOL_TRY(rename_file(get_staging_path(path), path));
  return sync_directory(get_parent_directory(path));
}

Status create_directory_durably(const std::string& path) {
  const Result<File> existing = File::open_path(path, O_RDONLY | O_DIRECTORY);
  const std::string parent = get_parent_directory(path);
  if (existing) {
    // Its creator may have been killed before the sync. One without read access was another user.
    Status synced = sync_directory(parent);
    return synced || synced.error().code == ErrorCode::kPermissionDenied ? Status() : synced;
  }
  if (existing.error().code != ErrorCode::kNotFound || parent == path) {
    return Failure(existing.error());
  }
  PAGEPOOL_TRY(create_directory_durably(parent));
  PAGEPOOL_TRY(create_directory(path));
  return sync_directory(parent);
}

std::string get_parent_directory(const std::string& path) {
  const std::size_t separator_index = path.rfind('/', path.find_last_not_of('/'));
  if (separator_index == std::string::npos) return ".";
  return separator_index == 0 ? "/" : path.substr(0, separator_index);
}

}  // namespace pagepool
