#include "server/event_loop.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <span>

#include "base/check.h"

namespace pagepool {

EventLoop::Watch& EventLoop::Watch::operator=(Watch&& other) noexcept {
  cancel();
  loop_ = std::exchange(other.loop_, nullptr);
  descriptor_ = other.descriptor_;
  id_ = other.id_;
  return *this;
}

void EventLoop::Watch::cancel() {
  if (loop_ == nullptr) return;
  ::epoll_ctl(loop_->epoll_.get(), EPOLL_CTL_DEL, descriptor_, nullptr);
  std::exchange(loop_, nullptr)->handlers_.erase(id_);
}

EventLoop::EventLoop() : epoll_(::epoll_create1(EPOLL_CLOEXEC)) {
  PAGEPOOL_CHECK(epoll_.is_valid(), "epoll_create1: errno={}", errno);
}

Result<EventLoop::Watch> EventLoop::watch_descriptor(int descriptor, std::function<void()> handler,
                                                     std::uint32_t events) {
  epoll_event event{.events = events, .data = {.u64 = ++last_id_}};
  if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
    return make_system_error(errno, "cannot add descriptor {} to epoll", descriptor);
  }
  handlers_.emplace(last_id_, std::move(handler));
  Watch watch;
  watch.loop_ = this;
  watch.descriptor_ = descriptor;
  watch.id_ = last_id_;
  return watch;
}

void EventLoop::dispatch_events(TimePoint deadline) {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - get_time());
  std::array<epoll_event, 256> events;
  const int event_count = ::epoll_wait(epoll_.get(), events.data(), events.size(),
                                       std::clamp<std::int64_t>(timeout.count(), 0, INT_MAX));
  for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
    const auto entry = handlers_.find(std::uint64_t{event.data.u64});
    if (entry == handlers_.end()) continue;
    const std::function<void()> handler = entry->second;  // The call may erase the entry.
    handler();
  }
}

}  // namespace pagepool
