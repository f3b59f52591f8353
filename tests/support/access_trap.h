#pragma once

#include <sys/mman.h>
#include <ucontext.h>

#include <csignal>
#include <cstdint>
#include <functional>
#include <utility>

#include "base/units.h"

namespace pagepool {

// Runs `action` directly before the next access to `address`, as if the thread were preempted
// there. Other accesses to that page are single-stepped. Only one object may exist, and only one
// thread.
class AccessTrap {
 public:
  AccessTrap(const void* address, std::function<void()> action)
      : address_(address), action_(std::move(action)) {
    current_trap = this;
    struct sigaction handler {};
    handler.sa_sigaction = handle_signal;
    handler.sa_flags = SA_SIGINFO;
    ::sigaction(SIGSEGV, &handler, &old_fault_handler_);
    ::sigaction(SIGTRAP, &handler, &old_step_handler_);
    protect_page(PROT_NONE);
  }
  AccessTrap(const AccessTrap&) = delete;
  AccessTrap& operator=(const AccessTrap&) = delete;
  ~AccessTrap() {
    protect_page(PROT_READ | PROT_WRITE);
    ::sigaction(SIGSEGV, &old_fault_handler_, nullptr);
    ::sigaction(SIGTRAP, &old_step_handler_, nullptr);
  }

  [[nodiscard]] bool has_fired() const { return has_fired_; }

 private:
  static void handle_signal(int signal_number, siginfo_t* information, void* context) {
    constexpr greg_t kTrapFlag = 0x100;
    greg_t& flags = static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_EFL];
    current_trap->protect_page(signal_number == SIGTRAP ? PROT_NONE : PROT_READ | PROT_WRITE);
    if (signal_number == SIGTRAP) {
      flags &= ~kTrapFlag;
    } else if (information->si_addr != current_trap->address_) {
      flags |= kTrapFlag;
    } else {
      current_trap->action_();
      current_trap->has_fired_ = true;
    }
  }

  void protect_page(int protection) const {
    const auto page_address = round_down(reinterpret_cast<std::uintptr_t>(address_), 4 * kKiB);
    ::mprotect(reinterpret_cast<void*>(page_address), 1, protection);
  }

  static inline AccessTrap* current_trap = nullptr;
  const void* address_;
  std::function<void()> action_;
  volatile bool has_fired_ = false;
  struct sigaction old_fault_handler_ {};
  struct sigaction old_step_handler_ {};
};

}  // namespace pagepool
