#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/units.h"

namespace pagepool {

enum class ThreadState : std::uint8_t {
  kRunnable,     // On a CPU, or waiting for one.
  kStopped,      // By a signal, a debugger or the cgroup freezer.
  kLockWait,     // For a kernel memory lock, or for a mutex whose holder may be delayed.
  kDiskWait,     // In a system call that submits I/O or opens a file.
  kPageFault,    // In uninterruptible sleep, and in no known system call.
  kBlocked,      // In any other sleep, or not visible in /proc.
  kDumpingCore,  // It has taken a fatal signal, outside any system call, and has not exited yet.
  kSleeping,  // For an event, a timer or a file's data: no kernel lock and no other thread delays
              // it.
  kKilled,    // Asleep with SIGKILL pending.
  kReclaim,   // The kernel reclaims memory in it, or makes it wait for memory.
};

struct ThreadSample {
  ThreadState state = ThreadState::kBlocked;
  Duration cpu_time{};
  Duration
      kernel_time{};  // The part of `cpu_time` in system calls and page faults, in clock ticks.
};

// Reads the scheduler's view of a thread from /proc.
[[nodiscard]] ThreadSample sample_thread(int thread_id);

// Returns the parent's pid if the process is stopped and has not called exec since its fork.
[[nodiscard]] std::optional<int> find_parent_of_stopped_fork(int pid);

// Whether the thread is neither on a CPU nor waiting for one. False if its state cannot be read.
[[nodiscard]] bool is_thread_off_cpu(int thread_id);

// False for a thread that a debugger or the freezer holds, which SIGCONT does not resume.
[[nodiscard]] bool is_stopped_by_signal(int thread_id);

// Whether the cgroup freezer holds the thread on its way to user space, and so in no system call.
[[nodiscard]] bool is_frozen_outside_system_call(int thread_id);

// Whether the thread has been sent SIGKILL and has not acted on it yet.
[[nodiscard]] bool is_kill_pending(int thread_id);

// Whether the thread is a zombie. False if its state cannot be read.
[[nodiscard]] bool has_thread_exited(int thread_id);

// Counts zombies too. Returns 0 if the count cannot be read.
[[nodiscard]] int count_process_threads(int pid);

[[nodiscard]] constexpr std::string_view describe_thread_state(ThreadState state) {
  constexpr std::array kDescriptions = {"running",
                                        "stopped",
                                        "waiting for a lock",
                                        "waiting for the disk",
                                        "waiting in a page fault",
                                        "blocked",
                                        "dumping core",
                                        "sleeping",
                                        "killed but asleep",
                                        "waiting for memory"};
  return kDescriptions.at(static_cast<std::size_t>(state));
}

}  // namespace pagepool
