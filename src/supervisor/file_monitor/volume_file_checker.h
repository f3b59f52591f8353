#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "layout/shared_state.h"
#include "storage/data_paths.h"
#include "supervisor/file_monitor/file_change.h"

namespace pagepool {

// What the files of the volume with one index are expected to be. A file_monitor leaves it to its
// successor in shared memory.
struct VolumeFileRecord {
  struct Entry {
    FileAttributes expected;
    bool was_short_at_start;  // Recovery has marked the missing pages as damaged.
    // Checkpoints may have gone to another file or been cut off, so undoing it is not enough.
    FileChange permanent_change;
  };

  Atomic<VolumeId> volume_id;            // Stored after `entries`.
  Atomic<std::uint32_t> creation_count;  // Of the VolumeSlot. Also stored after `entries`.
  std::array<Entry, 2> entries;          // The pages file and the checksum file.
};

// Checks the files of all volumes at a cost that does not depend on their number. Each call covers
// the next few volumes in turn and, if there are more, those that inotify has named.
class VolumeFileChecker {
 public:
  using Records = std::shared_ptr<VolumeFileRecord[]>;  // By volume index.

  // For the supervisor, before any volume can change. Its children share the result.
  static Result<Records> record_files(const SharedState& shared, const DataPaths& paths);

  VolumeFileChecker(const SharedState& shared, const DataPaths& paths, const File& volume_directory,
                    Records records, Duration start_unix_time);

  // Returns the most severe finding. The first call covers every volume.
  [[nodiscard]] std::optional<FileFinding> check_volumes();
  // Writes the lost checksum files again. Call it once the writes have stopped.
  void rebuild_checksum_files();

 private:
  // These two return true if changes may have gone unnoticed.
  [[nodiscard]] bool start_notifications();
  [[nodiscard]] bool read_notifications();
  void check_volume(std::uint32_t index);
  Status repair_checksum_file(VolumeStatus volume, FileChange change);
  // Returns nothing if a volume operation has changed the volume meanwhile.
  [[nodiscard]] std::optional<std::array<FileChange, 2>> find_changes(VolumeStatus volume) const;
  // Reads the file version if the checksum file has been modified since the last call.
  [[nodiscard]] bool is_outdated(VolumeStatus volume);

  const SharedState& shared_;
  const DataPaths& paths_;
  const File& volume_directory_;
  Records records_;
  Duration start_unix_time_;
  std::map<std::uint32_t, Duration> verified_change_times_;  // Of checksum files, by volume index.
  FileDescriptor notifications_;
  bool has_warned_ = false;
  bool has_checked_all_ = false;
  std::uint32_t next_index_ = 0;
  std::set<VolumeId> pending_ids_;
  std::map<VolumeId, std::string> saved_messages_;
  std::set<VolumeId> unrepaired_ids_;  // Their errors have been logged.
  // By volume index: the findings that stop writes, and the others.
  std::array<std::map<std::uint32_t, FileFinding>, 2> findings_;
};

}  // namespace pagepool
