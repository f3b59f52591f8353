// epoll(7) and timerfd_create(2).

#include <sys/epoll.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <cerrno>

#include "simulation/descriptors.h"

namespace pagepool::simulation {
namespace {

class EpollInstance final : public KernelObject {
 public:
  // As in the kernel, it lasts until its object is closed in every process.
  struct Interest {
    [[nodiscard]] std::uint32_t get_mask() const { return event.events | EPOLLHUP | EPOLLERR; }
    [[nodiscard]] std::uint32_t get_ready_events() const {
      return may_be_ready && !lifetime.expired() ? object->get_events() & get_mask() : 0;
    }

    int descriptor;
    const KernelObject* object;
    std::weak_ptr<KernelObject> lifetime;
    epoll_event event;
    bool may_be_ready = true;
  };

  [[nodiscard]] std::uint32_t get_events() const override {
    return std::ranges::any_of(interests, &Interest::get_ready_events) ? POLLIN : 0;
  }

  int take_events(std::span<epoll_event> events) {
    std::size_t event_count = 0;
    for (Interest& interest : interests) {
      if (event_count == events.size()) break;
      const std::uint32_t ready_events = interest.get_ready_events();
      interest.may_be_ready = ready_events != 0 && (interest.event.events & EPOLLET) == 0;
      if (ready_events == 0) continue;
      // The order is random.
      const std::size_t index = get_scheduler().draw_integer(event_count + 1);
      events[event_count] = {ready_events, interest.event.data};
      std::swap(events[index], events[event_count++]);
    }
    return static_cast<int>(event_count);
  }

  std::vector<Interest> interests;

 private:
  void observe_events(const KernelObject& source, std::uint32_t events) override {
    for (Interest& interest : interests) {
      if (interest.object != &source || interest.lifetime.expired() ||
          (interest.get_mask() & events) == 0) {
        continue;
      }
      interest.may_be_ready = true;
      signal_events(POLLIN);
    }
  }
};

struct Timer final : ReadableFlag {
  std::uint64_t setting_count = 0;
};

}  // namespace

SIMULATED_FUNCTION(int, epoll_create1)(int /*flags*/) {
  return add_descriptor(std::make_shared<EpollInstance>()).release();
}

SIMULATED_FUNCTION(int, epoll_ctl)(int epoll, int operation, int descriptor, epoll_event* event) {
  REACH_CALLER_PREEMPTION_POINT();
  const auto instance = get_kernel_object<EpollInstance>(epoll);
  const auto object = get_kernel_object<KernelObject>(descriptor);
  auto& interests = instance->interests;
  std::erase_if(interests, [](const auto& interest) { return interest.lifetime.expired(); });
  const auto interest = std::ranges::find_if(interests, [&](const auto& candidate) {
    return candidate.descriptor == descriptor && candidate.object == object.get();
  });
  if (operation == EPOLL_CTL_ADD) {
    if (interest != interests.end()) return fail_with_errno(EEXIST);
    object->epoll_instances.push_back(instance);
  } else {
    if (interest == interests.end()) return fail_with_errno(ENOENT);
    interests.erase(interest);
  }
  if (operation != EPOLL_CTL_DEL) interests.push_back({descriptor, object.get(), object, *event});
  return 0;
}

SIMULATED_FUNCTION(int, epoll_wait)(int epoll, epoll_event* events, int capacity, int timeout_ms) {
  REACH_CALLER_PREEMPTION_POINT();
  EpollInstance& instance = *get_kernel_object<EpollInstance>(epoll);
  int event_count = 0;
  const auto take_events = [&] {
    event_count = instance.take_events({events, events + capacity});
    instance.waiters.add_current_thread();
    return event_count != 0;
  };
  get_scheduler().wait_until(take_events, timeout_ms < 0 ? Duration::max() : timeout_ms * 1ms);
  return event_count;
}

SIMULATED_FUNCTION(int, timerfd_create)(int /*clock*/, int /*flags*/) {
  return add_descriptor(std::make_shared<Timer>()).release();
}

SIMULATED_FUNCTION(int, timerfd_settime)
(int descriptor, int flags, const itimerspec* setting, itimerspec* /*old_setting*/) {
  SIMULATION_REQUIRE(flags == TFD_TIMER_ABSTIME, "a relative timerfd is not simulated");
  const auto timer = get_kernel_object<Timer>(descriptor);
  timer->is_set = false;
  const std::uint64_t setting_count = ++timer->setting_count;
  const TimePoint expiry_time(setting->it_value.tv_sec * 1s + setting->it_value.tv_nsec * 1ns);
  if (expiry_time == TimePoint()) return 0;
  get_scheduler().schedule_event(expiry_time - get_time(), [timer, setting_count] {
    if (timer->setting_count == setting_count) timer->set_flag();
  });
  return 0;
}

}  // namespace pagepool::simulation
