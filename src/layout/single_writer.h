#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <type_traits>

#include "platform/atomic.h"

namespace pagepool {

// Containers in shared memory with one writer, which may be killed or stopped at any instruction,
// and readers that never wait for it. All-zero bytes are their initial state.

// A plain value. Others read it only after an atomic store has published it.
template <typename T, Owner kOwner>
class OwnedValue {
 public:
  OwnedValue& operator=(const OwnedValue&) = delete;
  OwnedValue& operator=(const T& value) {
    get_writable() = value;
    return *this;
  }
  operator const T&() const { return value_; }  // NOLINT(google-explicit-constructor)
  const T* operator->() const { return &value_; }
  [[nodiscard]] T& get_writable(RoleView<kOwner> /*view*/ = {}) { return value_; }

 private:
  T value_;
};

// A value of any size that changes atomically. The writer fills the copy that is not current.
template <typename T, Owner kOwner = Owner::kAnyRole>
class PublishedValue {
 public:
  [[nodiscard]] T load() const {
    static_assert(std::is_trivially_copyable_v<T>);
    while (true) {
      const std::uint64_t version = version_.load();
      T value;
      copy_shared_bytes(&value, &copies_[version % 2], sizeof(T));
      if (version_.load_after_copy() == version) return value;
    }
  }

  void store(const T& value, RoleView<kOwner> view = {}) {
    const std::uint64_t version = version_.load() + 1;
    copy_shared_bytes(&copies_[version % 2], &value, sizeof(T));
    version_.store(version, view);
  }

  // Increases with each store().
  [[nodiscard]] std::uint64_t get_version() const { return version_.load(); }

 private:
  Atomic<std::uint64_t, kOwner> version_;
  std::array<T, 2> copies_;
};

// The last kCapacity elements of a sequence. One spare element is the one being written.
template <typename T, std::size_t kCapacity, Owner kOwner = Owner::kAnyRole>
class RecordRing {
 public:
  static constexpr std::size_t kElementCount = kCapacity + 1;

  [[nodiscard]] std::uint64_t get_count() const { return count_.load(); }
  [[nodiscard]] std::uint64_t get_first_position() const {
    return std::max<std::uint64_t>(get_count(), kCapacity) - kCapacity;
  }

  // Returns nothing if the element does not exist yet, or has been overwritten.
  [[nodiscard]] std::optional<T> load_element(std::uint64_t position) const {
    static_assert(std::is_trivially_copyable_v<T>);
    if (position >= get_count()) return std::nullopt;
    T value;
    copy_shared_bytes(&value, &elements_[position % kElementCount], sizeof(T));
    if (count_.load_after_copy() - position > kCapacity) return std::nullopt;
    return value;
  }

  void append_element(const T& value, RoleView<kOwner> view = {}) {
    store_element(get_count(), value, view);
  }

  // Makes `value` the last element. Elements that this skips keep their bytes.
  void store_element(std::uint64_t position, const T& value, RoleView<kOwner> view = {}) {
    copy_shared_bytes(&elements_[position % kElementCount], &value, sizeof(T));
    count_.store(position + 1, view);
  }

 private:
  Atomic<std::uint64_t, kOwner> count_;
  std::array<T, kElementCount> elements_;
};

}  // namespace pagepool
