#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

#include "base/units.h"
#include "platform/file.h"

namespace pagepool {

// The I/O of a killed process holds its locks for as long as the disk takes to complete it.
inline constexpr Duration kFileLockTimeout = std::chrono::minutes(5);

// Takes the exclusive lock `lock_index` of `file`, or returns kTimeout.
Status wait_for_lock(const File& file, std::uint32_t lock_index = 0,
                     Duration timeout = kFileLockTimeout);

// Writes and syncs. A failed sync may have discarded the data, so each retry writes it again.
Status write_durably(const File& file, std::uint64_t offset_bytes,
                     std::span<const std::byte> bytes);

// Writes, syncs and reads back. Another process's sync can fail and discard the write before the
// sync here, which then succeeds.
Status write_and_verify(const File& file, std::uint64_t offset_bytes,
                        std::span<const std::byte> blocks);

Status sync_directory(const std::string& path);

// A new file is written under this name until it is complete.
[[nodiscard]] inline std::string get_staging_path(const std::string& path) { return path + ".new"; }

// Renames get_staging_path(path) to `path` and syncs the directory.
Status commit_staged_file(const std::string& path);

// Creates `path` and its missing parents, and syncs the directories that gained an entry.
Status create_directory_durably(const std::string& path);

[[nodiscard]] std::string get_parent_directory(const std::string& path);

}  // namespace pagepool
