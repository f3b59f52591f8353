#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <span>
#include <string>

#include "platform/file_descriptor.h"

namespace pagepool {

struct OpenFile {
  std::string path;
  FileDescriptor descriptor;
  ino_t inode = 0;
  std::uint64_t power_loss_count = 0;  // At the time of open(). A later loss revokes the file.
};

// Files in the working directory, with a model of a volatile write cache: a write is visible at
// once, and the previous contents of its sectors are kept until a sync. A new directory entry is
// volatile until its directory is synced. Sizes, renames and removals are durable at once.
//
// Thread-safe. Paths start with "/". Results are a byte count, 0 or a negative errno.
class VolatileDisk {
 public:
  int open_file(OpenFile& file, int flags, mode_t mode);
  int read_file(const OpenFile& file, std::span<char> buffer, off_t offset_bytes);
  int write_file(const OpenFile& file, std::span<const char> buffer, off_t offset_bytes,
                 bool is_durable);
  int sync_file(const OpenFile& file);
  void discard_unsynced_data(const OpenFile& file);
  // From now on, both of these apply to every file. A durable write still covers only itself.
  void share_flushes();

  int create_directory(const std::string& path, mode_t mode);
  int sync_directory(const std::string& path);
  // Runs `system_call`, which returns -1 and sets errno on failure, unless the power is off.
  int change_metadata(const std::function<int()>& system_call);

  // `seed` selects the share of volatile sectors and entries that is lost, and which ones.
  void cut_power(std::uint64_t seed);
  void restore_power();

 private:
  static constexpr off_t kSectorSizeBytes = 512;

  struct UnsyncedFile {
    FileDescriptor descriptor;
    std::map<off_t, std::array<char, kSectorSizeBytes>> durable_sectors;  // By offset.
  };

  static void revert_sectors(const UnsyncedFile& file, const std::function<bool()>& is_lost);
  [[nodiscard]] bool is_revoked(const OpenFile& file) const {
    return file.power_loss_count != power_loss_count_;
  }

  std::mutex mutex_;
  bool has_power_ = true;
  bool shares_flushes_ = false;
  std::uint64_t power_loss_count_ = 0;
  std::map<ino_t, UnsyncedFile> unsynced_files_;
  std::set<std::string> unsynced_entries_;
};

// Returns the path in the working directory for a path below the mount point.
inline std::string get_backing_path(const std::string& path) { return "." + path; }

}  // namespace pagepool
