#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/units.h"

namespace pagepool {

// Assigns consecutive ranges of a segment to arrays. With a null base it only adds up the sizes.
class RegionAllocator {
 public:
  RegionAllocator(std::byte* base_address, std::uint64_t header_bytes)
      : base_address_(base_address), size_bytes_(header_bytes) {}

  template <typename T>
  void assign_array(std::span<T>& array, std::uint64_t count, std::uint64_t alignment_bytes = 64) {
    size_bytes_ = round_up(size_bytes_, alignment_bytes);
    if (base_address_ != nullptr)
      array = {reinterpret_cast<T*>(base_address_ + size_bytes_), count};
    size_bytes_ = round_up(size_bytes_ + count * sizeof(T), alignment_bytes);
  }

  [[nodiscard]] std::uint64_t get_size() const { return size_bytes_; }

 private:
  std::byte* base_address_;
  std::uint64_t size_bytes_;
};

}  // namespace pagepool
