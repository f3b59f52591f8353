#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "history/history_keeper.h"
#include "pool/frame_holder.h"
#include "registry/participant.h"
#include "registry/pinned_memory.h"
#include "registry/waker.h"
#include "resize/activity.h"
#include "resize/drain_threads.h"
#include "resize/mapping_pacer.h"
#include "resize/predecessor_lock.h"
#include "resize/rollback_completion.h"
#include "resize/startup_population.h"

namespace pagepool {

// Takes one resize through its phases. Only the phase is in shared memory: each phase is a list of
// actions and activities that a successor repeats from the start.
class ResizeMachine {
 public:
  // Continues the published operation, if there is one. The arguments must outlive the machine.
  ResizeMachine(Participant& participant, Waker& waker, const DataPaths& paths,
                const PredecessorLock& lock, const HistoryKeeper& history);

  [[nodiscard]] const ResizeOperation& get_operation() const { return operation_; }
  [[nodiscard]] bool is_populating_after_start() const { return startup_population_.is_running(); }

  // Publishes `operation`, which is in its first phase, when the machine is idle.
  void start_operation(const ResizeOperation& operation);
  // Only before ResizePhase::kCommit.
  void start_rollback(const ResizeFailure& failure);
  // Makes the operation, if there is one, end soon: a grow or a shrink that waits for pins or a
  // checkpoint rolls back, and none is paced. `shortage` is the reason, as a clause.
  void preempt_operation(std::string_view shortage);
  // Leaves ResizePhase::kReply.
  void finish_operation() { enter_phase(ResizePhase::kIdle); }

  // Advances until ResizePhase::kReply. Returns how long the coordinator can sleep.
  [[nodiscard]] Duration run_step();

 private:
  struct PlannedActivity {
    const char* name;
    std::function<std::unique_ptr<Activity>()> create_activity;  // Returns null for an action.
  };

  [[nodiscard]] Duration run_idle_step();
  [[nodiscard]] Duration advance_operation();
  void enter_phase(ResizePhase phase);
  // `is_continued` means that a predecessor has begun the phase.
  void plan_phase(bool is_continued = false);
  void plan_grow(bool is_continued);
  void plan_drain();
  void plan_barrier(BarrierKind kind, std::uint32_t extent_count);
  void plan_commit();
  void plan_release(ExtentRange extents);
  void plan_revocation();
  void plan_rollback();
  void plan_grow_rollback();
  void plan_record();
  void add_manifest_write(std::function<void(PoolRecord&)> update_record);

  void add_action(std::function<void()> action);
  void add_wait(const char* name, std::function<bool()> is_complete);
  template <typename ActivityType, typename... Arguments>
  void add_activity(const char* name, Arguments... arguments);
  void add_predecessor_wait();

  void handle_timeout();
  void publish_commit();
  void lower_usable_size();
  void record_outcome();
  void publish_progress(const char* activity_name, const ActivityState& state);
  void handle_denied_kills(ActivityState& state);
  [[nodiscard]] ResizeFailure describe_timeout() const;
  [[nodiscard]] FrameIndex get_first_frame() const;
  [[nodiscard]] FrameIndex get_old_frame_count() const;
  [[nodiscard]] FrameIndex get_usable_frame_count() const;
  [[nodiscard]] ExtentRange get_removed_extents() const;

  Participant& participant_;
  const SharedState& shared_;
  ResizeState& state_;
  Waker& waker_;
  const DataPaths& paths_;
  const PredecessorLock& lock_;
  const HistoryKeeper& history_;
  FrameHolder holder_;
  MappingPacer mapping_pacer_;
  StartupPopulation startup_population_;
  RollbackCompletion rollback_completion_{participant_, waker_, mapping_pacer_};

  ResizeOperation operation_;           // Equal to the published one between steps.
  std::deque<PlannedActivity> plan_;    // The rest of the phase.
  std::unique_ptr<Activity> activity_;  // The first element of `plan_`, once it has started.
  bool has_predecessor_drain_threads_ = has_drain_threads(shared_);
  bool waits_for_pins_ = false;
  // Set once a rollback has stopped waiting for a process or the log: the huge pages of held
  // frames.
  std::optional<HugePageSet> stalled_process_pages_;
  TimePoint wait_start_time_ = TimePoint::max();  // Of the current wait for other processes.
};

}  // namespace pagepool
