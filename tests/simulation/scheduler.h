#pragma once

#include <fmt/core.h>

#include <array>
#include <csetjmp>
#include <csignal>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "platform/clock.h"

namespace pagepool::simulation {

using namespace std::chrono_literals;

// Prints the violation and ends the run with a failure.
[[noreturn]] void report_violation(const std::string& message);

#define SIMULATION_REQUIRE(condition, ...)                                                \
  do {                                                                                    \
    if (!(condition)) ::pagepool::simulation::report_violation(fmt::format(__VA_ARGS__)); \
  } while (false)

// Each has its own disk and Unix sockets. Only a group uses more than the first.
inline constexpr std::size_t kHostCount = 3;

class KernelObject;
struct Thread;

enum class FaultExposure : std::uint8_t { kNone, kPauses, kPausesAndKills };

enum class PauseKind : std::uint8_t {
  kNone,
  kStarved,          // The thread waits for a CPU.
  kBlocked,          // As by a debugger, of which the parent is not told.
  kUninterruptible,  // A kill takes effect only at the end of the pause.
  kStopSignal,       // Every thread stops, and the parent is told.
};

struct Process {
  [[nodiscard]] bool has_exited() const { return threads.empty(); }

  int pid = 0;
  std::string name;
  FaultExposure fault_exposure = FaultExposure::kNone;
  std::size_t host_index = 0;   // Inherited from the process that starts it.
  double stop_probability = 0;  // At each preemption point, however often that has been reached.
  Process* parent = nullptr;    // Set for a child of the supervisor.
  std::vector<Thread*> threads;
  std::vector<std::shared_ptr<KernelObject>> descriptors;
  TimePoint resume_time;  // Until then, its threads can only finish their system calls.
  bool is_killed = false;
  bool is_dumping_core = false;
  bool is_restarting = false;      // No allocation fails meanwhile, which would be an outage.
  bool has_stalled = false;        // It has had a pause other than PauseKind::kStarved.
  bool has_thread_locals = false;  // Switching them takes time, and only the library has any.
  int exit_signal = 0;             // 0 if it ended with `exit_code`.
  int exit_code = 0;
  std::function<void(bool is_stopped)> report_stop = [](bool) {};
  // Whether a wait on a futex or on descriptors continues although this timeout has expired.
  std::function<bool(Duration)> ignores_timeout = [](Duration) { return false; };
  std::function<void()> release_locks;  // See supervisor/lock_releaser.h. May be empty.
  std::vector<std::function<void()>> exit_handlers;
};

struct Thread {
  int id = 0;
  Process* process = nullptr;
  std::function<void()> function;
  std::jmp_buf context{};
  std::byte* stack = nullptr;
  std::vector<std::byte> thread_locals;
  bool is_finished = false;
  bool is_sleeping = false;
  bool is_waiting = false;         // wake_thread() ends its sleep.
  bool is_in_system_call = false;  // A kill takes effect only when the call returns.
  bool is_waiting_for_mutex = false;
  bool is_in_unreferenced_call = false;  // See platform/unreferenced_call.h.
  PauseKind pause_kind = PauseKind::kNone;
  TimePoint wake_time;
  Duration cpu_time{};
  std::vector<int*> liveness_words;
  std::shared_ptr<KernelObject> referenced_file;  // A system call keeps it, and so its locks.
};

// The threads that wait for a change of one object.
class WaitQueue {
 public:
  // Until the next wake_threads().
  void add_current_thread();
  void wake_threads();

 private:
  std::vector<Thread*> threads_;
};

struct FaultRates {
  std::uint32_t switch_interval = 20;  // Mean preemption points between context switches.
  // Each is divided by how often the preemption point has been reached, so that rare code gets as
  // many faults as hot loops do.
  double delay_weight = 0;
  double pause_weight = 0;
  double kill_weight = 0;
  double core_dump_probability = 0;  // Of each kill.
  double slow_io_probability = 0;
  double slow_commit_probability = 0;  // Of each step of the wal_writer's asynchronous requests.
  // Of each read of the store. Leaves then stay unloaded, and misses outlast the reuse of segments.
  double slow_store_read_probability = 0;
  double io_failure_probability = 0;
  bool fails_reads = true;
  double misplaced_read_probability = 0;
  double memory_failure_probability = 0;
  // Long pauses are those that P4 covers: stalls of the supervisor's children, two at a time.
  bool limits_pauses = false;
};

// Runs the threads of all simulated processes on one real thread, in virtual time. Every choice
// comes from one random number generator.
class Scheduler {
 public:
  explicit Scheduler(std::uint64_t seed);

  // Runs until a thread calls stop().
  void run();
  void stop() { is_stopped_ = true; }

  // The process exits with its last thread.
  Process& start_process(std::string name, FaultExposure exposure, std::function<void()> function);
  void start_thread(Process& process, std::function<void()> function);
  // Does not return if the caller belongs to `process` and is in no system call.
  void kill_process(Process& process, int signal_number = SIGKILL);
  // Ends every other process at once, as a power loss does, and drops all scheduled events.
  void halt_other_processes();

  void reach_preemption_point(const void* site);
  // Stops the current process for a while, with `weight` times its stop_probability.
  void inject_stop(double weight);
  void sleep_for(Duration duration);
  // Evaluates `condition` atomically, and again whenever a WaitQueue to which it has added the
  // thread wakes it. Returns false after `timeout`.
  template <typename Condition>
  bool wait_until(const Condition& condition, Duration timeout);
  void wake_thread(Thread& thread);
  // Runs `function`, which may sleep, as one system call of the current thread.
  void run_system_call(const std::function<void()>& function);
  // The same for a call that keeps all file locks of a killed process.
  void run_unreferenced_call(const std::function<void()>& function);
  void schedule_event(Duration delay, std::function<void()> function);

  [[nodiscard]] TimePoint get_time() const { return now_; }
  [[nodiscard]] Thread* get_current_thread() const { return current_; }
  [[nodiscard]] Process& get_current_process() const { return *current_->process; }
  [[nodiscard]] std::size_t get_host_index() const {
    return current_ != nullptr ? current_->process->host_index : 0;
  }
  // The first thread of a process has its pid as its id. Ids are never reused.
  [[nodiscard]] Thread& get_thread(int thread_id);
  [[nodiscard]] std::deque<Process>& get_processes() { return processes_; }

  // Returns a value in [0, limit).
  std::uint64_t draw_integer(std::uint64_t limit) { return draw_bits() % limit; }
  bool draw_boolean(double probability) { return draw_fraction() < probability; }
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }
  // Log-uniform.
  Duration draw_duration(Duration minimum, Duration maximum);
  template <typename T>
  T draw_element(std::initializer_list<T> values) {
    return values.begin()[draw_integer(values.size())];
  }

  FaultRates fault_rates;
  std::map<std::string, std::uint64_t> counters;  // What the run exercised.

 private:
  friend class ScopedAtomicSection;

  struct SiteCount {
    const void* site;
    std::uint32_t count;
  };

  std::uint64_t draw_bits();
  static void enter_thread();
  void fire_timers();
  void set_timer(Thread& thread, TimePoint wake_time);
  void resume_thread(Thread& thread);
  void switch_thread_locals(Thread& thread);
  void suspend_current_thread();
  void finish_thread(Thread& thread);
  std::uint32_t count_visit(const void* site);
  void inject_fault(double scaled_fraction);
  void inject_kill();
  void pause_current_thread(PauseKind kind, Duration duration);

  std::uint64_t random_state_;
  TimePoint now_{1h};
  TimePoint next_timer_time_;  // No event is due, and no sleep ends, before this.
  std::array<TimePoint, 2> limited_pause_times_{};  // The older one is first.
  std::deque<Process> processes_;
  std::deque<Thread> threads_;
  std::vector<Thread*> live_threads_;
  std::vector<Thread*> runnable_threads_;  // Without the current one.
  std::vector<std::byte*> spare_stacks_;
  std::multimap<TimePoint, std::function<void()>> events_;
  std::array<SiteCount, 8192> site_counts_{};  // A hash table.
  Thread* current_ = nullptr;
  Thread* thread_local_owner_ = nullptr;
  std::jmp_buf context_{};
  int atomic_section_depth_ = 0;
  bool is_stopped_ = false;
};

// The scheduler of this run. Each seed runs in its own real process.
Scheduler& get_scheduler();
void create_scheduler(std::uint64_t seed);

// Lets a checker inspect shared state without being preempted.
class ScopedAtomicSection {
 public:
  ScopedAtomicSection() { ++get_scheduler().atomic_section_depth_; }
  ScopedAtomicSection(const ScopedAtomicSection&) = delete;
  ScopedAtomicSection& operator=(const ScopedAtomicSection&) = delete;
  ~ScopedAtomicSection() { --get_scheduler().atomic_section_depth_; }
};

template <typename Condition>
bool Scheduler::wait_until(const Condition& condition, Duration timeout) {
  const TimePoint deadline = now_ + std::min<Duration>(timeout, 24h);
  while (true) {
    if (const ScopedAtomicSection section; condition()) return true;
    if (now_ >= deadline) return false;
    current_->is_waiting = true;
    sleep_for(deadline - now_);
    current_->is_waiting = false;
  }
}

}  // namespace pagepool::simulation
