#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "access/write_fence.h"
#include "platform/clock.h"
#include "pool/node_reclaimer.h"
#include "pool/volume_table.h"
#include "registry/channels.h"
#include "storage/volume_ids.h"
#include "volumes/volume_space.h"

namespace pagepool {

// Runs volume operations, one at a time, in the checkpointer. A creation or extension first
// allocates its disk space, and a primary has its standbys do the
// same. The wal_writer then orders, logs and publishes the operation's record. After that a
// truncation or deletion clears the removed pages' entries, and frees their page table nodes and
// their disk space. A rename waits for the writes that were addressed to the old name.
class VolumeManager {
 public:
  VolumeManager(const SharedState& shared, Waker& waker, VolumeSpace& space);

  // Returns how long the checkpointer can sleep.
  Duration run_step();

 private:
  enum class Stage : std::uint8_t {
    kIdle,
    kAllocate,
    kStandbys,
    kLog,
    kWorkerSteps,
    kFence,
    kClear,
    kRelease,
    kDiscard  // Frees a preallocation, between two operations.
  };

  Duration start_next_request();
  Result<VolumeRecord> make_record(const VolumeRequest& request);
  Result<VolumeRecord> load_current_record(const VolumeRequest& request);
  Result<VolumeRecord> make_replicated_record(const VolumeRequest& request);
  Duration allocate_space();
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
  Duration release_space();
  void cancel_operation(const Error& error);
  void finish_operation(const Status& result);

  const SharedState& shared_;
  VolumeOperationState& operation_;
  Waker& waker_;
  VolumeSpace& space_;
  VolumeTable volume_table_;
  VolumeIds volume_ids_;
  NodeReclaimer node_reclaimer_;
  ReadyChannels ready_channels_;
  std::deque<ChannelIndex> channel_queue_;
  Stage stage_ = Stage::kIdle;
  VolumeRecord released_volume_;  // The state to which Stage::kRelease or kDiscard returns.
  // The size for which this process has preallocated. A successor trusts no earlier allocation.
  std::optional<VolumeStatus> preallocation_;
  Status result_;  // The reply that follows Stage::kRelease.
  // The slot and step count of each worker that may have resolved the old name of a renamed volume.
  std::vector<std::pair<const ProcessSlot*, std::uint64_t>> worker_steps_;
  std::unique_ptr<WriteFence> write_fence_;
  std::uint64_t next_cleared_page_ = 0;
};

}  // namespace pagepool
