#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "access/read_engines.h"
#include "layout/shared_state.h"
#include "platform/file.h"

namespace pagepool {

// The volume files that one PageFetcher has open. `store.N` counts as the file of the volume id
// N, which no volume has.
//
// An open can read the directory and the inode, and the last close of a deleted file waits for the
// file system's journal. A worker has other clients, so it leaves both to its IoEngine.
class VolumeFileCache {
 public:
  struct FinishedOpen {
    VolumeId volume_id = 0;
    std::shared_ptr<File> file;  // Null after a failure.
    int system_errno = 0;
  };

  // `engines` is used only for Role::kWorker, and must have one from its first open_file() on.
  VolumeFileCache(const SharedState& shared, const File& directory, Role role, ReadEngines& engines)
      : shared_(shared), directory_(directory), role_(role), engines_(engines) {}

  // Returns null if finish_request() will report the result.
  Result<std::shared_ptr<File>> open_file(VolumeId volume_id);
  void release_file(VolumeId volume_id, std::shared_ptr<File>&& reference);

  [[nodiscard]] static bool owns_request(const IoCompletion& completion) {
    return completion.tag >= kCloseTag;
  }
  std::optional<FinishedOpen> finish_request(const IoCompletion& completion);

 private:
  struct PendingOpen {
    std::string name;
    Lsn restart_lsn = 0;
  };

  // An open has this tag plus its volume id.
  static constexpr std::uint64_t kCloseTag = std::uint64_t{1} << 63;

  void enqueue_open(VolumeId volume_id);
  bool free_descriptors(int system_errno);
  Result<std::shared_ptr<File>> add_file(VolumeId volume_id, File file);
  void release_files();

  const SharedState& shared_;
  const File& directory_;
  Role role_;
  ReadEngines& engines_;
  std::map<VolumeId, std::shared_ptr<File>> files_;
  Lsn restart_lsn_ = 0;  // Of StreamState, when those were opened.
  std::map<VolumeId, PendingOpen> pending_opens_;
};

}  // namespace pagepool
