#pragma once

#include <sys/epoll.h>

#include <cstdint>
#include <functional>
#include <unordered_map>

#include "base/result.h"
#include "platform/clock.h"
#include "platform/file_descriptor.h"

namespace pagepool {

// Calls a handler for each descriptor that is ready. For processes off the request path.
class EventLoop {
 public:
  // Ends the registration when it is destroyed or overwritten, which must happen before the
  // descriptor is closed: epoll would keep it while another process has a duplicate.
  class Watch {
   public:
    Watch() = default;
    Watch(Watch&& other) noexcept { *this = std::move(other); }
    Watch& operator=(Watch&& other) noexcept;
    ~Watch() { cancel(); }

    void cancel();

   private:
    friend class EventLoop;
    EventLoop* loop_ = nullptr;
    int descriptor_ = -1;
    std::uint64_t id_ = 0;
  };

  EventLoop();
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;

  // `handler` may destroy any watch, including its own.
  Result<Watch> watch_descriptor(int descriptor, std::function<void()> handler,
                                 std::uint32_t events = EPOLLIN);

  // Waits for events until `deadline` at the latest, and calls their handlers.
  void dispatch_events(TimePoint deadline);

  // Returns a descriptor that is readable while an event is pending.
  [[nodiscard]] int get_descriptor() const { return epoll_.get(); }

 private:
  FileDescriptor epoll_;
  std::unordered_map<std::uint64_t, std::function<void()>> handlers_;
  std::uint64_t last_id_ = 0;
};

}  // namespace pagepool
