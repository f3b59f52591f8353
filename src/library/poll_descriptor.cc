#include "library/poll_descriptor.h"

#include <sys/epoll.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <cerrno>

namespace pagepool::library {

Result<PollDescriptor> PollDescriptor::create() {
  PollDescriptor result;
  result.epoll_.reset(::epoll_create1(EPOLL_CLOEXEC));
  if (!result.epoll_.is_valid()) return make_system_error(errno, "cannot create an epoll instance");
  result.timer_.reset(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC));
  if (!result.timer_.is_valid()) return make_system_error(errno, "cannot create a timerfd");
  PAGEPOOL_TRY(result.watch_descriptor(result.timer_.get()));
  return result;
}

Status PollDescriptor::watch_descriptor(int descriptor) const {
  epoll_event event{.events = EPOLLIN};
  if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0) return {};
  return make_system_error(errno, "cannot add descriptor={} to an epoll instance", descriptor);
}

Status PollDescriptor::add_source(int descriptor) {
  if (descriptor < 0 || std::ranges::count(sources_, descriptor) != 0) return {};
  PAGEPOOL_TRY(watch_descriptor(descriptor));
  sources_.push_back(descriptor);
  return {};
}

void PollDescriptor::remove_sources() {
  for (const int source : sources_) ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, source, nullptr);
  sources_.clear();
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
  ::timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace pagepool::library
