#include "resize/resize_machine.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/failpoint.h"
#include "base/log.h"
#include "pool/free_frames.h"
#include "registry/barrier.h"
#include "resize/barrier_wait.h"
#include "resize/checkpoint_wait.h"
#include "resize/drain.h"
#include "resize/kill_requests.h"
#include "resize/outcome.h"
#include "resize/populate_activity.h"
#include "resize/release_activity.h"
#include "resize/retained_memory.h"
#include "storage/manifest.h"

namespace pagepool {
namespace {

using enum ResizePhase;

// A stalled history file delays a reply by at most this. The id of a commit is in the manifest.
constexpr Duration kMaxHistoryWait = std::chrono::seconds(1);
constexpr Duration kMaxRevocationWait = std::chrono::milliseconds(40);
// The least time that a shrink gets to kill the holders of pins and reach its commit.
constexpr Duration kMinPinKillTimeout = std::chrono::seconds(5);
constexpr std::string_view kCheckpointActivity = "checkpoint";

class ConditionWait : public Activity {
 public:
  explicit ConditionWait(std::function<bool()> is_complete)
      : is_complete_(std::move(is_complete)) {}

  ActivityState run_step() override { return {.is_complete = is_complete_()}; }

 private:
  std::function<bool()> is_complete_;
};

ResizePhase get_next_phase(const ResizeOperation& operation) {
  const ResizePhase phase = operation.phase;
  if (operation.is_grow() && phase == kSwitchBarrier) return kPrepare;
  if (operation.is_grow() && phase == kPrepare) return kCommit;
  return phase == kRelease ? kRecord : static_cast<ResizePhase>(static_cast<int>(phase) + 1);
}

// Returns the value of ResizeState::requested_extent_count after the commit.
std::uint32_t get_new_requested_count(const ResizeOperation& operation) {
  return operation.is_automatic() &&
                 operation.target_extent_count < operation.requested_extent_count
             ? operation.requested_extent_count
             : 0;
}

// The next start takes the extents below both the usable and the committed size for populated. The
// rollback of a grow of a partly populated pool can include some.
ExtentRange exclude_adoptable_extents(const SharedState& shared, ExtentRange extents) {
  const std::uint32_t committed_count = shared.header->barrier.committed.load().extent_count;
  const std::uint32_t adoptable_count =
      std::min(committed_count, shared.header->mapping.usable_extent_count.load());
  return {std::clamp(adoptable_count, extents.first, extents.end), extents.end};
}

}  // namespace

ResizeMachine::ResizeMachine(Participant& participant, Waker& waker, const DataPaths& paths,
                             const PredecessorLock& lock, const HistoryKeeper& history)
    : participant_(participant),
      shared_(participant.get_shared_state()),
      state_(shared_.header->resize),
      waker_(waker),
      paths_(paths),
      lock_(lock),
      history_(history),
      holder_(participant),
      mapping_pacer_(shared_, waker),
      startup_population_(participant, mapping_pacer_),
      operation_(state_.operation.load()) {
  if (operation_.phase == kIdle) return;
  log_info("continuing a resize in phase {}", get_phase_name(operation_.phase));
  plan_phase(/*is_continued=*/true);
}

void ResizeMachine::start_operation(const ResizeOperation& operation) {
  rollback_completion_.discard_progress();
  operation_ = operation;
  operation_.start_time = operation_.phase_start_time = get_time();
  operation_.first_kill_position = state_.kills.get_count();
  operation_.history_position = state_.history.count_outcomes();
  state_.operation.store(operation_);
  if (operation_.is_hurried) shared_.header->pacing.has_memory_pressure.store(true);
  PAGEPOOL_FAILPOINT("coordinator.after_accept");
  plan_phase();
}

void ResizeMachine::start_rollback(const ResizeFailure& failure) {
  PAGEPOOL_CHECK(operation_.is_reversible(), "phase={}", get_phase_name(operation_.phase));
  operation_.set_failure(failure.reason_code, failure.reason);
  enter_phase(kRollback);
}

void ResizeMachine::preempt_operation(std::string_view shortage) {
  if (operation_.phase == kIdle || operation_.cause == ResizeCause::kMemoryPressure) return;
  if (!std::exchange(operation_.is_hurried, true)) state_.operation.store(operation_);
  shared_.header->pacing.has_memory_pressure.store(true);
  if (!operation_.is_reversible()) return;
  if (operation_.is_grow()) {
    start_rollback({ReasonCode::kInsufficientMemory,
                    fmt::format("{}; free memory or request a smaller size", shortage)});
  } else if (waits_for_pins_ || (!plan_.empty() && plan_.front().name == kCheckpointActivity)) {
    start_rollback(
        {ReasonCode::kMemoryPressure,
         fmt::format("it was waiting for {} when {}; repeat it after the automatic shrink",
                     waits_for_pins_ ? "pins" : "its checkpoint", shortage)});
  }
}

void ResizeMachine::enter_phase(ResizePhase phase) {
  plan_.clear();
  waits_for_pins_ = false;
  stalled_process_pages_.reset();
  wait_start_time_ = TimePoint::max();
  const TimePoint now = get_time();
  operation_.phase_durations.at(static_cast<std::size_t>(operation_.phase)) =
      now - std::exchange(operation_.phase_start_time, now);
  operation_.phase = phase;
  if (phase == kIdle) operation_.is_hurried = false;
  state_.operation.store(operation_);
  plan_phase();
}

Duration ResizeMachine::run_step() {
  const Duration sleep_duration = advance_operation();
  return std::min(sleep_duration, mapping_pacer_.run_step());
}

Duration ResizeMachine::run_idle_step() {
  const Duration sleep_duration = startup_population_.run_step();
  return startup_population_.is_running()
             ? sleep_duration
             : std::min(sleep_duration, rollback_completion_.run_step());
}

Duration ResizeMachine::advance_operation() {
  if (operation_.phase == kIdle && lock_.is_held()) return run_idle_step();
  if (operation_.phase == kIdle || operation_.phase == kReply) return Duration::max();
  if (operation_.phase != kRecord && !startup_population_.stop_threads()) return kPollInterval;
  if (has_predecessor_drain_threads_) {
    if (!lock_.is_held()) return kPollInterval;
    reclaim_drain_frames(shared_);
    has_predecessor_drain_threads_ = false;
  }
  if (operation_.is_reversible() && get_time() - operation_.start_time >= operation_.timeout) {
    handle_timeout();
  }
  while (!activity_ && !plan_.empty()) {
    activity_ = plan_.front().create_activity();
    if (!activity_) plan_.pop_front();
  }
  if (!activity_) {
    enter_phase(get_next_phase(operation_));
    return Duration::zero();
  }
  ActivityState state = activity_->run_step();
  if (state.populated_extent_count != 0) {
    operation_.populated_extent_count += state.populated_extent_count;
    state_.operation.store(operation_);
  }
  waits_for_pins_ = state.waits_for_pins;
  if (!state.waiting_slots.empty() || wait_start_time_ != TimePoint::max()) {
    mark_blocking_slots(shared_, state.waiting_slots);
  }
  if (!state.failure) handle_denied_kills(state);
  publish_progress(plan_.front().name, state);
  if (state.failure) {
    start_rollback(*state.failure);
  } else if (state.is_complete) {
    activity_.reset();
    plan_.pop_front();
  } else {
    return state.sleep_duration;
  }
  return Duration::zero();
}

void ResizeMachine::handle_timeout() {
  if (waits_for_pins_ && state_.progress.load().waiting_process_count == 0) {
    return start_rollback(
        {ReasonCode::kPinTimeout,
         fmt::format("at timeout={}, pins from before the server's last start kept over a quarter "
                     "of the removed memory; unpin those pages, or end their processes",
                     format_duration(operation_.timeout))});
  }
  if (waits_for_pins_ && shared_.get_config().pin_timeout_action == PinTimeoutAction::kRefuse) {
    return start_rollback(
        {ReasonCode::kPinTimeout,
         fmt::format("at timeout={}, pins kept over a quarter of the removed memory; use "
                     "--pin-timeout-action kill, or unpin the pages of pid {}",
                     format_duration(operation_.timeout),
                     fmt::join(state_.progress.load().get_waiting_pids(), " "))});
  }
  if (!waits_for_pins_ || operation_.kills_pin_holders || operation_.timeout < kMinPinWait)
    return start_rollback(describe_timeout());
  operation_.kills_pin_holders = true;
  operation_.timeout += std::max(operation_.timeout, kMinPinKillTimeout);
  state_.operation.store(operation_);
}

void ResizeMachine::add_action(std::function<void()> action) {
  plan_.push_back({"", [action = std::move(action)] {
                     action();
                     return nullptr;
                   }});
}

template <typename ActivityType, typename... Arguments>
void ResizeMachine::add_activity(const char* name, Arguments... arguments) {
  plan_.push_back({name, [... arguments = std::move(arguments)] {
                     return std::make_unique<ActivityType>(arguments...);
                   }});
}

void ResizeMachine::add_wait(const char* name, std::function<bool()> is_complete) {
  add_activity<ConditionWait>(name, std::move(is_complete));
}

void ResizeMachine::add_predecessor_wait() {
  if (!lock_.is_held()) add_wait("wait_for_predecessor", [this] { return lock_.is_held(); });
}

FrameIndex ResizeMachine::get_first_frame() const {
  return shared_.get_config().get_frame_count(operation_.get_changed_extents().first);
}

FrameIndex ResizeMachine::get_old_frame_count() const {
  return shared_.get_config().get_frame_count(operation_.old_usable_extent_count);
}

FrameIndex ResizeMachine::get_usable_frame_count() const {
  return shared_.get_config().get_frame_count(shared_.header->mapping.usable_extent_count.load());
}

// For a shrink or the rollback of a grow. They include the extents that an earlier rollback kept.
ExtentRange ResizeMachine::get_removed_extents() const {
  const ExtentRange extents = operation_.get_changed_extents();
  const std::uint32_t mapped_count = shared_.header->mapping.bounds.load().max_extent_count;
  return {extents.first, std::max(extents.end, mapped_count)};
}

void ResizeMachine::plan_phase(bool is_continued) {
  // What the previous phase or coordinator asked of the supervisor no longer applies.
  state_.is_barrier_due.store(false);
  // A successor would need another kMinPinWait of the extended timeout to repeat a kill request.
  if (!is_continued || operation_.phase != kPrepare) request_kills(shared_, {});
  mark_blocking_slots(shared_, {});
  switch (operation_.phase) {
    case kPrepare:
      add_action([this] {
        // Paused processes resume here.
        if (operation_.is_grow())
          publish_barrier(shared_, BarrierKind::kNone, operation_.target_extent_count);
        PAGEPOOL_FAILPOINT("coordinator.prepare");
      });
      return operation_.is_grow() ? plan_grow(is_continued) : plan_drain();
    case kStartBarrier:
      return plan_barrier(BarrierKind::kStart, operation_.old_size.extent_count);
    case kSwitchBarrier:
      return plan_barrier(BarrierKind::kSwitch, operation_.target_extent_count);
    case kCommit:
      return plan_commit();
    case kRelease:
      add_action([] { PAGEPOOL_FAILPOINT("coordinator.release"); });
      if (operation_.is_grow()) return;
      plan_release(get_removed_extents());
      return plan_revocation();
    case kRollback:
      return plan_rollback();
    case kRecord:
      return plan_record();
    case kReply:
    case kIdle:
      return;
  }
}

void ResizeMachine::plan_grow(bool is_continued) {
  // The memory checks cannot tell what a predecessor left incomplete, so that is released first.
  if (is_continued || operation_.request.is_resumed)
    plan_release(exclude_usable_extents(shared_, operation_.get_unpopulated_extents()));
  add_predecessor_wait();
  add_activity<PopulateActivity>("populate", std::ref(shared_), std::ref(mapping_pacer_),
                                 std::ref(operation_), is_continued);
}

void ResizeMachine::plan_drain() {
  // kills_pin_holders shows that a predecessor has completed the checkpoint.
  if (shared_.get_config().drain_mode == DrainMode::kCheckpoint && !operation_.kills_pin_holders &&
      !operation_.is_automatic()) {
    add_activity<CheckpointWait>(kCheckpointActivity.data(), std::ref(shared_), std::ref(waker_));
  }
  if (get_first_frame() < get_usable_frame_count()) {
    add_activity<Drain>("drain", std::ref(participant_), std::cref(lock_), get_first_frame(),
                        get_usable_frame_count(),
                        operation_.is_automatic() ? PinPolicy::kIgnore : PinPolicy::kLimit);
  }
  add_action([] { PAGEPOOL_FAILPOINT("coordinator.after_drain"); });
}

void ResizeMachine::plan_barrier(BarrierKind kind, std::uint32_t extent_count) {
  add_action([this, kind, extent_count] {
    // A successor keeps the epoch, so that no process pauses twice in one resize.
    if (shared_.header->barrier.current.load().kind != kind) {
      publish_barrier(shared_, kind, extent_count);
    }
    if (kind == BarrierKind::kStart) PAGEPOOL_FAILPOINT("coordinator.start_barrier");
    if (kind == BarrierKind::kSwitch) PAGEPOOL_FAILPOINT("coordinator.switch_barrier");
  });
  add_activity<BarrierWait>("wait_for_processes", std::ref(shared_), std::ref(waker_),
                            /*waits_for_attached=*/!operation_.is_grow());
}

void ResizeMachine::add_manifest_write(std::function<void(PoolRecord&)> update_record) {
  const auto task = std::make_shared<RetriedTask>(
      "commit the resize", [paths = paths_, update_record = std::move(update_record)]() -> Status {
        PAGEPOOL_ASSIGN(PoolRecord record, read_pool_record(paths));
        update_record(record);
        return persist_pool_record(paths, record);
      });
  add_wait("write_manifest", [task] { return task->poll_success(); });
}

void ResizeMachine::plan_commit() {
  add_action([this] {
    PAGEPOOL_FAILPOINT("coordinator.commit");
    // Paused processes resume here, so the manifest write delays no request.
    publish_barrier(shared_, BarrierKind::kNone, operation_.target_extent_count);
    PAGEPOOL_FAILPOINT("coordinator.before_manifest");
  });
  add_predecessor_wait();
  // Until the history is written, the manifest has the only durable copy of the last request id.
  if (history_.is_resize_pending()) {
    add_wait("write_history", [this] { return !history_.is_resize_pending(); });
  }
  static_assert(sizeof(PoolRecord::request_id) >= sizeof(RequestId));
  add_manifest_write(
      [operation = operation_,
       extent_size_bytes = shared_.get_config().extent_size_bytes](PoolRecord& record) {
        record.generation = operation.old_size.generation + 1U;
        record.pool_bytes = operation.target_extent_count * extent_size_bytes;
        record.request_id = decltype(record.request_id)(operation.request.request_id.get_text());
        record.requested_pool_bytes = get_new_requested_count(operation) * extent_size_bytes;
      });
  add_action([this] { publish_commit(); });
}

void ResizeMachine::publish_commit() {
  PAGEPOOL_FAILPOINT("coordinator.after_manifest");
  const std::uint32_t extent_count = operation_.target_extent_count;
  if (!operation_.is_grow()) lower_usable_size();
  state_.peak_extent_count.store_maximum(operation_.old_size.extent_count);
  // No status may show too small a requested size, which a budget would give to another pool.
  state_.requested_extent_count.store(operation_.requested_extent_count);
  shared_.header->barrier.committed.store({operation_.old_size.generation + 1U, extent_count});
  state_.requested_extent_count.store(get_new_requested_count(operation_));
  PAGEPOOL_FAILPOINT("coordinator.after_publish");
}

// Requires a drain of the changed extents, and a barrier after it. Processes keep them mapped until
// the release has dropped their page table entries, which they would otherwise do inside a request.
//
// If a stalled process missed that barrier, the range stays mapped and keeps its descriptors. The
// memory of its retired frames is still released: nobody can claim such a frame, and a reader
// discards its copy of one, because the page's entry has changed.
void ResizeMachine::lower_usable_size() {
  const ExtentRange extents = get_removed_extents();
  record_retained_extents(
      shared_, stalled_process_pages_ ? exclude_adoptable_extents(shared_, extents) : extents);
  if (stalled_process_pages_) return;
  shared_.header->mapping.usable_extent_count.store(extents.first);
  mapping_pacer_.publish_bounds(extents.first, extents.end);
}

void ResizeMachine::plan_release(ExtentRange extents) {
  add_predecessor_wait();
  plan_.push_back({"release_memory", [this, extents] {
                     return std::make_unique<ReleaseActivity>(
                         participant_,
                         stalled_process_pages_ ? exclude_adoptable_extents(shared_, extents)
                                                : extents,
                         stalled_process_pages_.value_or(HugePageSet()));
                   }});
}

// A chunk disappears when its last process detaches it. With few processes that takes a moment,
// and the reply waits for it. With many it continues after the reply.
void ResizeMachine::plan_revocation() {
  const auto deadline = std::make_shared<TimePoint>();
  add_action([this, deadline] {
    const std::uint32_t extent_count = shared_.header->mapping.usable_extent_count.load();
    mapping_pacer_.publish_bounds(extent_count, extent_count);
    *deadline = get_time() + (operation_.is_hurried ? Duration::zero() : kMaxRevocationWait);
  });
  add_wait("revoke_access", [this, deadline] {
    return get_time() >= *deadline ||
           (mapping_pacer_.is_quiescent() && !mapping_pacer_.has_lagging_server_process());
  });
}

// The part of a grow that is in use is removed as in a shrink, which nothing can refuse.
void ResizeMachine::plan_grow_rollback() {
  const FrameIndex end_frame = get_usable_frame_count();
  if (end_frame > get_first_frame()) {
    add_activity<Drain>("drain", std::ref(participant_), std::cref(lock_), get_first_frame(),
                        end_frame, PinPolicy::kIgnore);
    add_action(
        [this] { publish_barrier(shared_, BarrierKind::kNone, operation_.old_size.extent_count); });
    add_activity<BarrierWait>("wait_for_processes", std::ref(shared_), std::ref(waker_),
                              /*waits_for_attached=*/true);
  }
  add_action([this] { lower_usable_size(); });
  plan_release(get_removed_extents());
  plan_revocation();
}

void ResizeMachine::plan_rollback() {
  add_action([this] {
    PAGEPOOL_FAILPOINT("coordinator.rollback");
    publish_barrier(shared_, BarrierKind::kNone, operation_.old_size.extent_count);
    PAGEPOOL_FAILPOINT("coordinator.after_rollback_barrier");
  });
  if (const std::shared_ptr<Activity> activity = std::move(activity_)) {
    add_wait("stop_threads", [activity] { return activity->stop_threads(); });
  }
  if (operation_.is_grow()) {
    plan_grow_rollback();
  } else {
    add_activity<FrameSweep>("restore_frames", get_first_frame(), get_old_frame_count(),
                             [this](FrameIndex index) { holder_.restore_frame(index); });
    add_action([this] {
      PAGEPOOL_FAILPOINT("coordinator.after_restore");
      set_allocation_limit(shared_, get_old_frame_count());
    });
  }
}

void ResizeMachine::plan_record() {
  if (operation_.lowers_requested_size()) {
    const std::uint32_t count = operation_.changes_size() ? operation_.target_extent_count : 0;
    add_predecessor_wait();
    add_manifest_write([size_bytes = count * shared_.get_config().extent_size_bytes](
                           PoolRecord& record) { record.requested_pool_bytes = size_bytes; });
    add_action([this, count] { state_.requested_extent_count.store(count); });
  }
  const auto deadline = std::make_shared<TimePoint>();
  add_action([this, deadline] {
    record_outcome();
    *deadline = get_time() + kMaxHistoryWait;
  });
  add_wait("write_history",
           [this, deadline] { return !history_.is_resize_pending() || get_time() >= *deadline; });
}

void ResizeMachine::record_outcome() {
  PAGEPOOL_FAILPOINT("coordinator.before_record");
  ResizeStatistics statistics = state_.statistics.load();
  if (statistics.next_history_position <= operation_.history_position) {
    statistics.next_history_position = operation_.history_position + 1;
    const std::string_view outcome = get_outcome_name(operation_.reason_code);
    statistics.committed_count +=
        shared_.header->barrier.committed.load().generation - operation_.old_size.generation;
    statistics.refused_count += outcome == "refused" ? 1 : 0;
    statistics.rolled_back_count += outcome == "rolled_back" ? 1 : 0;
    statistics.pressure_shrink_count +=
        operation_.cause == ResizeCause::kMemoryPressure && outcome == "committed" ? 1 : 0;
    std::ranges::transform(statistics.phase_durations, operation_.phase_durations,
                           statistics.phase_durations.begin(), std::plus());
    state_.statistics.store(statistics);
  }
  if (operation_.is_grow() && operation_.populated_extent_count != 0) {
    state_.grow_duration_per_extent.store(
        operation_.phase_durations.at(static_cast<std::size_t>(kPrepare)) /
        operation_.populated_extent_count);
  }
  if (state_.history.count_outcomes() == operation_.history_position) {
    const HistoryEntry entry = make_resize_entry(shared_, operation_);
    operation_.is_automatic() ? state_.history.automatic_resizes.append_element(entry)
                              : state_.history.resizes.append_element(entry);
    log_info("{} (after {})", describe_outcome(shared_.get_config(), operation_),
             format_duration(operation_.phase_start_time - operation_.start_time));
  }
  PAGEPOOL_FAILPOINT("coordinator.after_record");
}

void ResizeMachine::publish_progress(const char* activity_name, const ActivityState& state) {
  ResizeProgress progress{.history_position = operation_.history_position,
                          .phase = operation_.phase,
                          .activity = decltype(ResizeProgress::activity)(activity_name),
                          .completed_share = state.is_complete ? 1 : state.completed_share};
  std::vector<int> pids = state.inherited_pin_pids;
  for (const SlotIndex index : state.waiting_slots) pids.push_back(shared_.slots[index].pid.load());
  progress.waiting_process_count = pids.size();
  std::copy_n(pids.begin(), progress.get_waiting_pids().size(), progress.waiting_pids.begin());
  state_.progress.store(progress);
}

// A process that cannot be killed fails a resize. A rollback continues without it, and without the
// frames of writes that wait for the log.
void ResizeMachine::handle_denied_kills(ActivityState& state) {
  // A process whose kill was denied earlier may have recovered, so it gets the usual time first.
  const TimePoint now = get_time();
  wait_start_time_ =
      state.waiting_slots.empty() ? TimePoint::max() : std::min(wait_start_time_, now);
  if (wait_start_time_ > now - kMinPinWait) return;
  const auto is_denied = [this](SlotIndex index) { return is_kill_denied(shared_, index); };
  // The frames of a submitted write keep their owner, but are no longer in its list.
  const auto is_unkillable_wait = [&](SlotIndex index) {
    return is_denied(index) ||
           (!state.held_frames.empty() && shared_.held_frames[index].count.load() == 0);
  };
  if (operation_.phase == kRollback &&
      std::ranges::all_of(state.waiting_slots, is_unkillable_wait)) {
    state.is_complete = true;
    if (!stalled_process_pages_) stalled_process_pages_.emplace();
    for (const FrameIndex index : state.held_frames)
      stalled_process_pages_->insert(get_huge_page_index(shared_.get_config(), index));
  }
  const auto denied_slot = std::ranges::find_if(state.waiting_slots, is_denied);
  if (!operation_.is_reversible() || denied_slot == state.waiting_slots.end()) return;
  state.failure = describe_denied_kill(shared_.slots[*denied_slot].pid.load());
}

ResizeFailure ResizeMachine::describe_timeout() const {
  std::string detail;
  if (const ResizeProgress progress = state_.progress.load();
      progress.describes_phase(operation_)) {
    detail = fmt::format(" ({} at {:.0f}%", progress.activity.get_text(),
                         100 * progress.completed_share);
    if (progress.waiting_process_count != 0) {
      detail += fmt::format(", waiting for pid {}", fmt::join(progress.get_waiting_pids(), " "));
    }
    detail += ')';
  }
  return {
      ReasonCode::kTimeout,
      fmt::format("timeout={} expired in phase {}{}; increase the timeout or request a "
                  "smaller change",
                  format_duration(operation_.timeout), get_phase_name(operation_.phase), detail)};
}

}  // namespace pagepool
