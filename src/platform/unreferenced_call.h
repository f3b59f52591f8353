#pragma once

#include <array>
#include <atomic>

namespace pagepool {

// A system call on a descriptor keeps that file, and so its locks, until it returns. These are the
// threads of one process that are in a call which changes memory or a directory, and so references
// no file. An unused element is 0.
using UnreferencedCallTable = std::array<std::atomic<int>, 1024>;

// Call it before other threads start. Without it, the class below does nothing.
void set_unreferenced_call_table(UnreferencedCallTable& table);

// If the process is killed inside this scope, it keeps all of its file locks until the calling
// thread has exited. See supervisor/lock_releaser.h.
class ScopedUnreferencedCall {
 public:
  ScopedUnreferencedCall();
  ScopedUnreferencedCall(const ScopedUnreferencedCall&) = delete;
  ScopedUnreferencedCall& operator=(const ScopedUnreferencedCall&) = delete;
  ~ScopedUnreferencedCall() {
    if (element_ != nullptr) element_->store(0);
  }

 private:
  std::atomic<int>* element_ = nullptr;
};

}  // namespace pagepool
