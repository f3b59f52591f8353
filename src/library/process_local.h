#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

namespace pagepool::library {

// Identifies the process that constructed it. It refers to a MADV_WIPEONFORK page, so it needs
// neither a system call nor a pthread_atfork handler, which clone(2) and _Fork(3) would bypass.
class ProcessIdentity {
 public:
  ProcessIdentity();

  // False in every descendant of fork().
  [[nodiscard]] bool is_current() const {
    return current_epoch_->load(std::memory_order_relaxed) == epoch_;
  }

 private:
  std::atomic<std::uint64_t>* current_epoch_;
  std::uint64_t epoch_ = 0;
};

// Returns `variable`. The simulation, whose processes share their static variables, returns a copy
// per process instead.
std::atomic<void*>& get_process_variable(std::atomic<void*>& variable);

// Returns this process's only T, which is never destroyed. A child of fork() gets a new one and
// never touches the inherited one, whose mutex another thread may have held.
template <typename T>
T& get_process_local() {
  struct Entry {
    ProcessIdentity process;
    T value;
  };
  static constinit std::atomic<void*> variable = nullptr;
  std::atomic<void*>& current_entry = get_process_variable(variable);
  void* entry = current_entry.load();
  if (entry == nullptr || !static_cast<Entry*>(entry)->process.is_current()) {
    auto new_entry = std::make_unique<Entry>();
    if (current_entry.compare_exchange_strong(entry, new_entry.get())) entry = new_entry.release();
  }
  return static_cast<Entry*>(entry)->value;
}

}  // namespace pagepool::library
