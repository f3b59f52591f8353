#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "layout/shared_state.h"
#include "platform/file_descriptor.h"

namespace pagepool {

// One wake event per service, by ServiceId. The supervisor creates them; every process has them.
using ServiceDescriptors = std::array<int, kServiceCount>;

// Wakes other processes. It makes a system call only if the target sleeps. Thread-safe.
class Waker {
 public:
  Waker(const SharedState& shared, const ServiceDescriptors& service_descriptors)
      : shared_(shared), service_descriptors_(service_descriptors) {}
  // For an attached process. `service_events` are guarded, by ServiceId, and outlive the waker.
  Waker(const SharedState& shared, const std::vector<FileDescriptor>* service_events)
      : shared_(shared), service_descriptors_{}, service_events_(service_events) {}

  void wake_service(ServiceId service) const;

  // Only for server processes, which can open the supervisor's wake pipes.
  void wake_slot(SlotIndex slot_index);

  [[nodiscard]] int get_service_descriptor(ServiceId service) const {
    const auto index = static_cast<std::size_t>(service);
    return service_events_ != nullptr ? (*service_events_)[index].get()
                                      : service_descriptors_[index];
  }

 private:
  struct CachedPipe {
    std::uint32_t incarnation = 0;
    std::shared_ptr<const FileDescriptor> descriptor;
  };

  // Returns null if the slot has no wake pipe.
  std::shared_ptr<const FileDescriptor> get_wake_pipe(SlotIndex slot_index);

  const SharedState& shared_;
  ServiceDescriptors service_descriptors_;
  const std::vector<FileDescriptor>* service_events_ = nullptr;
  std::mutex pipes_mutex_;
  std::vector<CachedPipe> pipes_;  // By slot index.
};

// The sleeping side. Construct it before checking for work; a wake-up after that is not lost.
class WaitTicket {
 public:
  explicit WaitTicket(Waiter& waiter) : waiter_(waiter), wake_count_(waiter.wake_count.load()) {}

  // Sleeps until woken, for at most `timeout`.
  void wait_for_wake(Duration timeout);

  [[nodiscard]] bool is_woken() const { return waiter_.wake_count.load() != wake_count_; }
  // Polls for about as long as sleeping and being woken would take. Returns true if woken.
  [[nodiscard]] bool spin_for_wake() const;

  // Makes wakers signal the wake descriptor until disarm_descriptor(). Returns false if a wake-up
  // has already arrived, in which case the caller must not sleep.
  [[nodiscard]] bool arm_descriptor() {
    waiter_.mode.store(WaitMode::kDescriptor);
    return !is_woken();
  }
  void disarm_descriptor() { waiter_.mode.store_release(WaitMode::kAwake); }

 private:
  Waiter& waiter_;
  std::uint32_t wake_count_;
};

}  // namespace pagepool
