// The fortified longjmp refuses to switch stacks.
#undef _FORTIFY_SOURCE

#include "simulation/scheduler.h"

#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstdio>

namespace pagepool::simulation {
namespace {

constexpr std::size_t kStackSizeBytes = 256 * kKiB;
constexpr Duration kInstructionTime = 40ns;

Scheduler* scheduler = nullptr;

}  // namespace

Scheduler& get_scheduler() { return *scheduler; }
void create_scheduler(std::uint64_t seed) { scheduler = new Scheduler(seed); }

void report_violation(const std::string& message) {
  fmt::print(stderr, "violation at {:.6f} s: {}\n",
             to_seconds(scheduler->get_time() - TimePoint(1h)), message);
  std::abort();
}

Duration Scheduler::draw_duration(Duration minimum, Duration maximum) {
  return from_seconds(to_seconds(minimum) *
                      std::pow(to_seconds(maximum) / to_seconds(minimum), draw_fraction()));
}

Process& Scheduler::create_process() {
  return processes_.emplace_back(Process{.pid = static_cast<int>(processes_.size()) + 100});
}

void Scheduler::start_thread(Process& process, std::function<void()> function) {
  ++process.thread_count;
  threads_.push_back(
      std::make_unique<Thread>(Thread{.process = &process, .function = std::move(function)}));
}

void Scheduler::finish_thread(Thread& thread) {
  if (std::exchange(thread.is_finished, true)) return;
  for (int* word : thread.liveness_words) *word = 0;
  if (--thread.process->thread_count == 0) thread.process->descriptors.clear();
  notify_waiters();
}

void Scheduler::kill_process(Process& process) {
  process.is_killed = true;
  for (const auto& thread : threads_) {
    if (thread->process == &process && !thread->is_in_system_call) finish_thread(*thread);
  }
  if (current_->is_finished) suspend_current_thread();
}

void Scheduler::kill_other_processes() {
  for (Process& process : processes_) {
    if (&process != current_->process) kill_process(process);
  }
}

void Scheduler::halt_other_processes() {
  for (const auto& thread : threads_) {
    if (thread->process != current_->process) finish_thread(*thread);
  }
  events_.clear();
}

Duration Scheduler::get_pause_duration(const Process& process) const {
  TimePoint pause_time = now_;
  for (const auto& thread : threads_) {
    if (thread->process == &process) pause_time = std::min(pause_time, thread->pause_time);
  }
  return now_ - pause_time;
}

void Scheduler::run() {
  std::vector<Thread*> runnable_threads;
  while (!is_stopped_) {
    while (!events_.empty() && events_.begin()->first <= now_) {
      events_.extract(events_.begin()).mapped()();
    }
    runnable_threads.clear();
    TimePoint next_time = events_.empty() ? TimePoint::max() : events_.begin()->first;
    for (auto& thread : threads_) {
      if (thread->is_finished) {
        finished_threads_.push_back(std::move(thread));
        continue;
      }
      if (thread->wake_time <= now_) runnable_threads.push_back(thread.get());
      next_time = std::min(next_time, thread->wake_time);
    }
    std::erase(threads_, nullptr);
    if (runnable_threads.empty()) {
      now_ = next_time;
    } else {
      resume_thread(*runnable_threads[draw_integer(runnable_threads.size())]);
    }
  }
}

void Scheduler::enter_thread() {
  scheduler->current_->function();
  scheduler->finish_thread(*scheduler->current_);
  scheduler->suspend_current_thread();
}

// Only the first entry uses ucontext, which costs a system call.
void Scheduler::resume_thread(Thread& thread) {
  current_ = &thread;
  if (_setjmp(context_) == 0) {
    if (thread.stack) _longjmp(thread.context, 1);
    // NOLINTNEXTLINE(modernize-avoid-c-arrays)
    thread.stack = std::make_unique_for_overwrite<std::byte[]>(kStackSizeBytes);
    ucontext_t context{};
    ::getcontext(&context);
    context.uc_stack = {.ss_sp = thread.stack.get(), .ss_size = kStackSizeBytes};
    ::makecontext(&context, &enter_thread, 0);
    ::setcontext(&context);
  }
  current_ = nullptr;
}

void Scheduler::suspend_current_thread() {
  if (_setjmp(current_->context) == 0) _longjmp(context_, 1);
}

void Scheduler::reach_preemption_point(const void* site) {
  if (current_ == nullptr || atomic_section_depth_ != 0) return;
  now_ += kInstructionTime;
  const std::uint64_t random_bits = generator_();
  if (current_->process->accepts_faults && fault_rates.delay_weight != 0) {
    // The offset keeps the first executions of every site from being certain to fail.
    const std::uint32_t divisor = ++site_counts_[site] + 4;
    inject_fault(static_cast<double>(random_bits >> 32) * 0x1p-32 * divisor);
  }
  if (static_cast<std::uint32_t>(random_bits) % fault_rates.switch_interval == 0) {
    suspend_current_thread();
  }
}

void Scheduler::inject_fault(double scaled_fraction) {
  if (scaled_fraction < fault_rates.kill_weight) {
    ++counters["process kills"];
    kill_process(*current_->process);
  } else if (scaled_fraction < fault_rates.kill_weight + fault_rates.pause_weight) {
    ++counters["long pauses"];
    current_->pause_time = now_;
    sleep_for(draw_duration(20ms, 3s));
    current_->pause_time = TimePoint::max();
  } else if (scaled_fraction < fault_rates.delay_weight) {
    sleep_for(draw_duration(5us, 10ms));
  }
}

void Scheduler::sleep_for(Duration duration) {
  current_->wake_time = now_ + std::clamp<Duration>(duration, kInstructionTime, 24h);
  suspend_current_thread();
}

void Scheduler::wait_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = now_ + std::min<Duration>(timeout, 24h);
  const auto evaluate_condition = [&] {
    const ScopedAtomicSection section;
    return condition();
  };
  while (now_ < deadline && !evaluate_condition()) {
    current_->is_waiting = true;
    sleep_for(deadline - now_);
    current_->is_waiting = false;
  }
}

void Scheduler::notify_waiters() {
  for (const auto& thread : threads_) {
    if (thread->is_waiting) thread->wake_time = now_;
  }
}

void Scheduler::run_system_call(const std::function<void()>& function) {
  current_->is_in_system_call = true;
  function();
  current_->is_in_system_call = false;
  if (current_->process->is_killed) {
    ++counters["system calls after a kill"];
    kill_process(*current_->process);
  }
}

void Scheduler::schedule_event(Duration delay, std::function<void()> function) {
  events_.emplace(now_ + delay, std::move(function));
}

}  // namespace pagepool::simulation
