#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

#include "base/result.h"
#include "platform/atomic.h"
#include "platform/clock.h"
#include "platform/wait.h"

namespace pagepool::library {

// Nobody wakes a sleeper when the supervisor dies.
inline constexpr Duration kLivenessCheckInterval = std::chrono::milliseconds(100);

// Ends the waits of a handle's current call, at its timeout or on request.
class CallLimit {
 public:
  void begin_call() {
    if (std::exchange(is_continued_, false)) return;
    is_interrupted_.store(false, std::memory_order_relaxed);
    is_asynchronous = false;
    deadline_ = timeout == Duration::zero() ? TimePoint::max() : get_time() + timeout;
  }
  // Makes the next call continue one that another implementation has begun.
  void continue_call(TimePoint deadline) {
    deadline_ = deadline;
    is_continued_ = true;
  }

  // Async-signal-safe, in any thread. A futex wake-up does not access the word, which may have been
  // unmapped. A wait that it misses ends at the next check of the server's liveness.
  void interrupt_call() {
    is_interrupted_.store(true);
    if (const Atomic<std::uint32_t>* word = futex_word_.load()) wake_futex(*word);
  }
  void set_futex_word(const Atomic<std::uint32_t>& word) { futex_word_.store(&word); }

  [[nodiscard]] TimePoint get_deadline() const {
    return is_interrupted_.load() ? TimePoint() : deadline_;
  }
  // The same for a wait from `start_time`, which may be in a hit. A hit calls no begin_call().
  [[nodiscard]] TimePoint get_pause_deadline(TimePoint start_time) const {
    if (is_interrupted_.load()) return TimePoint();
    return timeout == Duration::zero() ? TimePoint::max() : start_time + timeout;
  }
  [[nodiscard]] bool is_interrupted() const { return is_interrupted_.load(); }
  [[nodiscard]] bool has_ended() const { return get_deadline() <= get_time(); }

  // For a call that has ended without an effect. It allocates no message.
  [[nodiscard]] Failure make_failure() const {
    return Failure(Error{is_interrupted_.load() ? ErrorCode::kInterrupted : ErrorCode::kTimeout});
  }

  Duration timeout{};            // Zero for none.
  bool is_asynchronous = false;  // The call submits or polls requests.

 private:
  TimePoint deadline_ = TimePoint::max();
  bool is_continued_ = false;
  std::atomic<bool> is_interrupted_ = false;
  std::atomic<const Atomic<std::uint32_t>*> futex_word_ = nullptr;
};

}  // namespace pagepool::library
