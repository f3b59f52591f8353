#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "access/write_fence.h"
#include "checkpoint/catalog_writer.h"
#include "checkpoint/spare_space.h"
#include "checkpoint/volume_file_writer.h"
#include "platform/background_task.h"
#include "platform/clock.h"
#include "pool/node_reclaimer.h"
#include "pool/volume_table.h"
#include "registry/channels.h"
#include "storage/volume_ids.h"

namespace pagepool {

// Runs volume operations, one at a time, in the checkpointer. A creation or extension first
// allocates its disk space, if necessary from the spare file, and a primary has its standbys do the
// same. The wal_writer then orders, logs and publishes the operation's record. After that a
// truncation or deletion clears the removed pages' entries, and frees their page table nodes and
// their disk space. A rename waits for the writes that were addressed to the old name.
class VolumeManager {
 public:
  VolumeManager(const SharedState& shared, Waker& waker, const DataPaths& paths,
                const VolumeFileWriter& checkpoint_writer, CatalogWriter& catalog_writer,
                SpareSpace& spare);

  // Returns how long the checkpointer can sleep.
  Duration run_step();

  // Returns the volume whose files the checkpoint must leave alone, or 0.
  [[nodiscard]] VolumeId get_excluded_volume() const;

 private:
  enum class Stage : std::uint8_t {
    kIdle,
    kReserve,
    kAllocate,
    kReclaim,
    kStandbys,
    kLog,
    kWorkerSteps,
    kFence,
    kClear,
    kRelease,
    kDiscard  // Frees a preallocation, between two operations.
  };

  Duration advance_stage();
  Duration start_next_request();
  Result<VolumeRecord> make_record(const VolumeRequest& request);
  Result<VolumeRecord> load_current_record(const VolumeRequest& request);
  Result<VolumeRecord> make_replicated_record(const VolumeRequest& request);
  [[nodiscard]] bool is_creation() const;
  [[nodiscard]] ChecksumBlockRange get_added_blocks() const;
  [[nodiscard]] std::uint64_t count_added_bytes() const;
  Duration reserve_space();
  void start_allocation();
  [[nodiscard]] bool try_reclaim_space();
  void finish_allocation();
  Duration wait_for_standbys();
  void withdraw_preallocation_request();
  [[nodiscard]] bool needs_preallocation() const;
  void discard_preallocation();
  void submit_record();
  void handle_log_result();
  void mark_record_applied();
  [[nodiscard]] Error describe_log_failure() const;
  void record_worker_steps();
  void clear_entries();
  void start_release(const VolumeRecord& volume, Stage stage = Stage::kRelease);
  void cancel_operation(const Error& error);
  void finish_operation(const Status& result);
  void start_task(Stage stage, std::function<Status()> function);

  const SharedState& shared_;
  VolumeOperationState& operation_;
  Waker& waker_;
  const DataPaths& paths_;
  const VolumeFileWriter& checkpoint_writer_;
  CatalogWriter& catalog_writer_;
  SpareSpace& spare_;
  VolumeTable volume_table_;
  VolumeIds volume_ids_;
  NodeReclaimer node_reclaimer_;
  ReadyChannels ready_channels_;
  std::deque<ChannelIndex> channel_queue_;
  BackgroundTask task_;
  Stage stage_ = Stage::kIdle;
  std::uint32_t reclaim_count_ = 0;  // Of the current operation.
  bool can_reclaim_ = false;         // When its last allocation began.
  TimePoint reclaim_deadline_;
  // The size for which this process has preallocated. A successor trusts no earlier allocation.
  std::optional<VolumeStatus> preallocation_;
  Status result_;  // The reply that follows Stage::kRelease.
  // The slot and step count of each worker that may have resolved the old name of a renamed volume.
  std::vector<std::pair<const ProcessSlot*, std::uint64_t>> worker_steps_;
  std::unique_ptr<WriteFence> write_fence_;
  std::uint64_t next_cleared_page_ = 0;
};

}  // namespace pagepool
