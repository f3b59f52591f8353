#pragma once

#include <atomic>
#include <cstddef>
#include <cstring>

#include "platform/role_view.h"

namespace pagepool {

#ifdef PAGEPOOL_SIMULATION
// Defined by the simulation, which may switch to another process or kill this one in each call.
void reach_preemption_point();
void reach_atomic_store(const void* address, Owner owner);  // Also checks this process's role.
void copy_shared_bytes(void* destination, const void* source, std::size_t size_bytes);
#else
inline void reach_preemption_point() {}
inline void reach_atomic_store(const void* /*address*/, Owner /*owner*/) {}

// Copies from or to shared memory that another process may access at the same time.
inline void copy_shared_bytes(void* destination, const void* source, std::size_t size_bytes) {
  std::memcpy(destination, source, size_bytes);
}
#endif

// An atomic value in shared memory; all-zero bytes represent T{}. Operations are sequentially
// consistent unless their name says otherwise.
template <typename T, Owner kOwner = Owner::kAnyRole>
class Atomic {
 public:
  using View = RoleView<kOwner>;

  // An atomic that is not lock-free uses a process-local lock, which other processes ignore.
  static_assert(std::atomic<T>::is_always_lock_free);

  [[nodiscard]] T load() const {
    reach_preemption_point();
    return value_.load();
  }
  // Loads after all earlier plain reads, so an unchanged value validates an optimistic copy.
  [[nodiscard]] T load_after_copy() const {
    std::atomic_thread_fence(std::memory_order_acquire);
    return load();
  }
  void store(T value, View /*view*/ = {}) {
    reach_atomic_store(this, kOwner);
    value_.store(value);
  }
  // Cheaper than store(), but a later load of another variable may precede it.
  void store_release(T value, View /*view*/ = {}) {
    reach_atomic_store(this, kOwner);
    value_.store(value, std::memory_order_release);
  }
  T exchange(T value, View /*view*/ = {}) {
    reach_atomic_store(this, kOwner);
    return value_.exchange(value);
  }
  bool compare_and_swap(T expected, T desired, View /*view*/ = {}) {
    reach_atomic_store(this, kOwner);
    return value_.compare_exchange_strong(expected, desired);
  }
  T fetch_add(T increment, View /*view*/ = {}) {
    reach_atomic_store(this, kOwner);
    return value_.fetch_add(increment);
  }
  T fetch_or(T mask, View /*view*/ = {}) {
    reach_atomic_store(this, kOwner);
    return value_.fetch_or(mask);
  }
  // Adds without a locked instruction. Only for a variable that has a single writer.
  void add_as_owner(T increment, View view = {}) { store_release(value_.load() + increment, view); }
  // Stores `value` unless the variable is already at most that large.
  void store_minimum(T value, View view = {}) {
    for (T current = load(); value < current && !compare_and_swap(current, value, view);) {
      current = load();
    }
  }

  // Stores `value` unless the variable is already at least that large.
  void store_maximum(T value, View view = {}) {
    for (T current = load(); current < value && !compare_and_swap(current, value, view);) {
      current = load();
    }
  }

 private:
  std::atomic<T> value_;
};

}  // namespace pagepool
