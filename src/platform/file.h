#pragma once

#include <fcntl.h>

#include <cerrno>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "platform/file_descriptor.h"

namespace pagepool {

struct FileRange {
  [[nodiscard]] std::uint64_t get_end_bytes() const { return offset_bytes + size_bytes; }

  std::uint64_t offset_bytes = 0;
  std::uint64_t size_bytes = 0;
};

// Of a file system.
struct DiskSpace {
  std::uint64_t free_bytes = 0;   // What an unprivileged user can still allocate.
  std::uint64_t total_bytes = 0;  // The free and the used space, without what is reserved for root.
};

[[nodiscard]] inline bool is_full_disk_errno(int system_errno) {
  return system_errno == ENOSPC || system_errno == EDQUOT;
}

// An open file or directory. Transfers and syncs block, so a server process calls them only in a
// BackgroundTask. Storage code uses no other file system interface, so that it can be simulated.
class File {
 public:
  File() = default;
  File(FileDescriptor descriptor, std::string path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  // `flags` are those of open(2). A created file gets exactly `permissions`, whatever the umask.
  static Result<File> open_path(const std::string& path, int flags, unsigned permissions = 0600);
  // Opens an existing file in this directory.
  Result<File> open_child(const std::string& name, int flags) const;

  // Fills `buffer`; reaching the end of the file first is kCorruption.
  Status read_at(std::uint64_t offset_bytes, std::span<std::byte> buffer) const;
  Status write_at(std::uint64_t offset_bytes, std::span<const std::byte> buffer) const;
  // Makes the contents and size of a file, or the entries of a directory, durable.
  Status sync_data() const;
  // Reserves disk space for the range and extends the file to include it.
  Status allocate_range(std::uint64_t offset_bytes, std::uint64_t size_bytes) const;
  // Frees the disk space of the range and keeps the file's size.
  Status deallocate_range(std::uint64_t offset_bytes, std::uint64_t size_bytes) const;
  Result<DiskSpace> get_disk_space() const;
  Status set_size(std::uint64_t size_bytes) const;
  Result<std::uint64_t> get_size() const;

  // Locks belong to the open file description. The kernel releases them when its last descriptor
  // is closed and its last asynchronous I/O has ended. Each `lock_index` is an independent lock.
  enum class LockMode : std::uint8_t { kShared, kExclusive };
  Result<bool> try_lock(LockMode mode, std::uint32_t lock_index = 0) const;
  Result<bool> is_locked_by_others(std::uint32_t lock_index = 0) const;
  // Returns the index of one such lock from `min_lock_index` on.
  Result<std::optional<std::uint32_t>> find_lock_of_others(std::uint32_t min_lock_index) const;

  // See FileDescriptor::enable_guard().
  Status enable_guard() { return descriptor_.enable_guard(); }
  [[nodiscard]] bool is_lost() const { return descriptor_.is_lost(); }

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] int release_descriptor() { return descriptor_.release(); }
  [[nodiscard]] const std::string& get_path() const { return path_; }

 private:
  FileDescriptor descriptor_;
  std::string path_;  // For error messages.
};

// Creates the directory, with mode 0700, and its parents. An existing directory is no error.
Status create_directory(const std::string& path);
Result<std::vector<std::string>> list_directory(const std::string& path);
// A missing file is no error.
Status remove_file(const std::string& path);
Status rename_file(const std::string& old_path, const std::string& new_path);

}  // namespace pagepool
