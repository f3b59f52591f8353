#include "library/poll_descriptor.h"

#include <sys/epoll.h>
#include <sys/timerfd.h>

#include <cerrno>
#include <tuple>

namespace pagepool::library {

Result<PollDescriptor> PollDescriptor::create() {
  PollDescriptor result;
  result.epoll_.reset(::epoll_create1(EPOLL_CLOEXEC));
  if (!result.epoll_.is_valid()) return make_system_error(errno, "cannot create an epoll instance");
  PAGEPOOL_TRY(result.epoll_.enable_guard());
  if (!result.create_timer()) return make_system_error(errno, "cannot create a timerfd");
  return result;
}

Result<PollDescriptor> PollDescriptor::adopt_descriptor(int descriptor) {
  PollDescriptor result;
  result.epoll_.reset(descriptor);
  try {
    if (result.create_timer() && result.epoll_.enable_guard()) return result;
  } catch (const std::bad_alloc&) {
    errno = ENOMEM;
  }
  std::ignore = result.epoll_.release();
  return make_system_error(errno, "cannot take over the poll descriptor");
}

void PollDescriptor::release_descriptor() {
  set_timer(Duration::max());  // A child of fork() can keep the timer open, and so a source.
  std::ignore = epoll_.release();
}

bool PollDescriptor::create_timer() try {
  FileDescriptor timer(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC));
  if (!timer.is_valid() || !timer.enable_guard() || !watch_descriptor(timer.get())) return false;
  timer_ = std::move(timer);
  return true;
} catch (const std::bad_alloc&) {
  return false;
}

bool PollDescriptor::watch_descriptor(int descriptor) const {
  epoll_event event{.events = EPOLLIN};
  return ::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

bool PollDescriptor::add_sources(const Sources& sources) {
  for (std::size_t index = 0; index < sources.size(); ++index) {
    if (sources[index] < 0 || sources[index] == sources_[index]) continue;
    if (!watch_descriptor(sources[index])) return false;
    sources_[index] = sources[index];
  }
  return true;
}

void PollDescriptor::remove_sources() {
  for (int& source : sources_) {
    if (source >= 0) ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, std::exchange(source, -1), nullptr);
  }
}

void PollDescriptor::set_timer(Duration delay) {
  itimerspec setting{};
  if (delay == Duration::max()) {
    if (std::exchange(expiry_time_, TimePoint::max()) == TimePoint::max()) return;
  } else {
    const TimePoint now = get_time();
    const bool is_early_enough = expiry_time_ <= now + delay;
    if (is_early_enough && (expiry_time_ > now || delay == Duration::zero())) return;
    expiry_time_ = now + delay;
    const std::int64_t nanoseconds = expiry_time_.time_since_epoch().count();
    setting.it_value = {nanoseconds / std::nano::den, nanoseconds % std::nano::den};
  }
  int timer = timer_.get();
  if (timer < 0 && create_timer()) timer = timer_.get();
  ::timerfd_settime(timer, TFD_TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace pagepool::library
