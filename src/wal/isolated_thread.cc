#include "wal/isolated_thread.h"

#include "platform/background_task.h"
#include "platform/descriptor_table.h"
#include "platform/wait.h"

namespace pagepool {

Result<std::shared_ptr<IsolatedThread>> IsolatedThread::start(const Waker& waker) {
  auto thread = std::make_shared<IsolatedThread>();
  PAGEPOOL_TRY(start_thread([thread, &waker] { thread->run_jobs(waker); }));
  return thread;
}

void IsolatedThread::start_job(std::function<Status()> job) {
  job_ = std::move(job);
  state_.store(kRunning);
  wake_futex(state_);
}

std::optional<Status> IsolatedThread::take_result() {
  if (state_.load() != kFinished) return std::nullopt;
  state_.store(kIdle);
  return std::move(result_);
}

void IsolatedThread::run_jobs(const Waker& waker) {
  unshare_descriptor_table(waker.get_service_descriptor(ServiceId::kWalWriter));
  while (true) {
    for (std::uint32_t state = state_.load(); state != kRunning; state = state_.load())
      wait_on_futex(state_, state, Duration::max());
    result_ = job_();
    state_.store(kFinished);
    waker.wake_service(ServiceId::kWalWriter);
  }
}

}  // namespace pagepool
