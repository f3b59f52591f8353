#pragma once

#include <memory>

#include "platform/file.h"
#include "platform/retried_task.h"
#include "storage/data_paths.h"
#include "storage/durable_file.h"

namespace pagepool {

// A killed coordinator's threads finish their system calls after its successor has started: a late
// hole punch could erase frames in use, and a late population could leak memory.
// Each coordinator takes this file lock before it starts such a
// thread. It is released once no thread of the process can run or is in such a call on memory. A
// late write to the manifest keeps the lock of its section.
class PredecessorLock {
 public:
  explicit PredecessorLock(const DataPaths& paths)
      : task_("wait for the previous coordinator",
              [file = file_, path = paths.get_manifest_path()]() -> Status {
                PAGEPOOL_ASSIGN(*file, File::open_path(path, O_RDWR));
                return wait_for_lock(*file, kLockIndex);
              }) {}

  // Returns whether the lock is held.
  bool poll_lock() { return is_held_ = is_held_ || task_.poll_success(); }

  [[nodiscard]] bool is_held() const { return is_held_; }

 private:
  static constexpr std::uint32_t kLockIndex = 64;  // Above those of the manifest's sections.

  std::shared_ptr<File> file_ = std::make_shared<File>();
  RetriedTask task_;
  bool is_held_ = false;
};

}  // namespace pagepool
