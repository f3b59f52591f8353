// The fortified longjmp refuses to switch stacks.
#undef _FORTIFY_SOURCE

#include "simulation/scheduler.h"

#include <link.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <cstdio>
#include <span>
#include <utility>

#include "platform/atomic.h"

namespace pagepool::simulation {
namespace {

constexpr std::size_t kStackSizeBytes = 256 * kKiB;
constexpr Duration kInstructionTime = 40ns;
// Above PID_MAX_LIMIT, so a call that is not simulated cannot reach a real process.
constexpr int kFirstThreadId = 5'000'000;

Scheduler* current_scheduler = nullptr;

// The executable's thread_local variables, and their initial values.
struct ThreadLocalBlock {
  std::span<std::byte> bytes;
  std::vector<std::byte> initial_bytes;
};

ThreadLocalBlock find_thread_local_block() {
  std::span<std::byte> bytes;
  const auto inspect_executable = [](dl_phdr_info* object, std::size_t /*size*/, void* result) {
    for (const auto& header : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (header.p_type != PT_TLS) continue;
      *static_cast<std::span<std::byte>*>(result) = {static_cast<std::byte*>(object->dlpi_tls_data),
                                                     header.p_memsz};
    }
    return 1;  // The executable is the first object.
  };
  ::dl_iterate_phdr(inspect_executable, &bytes);
  return {bytes, {bytes.begin(), bytes.end()}};
}

}  // namespace

Scheduler& get_scheduler() { return *current_scheduler; }
void create_scheduler(std::uint64_t seed) { current_scheduler = new Scheduler(seed); }

void report_violation(const std::string& message) {
  fmt::print(stderr, "violation at {:.6f} s: {}\n",
             to_seconds(get_scheduler().get_time() - TimePoint(1h)), message);
  std::abort();
}

void WaitQueue::add_current_thread() {
  Thread* thread = get_scheduler().get_current_thread();
  if (std::ranges::find(threads_, thread) == threads_.end()) threads_.push_back(thread);
}

void WaitQueue::wake_threads() {
  for (Thread* thread : threads_) get_scheduler().wake_thread(*thread);
  threads_.clear();
}

Scheduler::Scheduler(std::uint64_t seed) : random_state_(seed) { random_state_ = draw_bits(); }

// SplitMix64.
std::uint64_t Scheduler::draw_bits() {
  std::uint64_t bits = random_state_ += 0x9e3779b97f4a7c15;
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
  return bits ^ bits >> 31;
}

Duration Scheduler::draw_duration(Duration minimum, Duration maximum) {
  return from_seconds(to_seconds(minimum) *
                      std::pow(to_seconds(maximum) / to_seconds(minimum), draw_fraction()));
}

Process& Scheduler::start_process(std::string name, FaultExposure exposure,
                                  std::function<void()> function) {
  Process& process = processes_.emplace_back(
      Process{.name = std::move(name), .fault_exposure = exposure, .host_index = get_host_index()});
  start_thread(process, std::move(function));
  process.pid = process.threads.front()->id;
  return process;
}

void Scheduler::start_thread(Process& process, std::function<void()> function) {
  Thread& thread = threads_.emplace_back(
      Thread{kFirstThreadId + static_cast<int>(threads_.size()), &process, std::move(function)});
  process.threads.push_back(&thread);
  live_threads_.push_back(&thread);
  runnable_threads_.push_back(&thread);
}

Thread& Scheduler::get_thread(int thread_id) { return threads_.at(thread_id - kFirstThreadId); }

void Scheduler::finish_thread(Thread& thread) {
  thread.is_finished = true;
  for (int* word : thread.liveness_words) {
    if (*word == thread.id) *word = 0;
  }
  Process& process = *thread.process;
  thread.referenced_file.reset();
  std::erase(process.threads, &thread);
  std::erase(live_threads_, &thread);
  std::erase(runnable_threads_, &thread);
  if (!process.has_exited()) return;
  process.descriptors.clear();
  for (const auto& handler : process.exit_handlers) handler();
}

void Scheduler::kill_process(Process& process, int signal_number) {
  if (!std::exchange(process.is_killed, true) && !process.is_dumping_core) {
    process.exit_signal = signal_number;
  }
  for (Thread* thread : std::vector(process.threads)) {
    if (!thread->is_in_system_call) finish_thread(*thread);
  }
  if (process.release_locks && !process.has_exited() &&
      std::ranges::none_of(process.threads, &Thread::is_in_unreferenced_call)) {
    schedule_event(draw_duration(1us, 4ms), std::exchange(process.release_locks, nullptr));
  }
  if (current_ != nullptr && current_->is_finished) suspend_current_thread();
}

void Scheduler::halt_other_processes() {
  for (Thread* thread : std::vector(live_threads_)) {
    if (thread->process != current_->process) finish_thread(*thread);
  }
  events_.clear();
}

void Scheduler::run() {
  while (!is_stopped_) {
    if (runnable_threads_.empty()) now_ = std::max(now_, next_timer_time_);
    if (now_ >= next_timer_time_) fire_timers();
    if (runnable_threads_.empty()) continue;
    std::swap(runnable_threads_[draw_integer(runnable_threads_.size())], runnable_threads_.back());
    Thread& thread = *runnable_threads_.back();
    runnable_threads_.pop_back();
    if (now_ < thread.process->resume_time && !thread.is_in_system_call) {
      set_timer(thread, thread.process->resume_time);
    } else {
      resume_thread(thread);
    }
  }
  for (const Thread& thread : threads_) {
    counters["preemption points"] += thread.cpu_time / kInstructionTime;
  }
}

void Scheduler::fire_timers() {
  while (!events_.empty() && events_.begin()->first <= now_) {
    events_.extract(events_.begin()).mapped()();
  }
  next_timer_time_ = events_.empty() ? TimePoint::max() : events_.begin()->first;
  for (Thread* thread : live_threads_) {
    if (!thread->is_sleeping) continue;
    if (thread->wake_time > now_) {
      next_timer_time_ = std::min(next_timer_time_, thread->wake_time);
    } else {
      thread->is_sleeping = false;
      runnable_threads_.push_back(thread);
    }
  }
}

void Scheduler::set_timer(Thread& thread, TimePoint wake_time) {
  thread.is_sleeping = true;
  thread.wake_time = wake_time;
  next_timer_time_ = std::min(next_timer_time_, wake_time);
}

void Scheduler::wake_thread(Thread& thread) {
  if (thread.is_waiting && !thread.is_finished && std::exchange(thread.is_sleeping, false)) {
    runnable_threads_.push_back(&thread);
  }
}

void Scheduler::enter_thread() {
  Scheduler& scheduler = get_scheduler();
  std::exchange(scheduler.current_->function, nullptr)();  // The thread destroys its captures.
  scheduler.finish_thread(*scheduler.current_);
  // The stack of a killed thread is not reused, because I/O may still refer to it.
  scheduler.spare_stacks_.push_back(scheduler.current_->stack);
  scheduler.suspend_current_thread();
}

// Only the first entry uses ucontext, which costs a system call.
void Scheduler::resume_thread(Thread& thread) {
  current_ = &thread;
  if (thread.process->has_thread_locals) switch_thread_locals(thread);
  if (_setjmp(context_) == 0) {
    if (thread.stack != nullptr) _longjmp(thread.context, 1);
    if (spare_stacks_.empty()) spare_stacks_.push_back(new std::byte[kStackSizeBytes]);
    thread.stack = spare_stacks_.back();
    spare_stacks_.pop_back();
    ucontext_t context{};
    ::getcontext(&context);
    context.uc_stack = {.ss_sp = thread.stack, .ss_size = kStackSizeBytes};
    ::makecontext(&context, &enter_thread, 0);
    ::setcontext(&context);
  }
  current_ = nullptr;
}

void Scheduler::switch_thread_locals(Thread& thread) {
  static const ThreadLocalBlock kBlock = find_thread_local_block();
  Thread* previous = std::exchange(thread_local_owner_, &thread);
  if (previous == &thread) return;
  if (previous != nullptr) previous->thread_locals.assign(kBlock.bytes.begin(), kBlock.bytes.end());
  std::ranges::copy(thread.thread_locals.empty() ? kBlock.initial_bytes : thread.thread_locals,
                    kBlock.bytes.begin());
}

void Scheduler::suspend_current_thread() {
  const int saved_errno = errno;
  if (_setjmp(current_->context) == 0) _longjmp(context_, 1);
  errno = saved_errno;
}

// The result does not depend on the address of `site`, which differs between executions.
std::uint32_t Scheduler::count_visit(const void* site) {
  for (auto index = reinterpret_cast<std::uintptr_t>(site) * 0x9e3779b97f4a7c15 >> 40;; ++index) {
    SiteCount& entry = site_counts_[index % site_counts_.size()];
    if (entry.site == nullptr) entry.site = site;
    if (entry.site == site) return ++entry.count;
  }
}

void Scheduler::reach_preemption_point(const void* site) {
  if (current_ == nullptr || atomic_section_depth_ != 0) return;
  now_ += kInstructionTime;
  current_->cpu_time += kInstructionTime;
  const std::uint64_t random_bits = draw_bits();
  if (current_->process->fault_exposure != FaultExposure::kNone) {
    // The offset keeps the first executions of every site from being certain to fail.
    const double scaled_fraction =
        static_cast<double>(random_bits >> 32) * 0x1p-32 * (count_visit(site) + 4);
    if (scaled_fraction < fault_rates.delay_weight) inject_fault(scaled_fraction);
    inject_stop(/*weight=*/1);
  }
  const bool has_other_work = !runnable_threads_.empty() || now_ >= next_timer_time_;
  if (has_other_work && (random_bits & UINT32_MAX) * fault_rates.switch_interval <= UINT32_MAX) {
    runnable_threads_.push_back(current_);
    suspend_current_thread();
  }
}

void Scheduler::inject_stop(double weight) {
  const double probability = weight * current_->process->stop_probability;
  if (probability == 0 || !draw_boolean(probability)) return;
  ++counters["short stops"];
  pause_current_thread(PauseKind::kStopSignal, draw_duration(50ms, 800ms));
}

void Scheduler::inject_fault(double scaled_fraction) {
  using enum PauseKind;
  if (scaled_fraction < fault_rates.kill_weight) {
    if (current_->process->fault_exposure == FaultExposure::kPausesAndKills) inject_kill();
  } else if (scaled_fraction < fault_rates.kill_weight + fault_rates.pause_weight) {
    const PauseKind kind = draw_element({kStarved, kBlocked, kUninterruptible, kStopSignal});
    if (fault_rates.limits_pauses) {
      if (kind == kStarved || current_->process->parent == nullptr ||
          current_->id != current_->process->pid || now_ < limited_pause_times_[0] + 3s)
        return;
      limited_pause_times_ = {limited_pause_times_[1], now_};
      ++counters["stalls under the delay bound"];
    }
    ++counters["long pauses"];
    // A quarter of the pauses are certain to outlast every timeout of the watchdog.
    pause_current_thread(current_->is_in_system_call ? kUninterruptible : kind,
                         draw_duration(draw_boolean(0.25) ? 2500ms : 20ms, 4s));
  } else {
    pause_current_thread(kStarved, draw_duration(5us, 10ms));
  }
}

void Scheduler::inject_kill() {
  ++counters["process kills"];
  Process& process = *current_->process;
  if (process.is_killed || !draw_boolean(fault_rates.core_dump_probability)) {
    return kill_process(process);
  }
  ++counters["core dumps"];
  process.is_dumping_core = true;
  process.exit_signal = SIGABRT;
  process.resume_time = TimePoint::max();
  schedule_event(draw_duration(20ms, 3s), [this, &process] { kill_process(process); });
  sleep_for(kInstructionTime);
}

void Scheduler::pause_current_thread(PauseKind kind, Duration duration) {
  Process& process = *current_->process;
  current_->pause_kind = kind;
  process.has_stalled |= kind != PauseKind::kStarved;
  if (kind == PauseKind::kUninterruptible) {
    run_system_call([&] { sleep_for(duration); });
  } else if (kind == PauseKind::kStopSignal) {
    process.resume_time = now_ + duration;
    process.report_stop(true);
    schedule_event(duration, [&process] { process.report_stop(false); });
    sleep_for(duration);
  } else {
    sleep_for(duration);
  }
  current_->pause_kind = PauseKind::kNone;
}

void Scheduler::sleep_for(Duration duration) {
  set_timer(*current_, now_ + std::clamp<Duration>(duration, kInstructionTime, 24h));
  suspend_current_thread();
}

void Scheduler::run_system_call(const std::function<void()>& function) {
  if (std::exchange(current_->is_in_system_call, true)) return function();
  function();
  current_->is_in_system_call = false;
  if (current_->process->is_killed) {
    ++counters["system calls after a kill"];
    kill_process(*current_->process);
  }
  if (now_ < current_->process->resume_time) sleep_for(kInstructionTime);
}

void Scheduler::run_unreferenced_call(const std::function<void()>& function) {
  current_->is_in_unreferenced_call = true;
  run_system_call(function);
  current_->is_in_unreferenced_call = false;
}

void Scheduler::schedule_event(Duration delay, std::function<void()> function) {
  events_.emplace(now_ + delay, std::move(function));
  next_timer_time_ = std::min(next_timer_time_, now_ + delay);
}

}  // namespace pagepool::simulation

void pagepool::reach_preemption_point() {
  simulation::get_scheduler().reach_preemption_point(__builtin_return_address(0));
}
