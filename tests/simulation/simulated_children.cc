// The supervisor's process interface; see supervisor/process_control.h.

#include "simulation/simulated_children.h"

#include <sys/epoll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cerrno>

#include "base/log.h"
#include "platform/wait.h"
#include "simulation/descriptors.h"
#include "supervisor/fork_process.h"
#include "supervisor/process_control.h"
#include "supervisor/signals.h"
#include "supervisor/thread_sample.h"

namespace pagepool::simulation {
namespace {

struct SignalQueue final : ReadableFlag {
  // The kernel keeps only the last event of each child.
  void add_child_event(ChildEvent event) {
    child_events.insert_or_assign(event.pid, event);
    set_flag();
  }

  bool has_stop_signal = false;
  std::map<int, ChildEvent> child_events;
};

// A pidfd.
struct ProcessReference final : ReadableFlag {
  Process* process = nullptr;
};

std::map<int, std::shared_ptr<SignalQueue>> signal_queues;  // By pid.
std::array<std::function<void(const Process&)>, kHostCount> kill_observers;

void kill_for_supervisor(Process& victim) {
  if (!victim.is_killed && !victim.has_exited()) kill_observers[victim.host_index](victim);
  get_scheduler().kill_process(victim);
}

void link_to_parent(Process& child, Process& parent) {
  SignalQueue& signals = *signal_queues.at(parent.pid);
  child.parent = &parent;
  child.report_stop = [&](bool is_stopped) {
    if (child.is_killed) return;
    signals.add_child_event(
        {child.pid, is_stopped ? ChildEventType::kStopped : ChildEventType::kContinued});
  };
  // The parent learns of an exit only after the child's locks and descriptors are released.
  child.exit_handlers.emplace_back([&] {
    const ChildEvent event = child.exit_signal != 0
                                 ? ChildEvent{child.pid, ChildEventType::kKilled, child.exit_signal}
                                 : ChildEvent{child.pid, ChildEventType::kExited, child.exit_code};
    get_scheduler().schedule_event(get_scheduler().draw_duration(1us, 2ms),
                                   [&signals, event] { signals.add_child_event(event); });
  });
  parent.exit_handlers.emplace_back([&] {  // PR_SET_PDEATHSIG
    get_scheduler().schedule_event(get_scheduler().draw_duration(1us, 2ms),
                                   [&] { get_scheduler().kill_process(child); });
  });
}

void add_lock_releaser(Process& process) {
  std::vector<bool> is_inherited;
  for (const auto& object : process.descriptors) is_inherited.push_back(object != nullptr);
  process.release_locks = [&process, is_inherited] {
    if (!process.has_exited()) ++get_scheduler().counters["locks released before an exit"];
    for (std::size_t index = 0; index < process.descriptors.size(); ++index) {
      if (index >= is_inherited.size() || !is_inherited[index]) process.descriptors[index].reset();
    }
  };
}

// Ignores whether the thread waits for a mutex.
ThreadState get_thread_state(const Thread& thread) {
  if (thread.is_finished) return ThreadState::kBlocked;
  if (!thread.is_in_system_call && thread.process->resume_time > get_time()) {
    return thread.process->is_dumping_core ? ThreadState::kDumpingCore : ThreadState::kStopped;
  }
  if (!thread.is_sleeping || thread.wake_time <= get_time() ||
      thread.pause_kind == PauseKind::kStarved) {
    return ThreadState::kRunnable;
  }
  if (thread.process->is_killed) return ThreadState::kKilled;
  if (thread.pause_kind == PauseKind::kUninterruptible) return ThreadState::kPageFault;
  // Half of the processes are not recognized as sleeping, and so get the watchdog's whole timeout.
  if (thread.pause_kind == PauseKind::kBlocked && thread.process->pid % 2 == 0)
    return ThreadState::kBlocked;
  return thread.is_in_system_call ? ThreadState::kDiskWait : ThreadState::kSleeping;
}

int open_process_reference(int pid) {
  Process& process = *get_scheduler().get_thread(pid).process;
  if (process.has_exited()) return fail_with_errno(ESRCH);
  const auto reference = std::make_shared<ProcessReference>();
  reference->process = &process;
  process.exit_handlers.emplace_back([reference] { reference->set_flag(); });
  return add_descriptor(reference).release();
}

}  // namespace

void send_stop_signal(Process& supervisor) {
  const auto signals = signal_queues.find(supervisor.pid);
  if (signals == signal_queues.end()) return get_scheduler().kill_process(supervisor, SIGTERM);
  signals->second->has_stop_signal = true;
  signals->second->set_flag();
}

void observe_kills(std::function<void(const Process&)> observer) {
  kill_observers[get_scheduler().get_host_index()] = std::move(observer);
}

// The calls that the C library does not wrap, or that production code makes directly.
SIMULATED_FUNCTION(long, syscall)(long number, long first, long second, long third, long fourth) {
  if (number == SYS_epoll_pwait) {
    return ::epoll_wait(first, reinterpret_cast<epoll_event*>(second), third, fourth);
  }
  REACH_CALLER_PREEMPTION_POINT();
  if (number == SYS_pidfd_open) return open_process_reference(first);
  SIMULATION_REQUIRE(number == SYS_pidfd_send_signal, "system call {} is not simulated", number);
  Process& process = *get_kernel_object<ProcessReference>(first)->process;
  if (static_cast<int>(second) == SIGKILL) kill_for_supervisor(process);
  return 0;
}

}  // namespace pagepool::simulation

namespace pagepool {

using simulation::get_scheduler;
using simulation::signal_queues;

Result<int> fork_process(const ProcessDefinition& definition, int log_descriptor) {
  REACH_CALLER_PREEMPTION_POINT();
  simulation::Process& parent = get_scheduler().get_current_process();
  simulation::Process& child = get_scheduler().start_process(
      definition.name, simulation::FaultExposure::kPausesAndKills, [run = definition.run] {
        using namespace std::chrono_literals;
        get_scheduler().get_current_thread()->pause_kind = simulation::PauseKind::kStarved;
        sleep_for(get_scheduler().draw_duration(1us, 2ms));
        get_scheduler().get_current_thread()->pause_kind = simulation::PauseKind::kNone;
        exit_process(run());
      });
  child.descriptors.resize(parent.descriptors.size());
  for (std::size_t index = 0; index < child.descriptors.size(); ++index) {
    const int descriptor = simulation::kFirstDescriptor + static_cast<int>(index);
    if (descriptor == log_descriptor ||
        std::ranges::count(definition.descriptors, descriptor) != 0) {
      child.descriptors[index] = parent.descriptors[index];
    }
  }
  if (definition.has_lock_releaser) simulation::add_lock_releaser(child);
  simulation::link_to_parent(child, parent);
  return child.pid;
}

Status run_with_low_descriptors(int /*max_descriptor*/, const std::function<void()>& function) {
  function();
  return {};
}

void set_process_name(const std::string& role_name) {
  get_scheduler().get_current_process().name = role_name;
}

void exit_process(const Status& status) {
  if (!status) log_error("{}", status.error().message);
  simulation::Process& process = get_scheduler().get_current_process();
  process.exit_code = status ? 0 : 1;
  get_scheduler().kill_process(process, /*signal_number=*/0);
  std::abort();
}

std::optional<ChildEvent> take_child_event() {
  REACH_CALLER_PREEMPTION_POINT();
  auto& events = signal_queues.at(get_scheduler().get_current_process().pid)->child_events;
  if (events.empty()) return std::nullopt;
  return events.extract(events.begin()).mapped();
}

void send_kill_signal(int pid) {
  REACH_CALLER_PREEMPTION_POINT();
  simulation::kill_for_supervisor(*get_scheduler().get_thread(pid).process);
}

Result<FileDescriptor> open_signal_descriptor() {
  const auto signals = std::make_shared<simulation::SignalQueue>();
  signal_queues[get_scheduler().get_current_process().pid] = signals;
  return simulation::add_descriptor(signals);
}

bool receive_stop_signal(const FileDescriptor& descriptor) {
  const auto signals = simulation::get_kernel_object<simulation::SignalQueue>(descriptor.get());
  signals->is_set = false;
  return std::exchange(signals->has_stop_signal, false);
}

void wake_parent_process() {
  REACH_CALLER_PREEMPTION_POINT();
  signal_queues.at(get_scheduler().get_current_process().parent->pid)->set_flag();
}

ThreadSample sample_thread(int thread_id) {
  REACH_CALLER_PREEMPTION_POINT();
  const simulation::Thread& thread = get_scheduler().get_thread(thread_id);
  ThreadSample sample{simulation::get_thread_state(thread), thread.cpu_time};
  const auto is_delayed = [](const simulation::Thread* other) {
    return simulation::get_thread_state(*other) != ThreadState::kSleeping;
  };
  if (sample.state == ThreadState::kSleeping && thread.is_waiting_for_mutex &&
      std::ranges::any_of(thread.process->threads, is_delayed)) {
    sample.state = ThreadState::kLockWait;
  }
  return sample;
}

// No freezer is simulated.
bool is_frozen_outside_system_call(int /*thread_id*/) { return false; }

bool is_thread_off_cpu(int thread_id) {
  REACH_CALLER_PREEMPTION_POINT();
  const simulation::Thread& thread = get_scheduler().get_thread(thread_id);
  return !thread.is_finished && simulation::get_thread_state(thread) != ThreadState::kRunnable;
}

}  // namespace pagepool
