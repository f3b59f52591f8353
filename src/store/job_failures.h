#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/log.h"
#include "layout/shared_state.h"
#include "platform/clock.h"

namespace pagepool {

enum class StoreJob : std::uint8_t {
  kOpening,
  kCommit,
  kSealing,
  kRequest,
  kCleaning,
  kReplacement,
  kWriteBack,
  kLoading,
  kCount
};

// Reports the failures of the checkpointer's jobs in the log and the status, and spaces their
// attempts. While a job fails, writes that find no space fail too instead of waiting.
class JobFailures {
 public:
  explicit JobFailures(ControlHeader& header) : log_(header.log), store_(header.store) {}

  // An overdue transfer is no failure of the disk, and is repeated at once.
  void record_outcome(StoreJob job, const Status& outcome) {
    State& state = states_[static_cast<std::size_t>(job)];
    if (!outcome && outcome.error().system_errno == ETIMEDOUT) {
      log_warning("{}; repeating it", outcome.error().message);
      return;
    }
    int system_errno = 0;
    if (!outcome)
      system_errno = outcome.error().system_errno != 0 ? outcome.error().system_errno : EIO;
    if (std::exchange(state.system_errno, system_errno) != system_errno && !outcome) {
      log_error("checkpoint failed, and is repeated until it succeeds: {}",
                outcome.error().message);
    }
    if (job == StoreJob::kOpening || job == StoreJob::kLoading)
      store_.load_errno.store(state.retry_delay == kMaxRetryDelay ? system_errno : 0);
    log_.checkpoint_errno.store(std::ranges::max(states_, {}, &State::system_errno).system_errno);
    if (outcome) {
      state.retry_delay = {};
      return;
    }
    log_.failed_checkpoint_count.add_as_owner(1);
    state.retry_delay = std::clamp(2 * state.retry_delay, kMinRetryDelay, kMaxRetryDelay);
    state.retry_time = get_time() + state.retry_delay;
  }

  // Returns zero once `job` may make another attempt.
  [[nodiscard]] Duration get_retry_delay(StoreJob job) const {
    const State& state = states_[static_cast<std::size_t>(job)];
    return state.system_errno == 0 ? Duration::zero()
                                   : std::max(state.retry_time - get_time(), Duration::zero());
  }

 private:
  static constexpr Duration kMinRetryDelay = std::chrono::milliseconds(5);
  static constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(200);

  struct State {
    int system_errno = 0;
    Duration retry_delay{};
    TimePoint retry_time;
  };

  LogState& log_;
  StoreState& store_;
  std::array<State, static_cast<std::size_t>(StoreJob::kCount)> states_;
};

}  // namespace pagepool
