#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "access/write_fence.h"
#include "checkpoint/volume_file_writer.h"
#include "platform/background_task.h"
#include "platform/clock.h"
#include "pool/node_reclaimer.h"
#include "pool/volume_table.h"
#include "registry/channels.h"
#include "storage/volume_store.h"

namespace pagepool {

// Runs volume operations, one at a time, in the checkpointer. Each is made durable in the catalog
// and then published. A truncation or deletion then waits for the writes in progress, clears the
// removed pages' entries, and frees their page table nodes and their disk space. A rename waits for
// the writes that were addressed to the old name.
class VolumeManager {
 public:
  VolumeManager(const SharedState& shared, Waker& waker, const DataPaths& paths,
                const VolumeFileWriter& checkpoint_writer);

  // Returns how long the checkpointer can sleep.
  Duration run_step();

  // Returns the volume whose files the checkpoint must leave alone, or 0.
  [[nodiscard]] VolumeId get_excluded_volume() const;

 private:
  enum class Stage : std::uint8_t {
    kIdle,
    kOpen,
    kPrepare,
    kCommit,
    kWorkerSteps,
    kFence,
    kClear,
    kRelease
  };

  Duration start_next_request();
  Status resolve_request(VolumeRequest& request, std::uint32_t& old_page_count);
  Duration start_commit();
  [[nodiscard]] std::function<Status()> make_commit_function();
  void handle_task_result(const Status& result);
  void publish_operation();
  void record_worker_steps();
  void start_fence();
  void clear_entries();
  void finish_operation(const Status& result);
  void start_task(Stage stage, std::function<Status()> function);

  const SharedState& shared_;
  VolumeOperationState& operation_;
  Waker& waker_;
  const DataPaths& paths_;
  const VolumeFileWriter& checkpoint_writer_;
  VolumeTable volume_table_;
  NodeReclaimer node_reclaimer_;
  ReadyChannels ready_channels_;
  std::deque<ChannelIndex> channel_queue_;
  std::unique_ptr<VolumeStore> store_;  // Belongs to the task while one is pending.
  BackgroundTask task_;
  Stage stage_ = Stage::kIdle;
  TimePoint retry_time_;
  bool may_be_committed_ = false;
  // The slot and step count of each worker that may have resolved the old name of a renamed volume.
  std::vector<std::pair<const ProcessSlot*, std::uint64_t>> worker_steps_;
  std::unique_ptr<WriteFence> write_fence_;
  std::uint64_t next_cleared_page_ = 0;
};

}  // namespace pagepool
