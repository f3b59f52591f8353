#include "supervisor/stall_monitor.h"

#include <csignal>

#include "base/log.h"
#include "pool/frame_holder.h"
#include "pool/stopped_pool.h"
#include "registry/channels.h"
#include "registry/slots.h"
#include "resize/kill_requests.h"

namespace pagepool {
namespace {

// The watchdog's indexes are those of the auxiliary processes, followed by those of the slots.
constexpr std::uint32_t kFirstSlotIndex =
    std::tuple_size_v<decltype(ServerState::auxiliary_processes)>;
// A worker that is frozen while it awaits a disk read has no input. Waking all that wait so at each
// check would add load while the disk is slow.
constexpr Duration kTimerCheckInterval = std::chrono::milliseconds(500);

std::uint64_t get_progress_count(const ProcessSlot& slot) {
  return slot.step_count.load() + slot.progress_count.load();
}

}  // namespace

StallMonitor::StallMonitor(const RunningInstance& instance, Waker& waker,
                           ServerProcesses& processes, ConnectionRouter& router,
                           const AttachedHandles& handles)
    : shared_(instance.shared),
      server_(*instance.connections.server),
      waker_(waker),
      processes_(processes),
      router_(router),
      handles_(handles),
      watchdog_(shared_.get_config().stall_timeout,
                [this](std::uint32_t index) { return sample_thread(get_thread_id(index)); }) {}

std::vector<SlotIndex> StallMonitor::check_processes() {
  continue_interrupted_pause();
  observations_.clear();
  observe_auxiliaries();
  std::vector<SlotIndex> ended_slots = observe_slots();
  const WatchdogActions actions = watchdog_.check_processes(get_time(), observations_);
  check_interval_ = actions.check_interval;
  server_.stalled_process_count.store(actions.stalled_count);
  for (const ProcessObservation& process : actions.wakeups) {
    if (process.kind == ProcessKind::kWorker) router_.wake_worker(process.index - kFirstSlotIndex);
    if (get_stall_policy(process.kind).is_service)
      waker_.wake_slot(process.index - kFirstSlotIndex);
  }
  for (const Stall& stall : actions.kills) kill_stalled_process(stall);
  for (const ProcessObservation& process : actions.core_dumps) {
    if (process.kind == ProcessKind::kAuxiliary) continue;
    release_dumping_owner(ended_slots.emplace_back(process.index - kFirstSlotIndex));
  }
  core_dumps_.check_dumps();
  for (const SlotIndex slot_index : take_kill_requests(shared_)) {
    kill_slot_owner(slot_index, "pin_timeout", "it pins a page that a shrink must remove");
  }
  kill_inherited_pin_holders();
  return ended_slots;
}

// The watchdog samples an attached process only inside a call.
void StallMonitor::release_dumping_pin_holder(SlotIndex slot_index) {
  const ProcessSlot& slot = shared_.slots[slot_index];
  if (slot.blocks_resize.load() && slot.state.load() == SlotState::kActive &&
      slot.step_count.load() % 2 == 0 && !has_owner_ended(slot) &&
      !killed_slots_.contains(slot_index) &&
      sample_thread(get_thread_id(kFirstSlotIndex + slot_index)).state ==
          ThreadState::kDumpingCore) {
    release_dumping_owner(slot_index);
  }
}

// A pause of the instance stops the supervisor first. If the SupervisorResumer has taken that for a
// stall, the supervisor stops again once the other processes follow, instead of killing them.
void StallMonitor::continue_interrupted_pause() {
  Atomic<TimePoint>& resume_time = shared_.header->supervisor_resume_time;
  if (resume_time.load() == TimePoint()) return;
  constexpr Duration kMinPauseDuration = std::chrono::milliseconds(200);
  const TimePoint check_time = server_.last_check_time.load();
  // This is the end of a later pause, in which the supervisor is resumed first.
  if (check_time > resume_time.load() && get_time() - check_time > kMinPauseDuration)
    return resume_time.store({});
  const bool is_resumer_stopped =
      std::ranges::any_of(server_.auxiliary_processes, [this](const AuxiliaryProcess& process) {
        const ServerProcesses::Child* child = processes_.find_child(process.pid.load());
        return child != nullptr && child->is_stopped && child->name == kFileMonitorName;
      });
  if (!is_resumer_stopped ||
      processes_.get_stopped_slots().size() <
          count_running_services(shared_.get_config()) + router_.get_worker_count())
    return;
  resume_time.store({});
  std::raise(SIGSTOP);
}

void StallMonitor::observe_auxiliaries() {
  for (std::uint32_t index = 0; index < kFirstSlotIndex; ++index) {
    const int pid = server_.auxiliary_processes[index].pid.load();
    if (const ServerProcesses::Child* child = processes_.find_child(pid)) {
      const bool delays_requests = child->is_stopped && child->name == kTlsProxyName;
      observations_.push_back({index, static_cast<std::uint32_t>(pid), child->continue_count,
                               ProcessKind::kAuxiliary, /*has_work=*/child->is_stopped,
                               delays_requests, child->is_stopped});
    }
  }
}

std::vector<SlotIndex> StallMonitor::observe_slots() {
  // In this order: a sleeping worker is due only once the coordinator has woken it.
  const std::uint64_t barrier_epoch = shared_.header->barrier.current.load().epoch;
  const bool is_barrier_due = are_arrivals_due(shared_);
  std::vector<bool> has_input(shared_.get_used_slots().size());
  for (const SlotIndex index : router_.find_unread_input()) has_input[index] = true;
  const bool checks_timers = get_time() >= next_timer_check_time_;
  if (checks_timers) next_timer_check_time_ = get_time() + kTimerCheckInterval;

  std::vector<SlotIndex> ended_slots;
  for (SlotIndex index = 0; index < has_input.size(); ++index) {
    ProcessSlot& slot = shared_.slots[index];
    const Role role = slot.role.load();
    // A child of fork() can keep the handle's socket open, so an execve(2) causes no hang-up.
    if (role == Role::kAttached && checks_timers) {
      if (has_stale_liveness_lock(slot)) record_owner_exit(slot);
      release_dumping_pin_holder(index);
    }
    if (has_owner_ended(slot)) ended_slots.push_back(index);
    const SlotState state = slot.state.load();
    if (state == SlotState::kFree || state == SlotState::kFenced) continue;
    ProcessObservation process{kFirstSlotIndex + index, slot.incarnation.load(),
                               get_progress_count(slot)};
    process.is_stopped = processes_.get_stopped_slots().contains(index);
    const bool is_in_step = slot.step_count.load() % 2 == 1;
    if (role == Role::kAttached) {
      process.kind = ProcessKind::kAttached;
      const bool blocks_write = is_in_step && shared_.header->log.has_starved_write.load() &&
                                shared_.held_frames[index].count.load() != 0;
      process.has_work = (is_in_step && slot.blocks_resize.load()) || blocks_write;
    } else if (role == Role::kWorker) {
      // A worker that has not joined yet, or that pauses at a blocking barrier, is awake too.
      const bool is_awake = slot.waiter.mode.load() == WaitMode::kAwake;
      const bool may_pause = is_awake && !is_in_step && !process.is_stopped &&
                             shared_.get_config().barrier_mode == BarrierMode::kBlocking;
      const bool has_timer = slot.has_timer.load();
      const bool is_busy = is_in_step || is_awake || has_input[index] ||
                           processes_.get_unavailable_slots().contains(index);
      process.has_work = is_busy || (has_timer && checks_timers) ||
                         (is_barrier_due && slot.arrived_epoch.load() < barrier_epoch);
      process.delays_requests =
          (is_busy || has_timer) && !may_pause && router_.has_connections(index);
    } else {
      observe_service(get_service_definition(role), process);
    }
    observations_.push_back(process);
  }
  return ended_slots;
}

void StallMonitor::observe_service(const ServiceDefinition& service,
                                   ProcessObservation& process) const {
  const auto ready_words = shared_.ready_channels[static_cast<std::size_t>(service.id)].first(
      divide_rounding_up(shared_.header->used_channel_count.load(), 64));
  process.kind = service.process_kind;
  process.has_work = true;
  process.delays_requests =
      service.has_accepted_requests(shared_) ||
      std::ranges::any_of(ready_words, [](const auto& word) { return word.load() != 0; });
}

int StallMonitor::get_thread_id(std::uint32_t index) const {
  if (index < kFirstSlotIndex) return server_.auxiliary_processes[index].pid.load();
  const ProcessSlot& slot = shared_.slots[index - kFirstSlotIndex];
  const int thread_id = slot.liveness.get_holder_thread_id();
  return thread_id != 0 ? thread_id : slot.pid.load();
}

void StallMonitor::kill_stalled_process(const Stall& stall) {
  const std::string explanation =
      fmt::format("it is {} and has made no progress for {}", describe_thread_state(stall.state),
                  format_duration(stall.duration));
  if (stall.process.kind == ProcessKind::kAuxiliary) {
    const AuxiliaryProcess& process = server_.auxiliary_processes[stall.process.index];
    if (!processes_.end_auxiliary_stall(process.pid.load())) return;
    server_.kill_count.add_as_owner(1);
    return log_warning("killed {} {}: reason_code=stall_timeout; {}", process.role.get_text(),
                       process.pid.load(), explanation);
  }
  // The process may have advanced, and gone to sleep, between its observation and its sample.
  const SlotIndex slot_index = stall.process.index - kFirstSlotIndex;
  if (get_progress_count(shared_.slots[slot_index]) != stall.process.progress_count) return;
  if (stall.state != ThreadState::kKilled)
    return kill_slot_owner(slot_index, "stall_timeout", explanation);
  // Its exit reports the other program's signal.
  if (killed_slots_.insert(slot_index).second) unfenced_slots_.insert(slot_index);
}

void StallMonitor::kill_slot_owner(SlotIndex slot_index, std::string_view cause,
                                   std::string_view explanation) {
  const ProcessSlot& slot = shared_.slots[slot_index];
  if (has_owner_ended(slot) || has_stale_liveness_lock(slot) || killed_slots_.contains(slot_index))
    return;
  if (sample_thread(get_thread_id(kFirstSlotIndex + slot_index)).state ==
      ThreadState::kDumpingCore) {
    return release_dumping_owner(slot_index);
  }
  if (is_kill_denied(shared_, slot_index)) return;
  const int pid = slot.pid.load();
  const Role role = slot.role.load();
  const bool is_attached = role == Role::kAttached;
  if (const Status status = is_attached ? handles_.signal_owner(slot_index, 0) : Status();
      !status) {
    report_kill_denied(shared_, slot_index);
    return log_error("cannot kill attached process {}: reason_code={}; {}; {}", pid, cause,
                     explanation, status.error().message);
  }
  server_.kill_count.add_as_owner(1);
  // First, because the kill can complete a resize, whose outcome lists the recorded kills.
  record_kill(shared_, pid, role, cause);
  if (!is_attached) {
    processes_.kill_child(pid);
  } else if (!handles_.signal_owner(slot_index, SIGKILL)) {
    return report_kill_denied(shared_, slot_index);  // It has just changed its credentials.
  }
  mark_slots_killed(pid);
  log_warning("killed {} {}: reason_code={}; {}", get_role_name(role), pid, cause, explanation);
}

// The signal ends every handle of the process, also those of earlier starts.
void StallMonitor::mark_slots_killed(int pid) {
  if (!shared_.inherited_pins.empty()) killed_inherited_pids_.insert(pid);
  for (SlotIndex index = 0; index < shared_.get_used_slots().size(); ++index) {
    if (shared_.slots[index].pid.load() != pid) continue;
    killed_slots_.insert(index);
    unfenced_slots_.insert(index);
  }
}

void StallMonitor::kill_inherited_pin_holders() {
  if (shared_.inherited_pins.empty()) return;
  for (const int pid : take_inherited_kill_requests(shared_)) {
    if (killed_inherited_pids_.contains(pid)) continue;
    // First: if the pin's holder is alive afterwards, the pid has not been reused.
    const Result<FileDescriptor> process = open_process(pid);
    const auto pools = attach_stopped_pools(shared_.header->takeover.get_predecessors());
    const auto has_pin = [pid](const StoppedPool& pool) {
      return std::ranges::count(pool.list_pins_with_pids(), pid, &StoppedPool::ProcessPin::pid) !=
             0;
    };
    if (!process || !pools || std::ranges::none_of(*pools, has_pin) ||
        sample_thread(pid).state == ThreadState::kDumpingCore) {
      continue;
    }
    if (const Status status = handles_.signal_process(*process, pid, 0); !status) {
      shared_.header->resize.denied_inherited_pid.store(pid);
      return log_error("cannot kill attached process {}: reason_code=pin_timeout; {}", pid,
                       status.error().message);
    }
    server_.kill_count.add_as_owner(1);
    record_kill(shared_, pid, Role::kAttached, "pin_timeout");
    std::ignore = handles_.signal_process(*process, pid, SIGKILL);
    mark_slots_killed(pid);
    log_warning(
        "killed attached {}: reason_code=pin_timeout; it has pinned a page that a shrink must "
        "remove since an earlier start",
        pid);
  }
}

// The owner runs no further instruction and is in no system call, so this needs no kill.
void StallMonitor::release_dumping_owner(SlotIndex slot_index) {
  ProcessSlot& slot = shared_.slots[slot_index];
  if (slot.role.load() == Role::kAttached) {
    // The slot stays allocated: at the exit, the kernel reaches the application's own robust
    // mutexes through its liveness lock.
    slot.state.compare_and_swap(SlotState::kActive, SlotState::kFenced);
    reclaim_slot_frames(shared_, slot_index);
  } else {
    // Between SIGKILL and its exit, a thread has the flags of one that dumps core.
    const ServerProcesses::Child* child = processes_.find_child(slot.pid.load());
    if (!killed_slots_.contains(slot_index) && (child == nullptr || !child->is_exit_requested))
      core_dumps_.add_process(slot.pid.load(), slot.role.load());
    record_owner_exit(slot);
  }
}

std::vector<SlotIndex> StallMonitor::fence_killed_processes() {
  std::vector<SlotIndex> fenced_slots;
  std::erase_if(unfenced_slots_, [&](SlotIndex index) {
    // A thread that sleeps with SIGKILL pending does not return to user space.
    if (!is_thread_off_cpu(get_thread_id(kFirstSlotIndex + index))) return false;
    ProcessSlot& slot = shared_.slots[index];
    if (slot.role.load() != Role::kAttached) {
      cancel_reservation(slot);
      fenced_slots.push_back(index);
    } else {
      // It keeps its pins, whose bytes its system call may still be writing to a file.
      reclaim_held_frames(shared_, shared_.held_frames[index], index);
      notify_pending_requests(shared_, waker_, slot.channel_index.load());
    }
    slot.state.compare_and_swap(SlotState::kActive, SlotState::kFenced);
    return true;
  });
  return fenced_slots;
}

void StallMonitor::release_slot(SlotIndex slot_index) {
  killed_slots_.erase(slot_index);
  unfenced_slots_.erase(slot_index);
  watchdog_.forget_process(kFirstSlotIndex + slot_index);
}

bool StallMonitor::is_responsive(SlotIndex slot_index) const {
  const ProcessSlot& slot = shared_.slots[slot_index];
  return slot.state.load() == SlotState::kActive && slot.liveness.is_held() &&
         !processes_.get_unavailable_slots().contains(slot_index) &&
         !watchdog_.is_suspect(kFirstSlotIndex + slot_index);
}

}  // namespace pagepool
