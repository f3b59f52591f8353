#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/result.h"
#include "platform/atomic.h"
#include "registry/waker.h"

namespace pagepool {

// Runs one blocking job at a time for the wal_writer, on a thread with a descriptor table of its
// own. A job that is stuck on another disk outlives a kill, and would otherwise keep the locks of
// the instance's files. So a descriptor is valid either in the jobs or outside them.
class IsolatedThread {
 public:
  // `waker`, and whatever a job refers to, must outlive the process.
  static Result<std::shared_ptr<IsolatedThread>> start(const Waker& waker);

  // Requires that the result of the previous job has been taken.
  void start_job(std::function<Status()> job);
  // Returns the result once. The wal_writer is woken when it is available.
  [[nodiscard]] std::optional<Status> take_result();

 private:
  enum : std::uint32_t { kIdle, kRunning, kFinished };

  [[noreturn]] void run_jobs(const Waker& waker);

  Atomic<std::uint32_t> state_{};  // Passes the other fields between the two threads.
  std::function<Status()> job_;
  Status result_;
};

}  // namespace pagepool
