#pragma once

#include <array>

#include "base/result.h"
#include "platform/clock.h"
#include "platform/file_descriptor.h"

namespace pagepool::library {

// An epoll descriptor that is readable when one of its sources is, or when its timer has expired.
// A child of fork() shares it with its parent, and may only destroy it.
class PollDescriptor {
 public:
  static Result<PollDescriptor> create();

  // These move the epoll instance between implementations. The first takes it only on success.
  static Result<PollDescriptor> adopt_descriptor(int descriptor);
  void release_descriptor();

  // Returns -1 if the application has closed it.
  [[nodiscard]] int get_descriptor() const { return epoll_.get(); }

  // Ignores a negative descriptor and one that is a source already. Returns false on failure.
  using Sources = std::array<int, 2>;
  [[nodiscard]] bool add_sources(const Sources& sources);
  // Call it before closing a source: epoll keeps one that another process has open.
  void remove_sources();

  // Resets the timer so that it expires after at most `delay`; never if that is Duration::max().
  void set_timer(Duration delay);
  // Makes the next set_timer() replace a timer that the application has closed.
  void verify_timer() {
    if (timer_.get() < 0) expiry_time_ = TimePoint::max();
  }

 private:
  // These return false and set errno on failure.
  [[nodiscard]] bool watch_descriptor(int descriptor) const;
  [[nodiscard]] bool create_timer();

  FileDescriptor epoll_;
  FileDescriptor timer_;
  TimePoint expiry_time_ = TimePoint::max();
  Sources sources_ = {-1, -1};
};

}  // namespace pagepool::library
