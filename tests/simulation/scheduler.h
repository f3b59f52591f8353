#pragma once

#include <fmt/core.h>

#include <csetjmp>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <unordered_map>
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

// What a descriptor refers to.
struct KernelObject {
  virtual ~KernelObject() = default;
  [[nodiscard]] virtual bool is_readable() const { return false; }
};

struct Process {
  int pid = 0;
  bool accepts_faults = true;
  bool is_killed = false;
  int thread_count = 0;
  std::map<int, std::shared_ptr<KernelObject>> descriptors;
  std::uint64_t accessible_pool_bytes = UINT64_MAX;
};

struct Thread {
  Process* process = nullptr;
  std::function<void()> function;
  std::jmp_buf context{};
  std::unique_ptr<std::byte[]> stack;  // NOLINT(modernize-avoid-c-arrays)
  bool is_finished = false;
  bool is_in_system_call = false;  // A kill takes effect only when the call returns.
  bool is_waiting = false;         // Its sleep ends at the next notify_waiters().
  TimePoint wake_time;
  TimePoint pause_time = TimePoint::max();  // Since when an injected pause has stopped it.
  std::vector<int*> liveness_words;
};

struct FaultRates {
  std::uint32_t switch_interval = 20;  // Mean preemption points between context switches.
  // Each is divided by how often the preemption point has been reached, so that rare code gets as
  // many faults as hot loops do.
  double delay_weight = 0;
  double pause_weight = 0;
  double kill_weight = 0;
  double slow_io_probability = 0;
  double io_failure_probability = 0;
  double memory_failure_probability = 0;
};

// Runs the threads of all simulated processes on one real thread, in virtual time. Every choice
// comes from one random number generator.
class Scheduler {
 public:
  explicit Scheduler(std::uint64_t seed) : generator_(seed) {}

  // Runs until a thread calls stop().
  void run();
  void stop() { is_stopped_ = true; }

  Process& create_process();
  void start_thread(Process& process, std::function<void()> function);
  void kill_process(Process& process);
  void kill_other_processes();
  // Ends every other process at once, as a power loss does, and drops all scheduled events.
  void halt_other_processes();
  [[nodiscard]] Duration get_pause_duration(const Process& process) const;

  void reach_preemption_point(const void* site);
  void sleep_for(Duration duration);
  // Evaluates `condition` again after each notify_waiters().
  void wait_until(const std::function<bool()>& condition, Duration timeout);
  void notify_waiters();
  // Runs `function`, which may sleep, as one system call of the current thread.
  void run_system_call(const std::function<void()>& function);
  void schedule_event(Duration delay, std::function<void()> function);

  [[nodiscard]] TimePoint get_time() const { return now_; }
  [[nodiscard]] std::size_t get_finished_thread_count() const { return finished_threads_.size(); }
  [[nodiscard]] Thread* get_current_thread() const { return current_; }
  [[nodiscard]] Process& get_current_process() const { return *current_->process; }

  // Returns a value in [0, limit).
  std::uint64_t draw_integer(std::uint64_t limit) { return generator_() % limit; }
  bool draw_boolean(double probability) { return draw_fraction() < probability; }
  double draw_fraction() { return static_cast<double>(generator_() >> 11) * 0x1p-53; }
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

  static void enter_thread();
  void resume_thread(Thread& thread);
  void suspend_current_thread();
  void finish_thread(Thread& thread);
  void inject_fault(double scaled_fraction);

  std::mt19937_64 generator_;
  TimePoint now_{1h};
  std::deque<Process> processes_;
  std::vector<std::unique_ptr<Thread>> threads_;
  std::vector<std::unique_ptr<Thread>> finished_threads_;  // I/O may still refer to their stacks.
  std::multimap<TimePoint, std::function<void()>> events_;
  std::unordered_map<const void*, std::uint32_t> site_counts_;
  Thread* current_ = nullptr;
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

}  // namespace pagepool::simulation
