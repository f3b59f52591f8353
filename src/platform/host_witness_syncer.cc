#include "platform/host_witness_syncer.h"

#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <climits>
#include <condition_variable>
#include <mutex>
#include <string>
#include <tuple>
#include <utility>

#include "base/log.h"
#include "base/units.h"
#include "platform/background_task.h"
#include "platform/descriptor_table.h"

namespace pagepool {
namespace {

constexpr Duration kUnawaitedSyncInterval = std::chrono::milliseconds(100);
constexpr Duration kTimeoutReportInterval = std::chrono::minutes(1);

class ThreadedWitnessSyncer final : public HostWitnessSyncer {
 public:
  void request_sync(std::uint64_t lsn, bool is_awaited, TimePoint now) override {
    std::unique_lock lock(mutex_);
    if (lsn <= requested_lsn_) return;
    const bool is_idle = requested_lsn_ == synced_lsn_;
    if (is_awaited && awaited_lsn_ <= synced_lsn_) progress_time_ = now;
    requested_lsn_ = lsn;
    if (is_awaited) awaited_lsn_ = lsn;
    const std::string error = std::exchange(unlogged_error_, {});
    lock.unlock();
    if (!error.empty()) log_warning("{}; writes do not wait for the host witness", error);
    if (is_awaited || is_idle) request_added_.notify_one();
  }

  bool is_pending(std::uint64_t lsn, TimePoint now) override {
    std::unique_lock lock(mutex_);
    if (std::min(lsn, awaited_lsn_) <= synced_lsn_ || has_failed_) return false;
    if (now < progress_time_ + kWitnessSyncTimeout) return true;
    lock.unlock();
    if (now >= next_report_time_) {
      next_report_time_ = now + kTimeoutReportInterval;
      log_info("a sync of the host witness takes over {}; writes do not wait for it",
               format_duration(kWitnessSyncTimeout));
    }
    return false;
  }

  [[noreturn]] void run_syncs(const HostWitness& witness,
                              const std::function<void()>& on_completion) {
    for (bool is_name_durable = false;;) {
      const std::uint64_t lsn = wait_for_request();
      const Status status = witness.sync_copy(/*includes_name=*/!is_name_durable);
      is_name_durable |= status.has_value();
      std::unique_lock lock(mutex_);
      const bool is_awaited = awaited_lsn_ > synced_lsn_;
      if (!std::exchange(has_failed_, !status) && !status) unlogged_error_ = status.error().message;
      if (status) synced_lsn_ = lsn;
      progress_time_ = get_time();
      lock.unlock();
      if (is_awaited) on_completion();
    }
  }

 private:
  std::uint64_t wait_for_request() {
    std::unique_lock lock(mutex_);
    request_added_.wait(lock, [this] { return requested_lsn_ > synced_lsn_; });
    request_added_.wait_for(lock, kUnawaitedSyncInterval,
                            [this] { return awaited_lsn_ > synced_lsn_ && !has_failed_; });
    return requested_lsn_;
  }

  std::mutex mutex_;
  std::condition_variable request_added_;
  std::uint64_t requested_lsn_ = 1;  // The first sync is for the start's own record.
  std::uint64_t awaited_lsn_ = 0;
  std::uint64_t synced_lsn_ = 0;
  bool has_failed_ = false;
  std::string unlogged_error_;  // The thread has no descriptor of the log.
  TimePoint progress_time_;
  TimePoint next_report_time_;  // Not guarded: the thread does not use it.
};

}  // namespace

Result<std::shared_ptr<HostWitnessSyncer>> HostWitnessSyncer::start(
    const HostWitness& witness, int wake_descriptor, std::function<void()> on_completion) {
  const auto syncer = std::make_shared<ThreadedWitnessSyncer>();
  PAGEPOOL_TRY(start_thread([syncer, &witness, wake_descriptor, notify = std::move(on_completion)] {
    // A stuck sync outlives a kill, and would keep the locks of the instance's files.
    if (::close_range(INT_MAX, INT_MAX, CLOSE_RANGE_UNSHARE) == 0)
      std::ignore = close_other_descriptors({witness.get_copy_descriptor(), wake_descriptor});
    syncer->run_syncs(witness, notify);
  }));
  return std::shared_ptr<HostWitnessSyncer>(syncer);
}

}  // namespace pagepool
