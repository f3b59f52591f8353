#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "base/result.h"
#include "base/units.h"

namespace pagepool {

inline constexpr std::size_t kHugePageSizeBytes = 2 * kMiB;

// Owns inaccessible addresses that commit no memory, and unmaps whatever is mapped into them. They
// are aligned to 2 MiB, or to 1 GiB from that size on. A child of fork() does not inherit them: it
// calls abandon() on its copy of this object, if it destroys it at all.
class AddressRange {
 public:
  static Result<AddressRange> reserve(std::uint64_t size_bytes);
  // Reserves `max_bytes`. In a process with fewer addresses, as under Valgrind or ulimit -v, it
  // reserves `min_bytes` and at most a quarter of the remaining ones.
  static Result<AddressRange> reserve_between(std::uint64_t min_bytes, std::uint64_t max_bytes);

  // Takes over the range of an abandoned object, with its mappings.
  static AddressRange adopt_range(std::span<std::byte> range);

  AddressRange(AddressRange&& other) noexcept : range_(std::exchange(other.range_, {})) {}
  AddressRange& operator=(AddressRange&&) = delete;  // Would unmap a range in use.
  ~AddressRange();

  // Makes the destructor leave the addresses alone.
  void abandon() { range_ = {}; }

  [[nodiscard]] std::span<std::byte> get_range() const { return range_; }

 private:
  explicit AddressRange(std::span<std::byte> range) : range_(range) {}

  std::span<std::byte> range_;  // Empty after a move.
};

// Removes the mappings in a part of an AddressRange, which stays reserved. The kernel then no
// longer visits this process when it allocates or releases their memory.
Status unmap_memory(std::span<std::byte> range);

// Keeps the mappings in `range` out of core dumps and children of fork().
Status exclude_from_copies(std::span<std::byte> range);

}  // namespace pagepool
