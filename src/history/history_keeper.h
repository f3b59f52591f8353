#pragma once

#include <memory>
#include <optional>
#include <string>

#include "layout/shared_state.h"
#include "platform/retried_task.h"
#include "storage/data_paths.h"
#include "storage/manifest.h"

namespace pagepool {

// Adds the resize that committed `record` to the history file, if a crash prevented that. Call it
// before replacing the record, while no coordinator runs.
Status record_last_commit(const DataPaths& paths, const PoolRecord& record);

// Keeps HistoryState and the history file equal, and adds the supervisor's kills to both.
class HistoryKeeper {
 public:
  HistoryKeeper(const SharedState& shared, const DataPaths& paths)
      : state_(shared.header->resize), history_(state_.history), paths_(paths) {}

  // Call it only once no thread of an earlier coordinator is left.
  void run_step();

  [[nodiscard]] bool is_loaded() const { return history_.is_loaded.load(); }
  [[nodiscard]] bool is_transferring() const { return task_ && task_->is_running(); }
  // Whether a requested resize's entry is not durable yet, although no write has failed.
  [[nodiscard]] bool is_resize_pending() const;
  // Returns why the last transfer failed, or nothing.
  [[nodiscard]] std::string get_last_error() const { return task_ ? task_->get_last_error() : ""; }

  [[nodiscard]] std::optional<HistoryEntry> find_request(const RequestId& request_id) const;

 private:
  struct LoadedFiles;

  void start_load();
  void finish_load();
  void copy_kills();
  void start_write();

  ResizeState& state_;
  HistoryState& history_;
  const DataPaths& paths_;
  std::optional<RetriedTask> task_;
  std::shared_ptr<LoadedFiles> loaded_files_;
  std::uint64_t written_resize_count_ = 0;  // Of the write in `task_`.
  std::uint64_t written_kill_count_ = 0;
  std::uint64_t written_automatic_count_ = 0;
};

}  // namespace pagepool
