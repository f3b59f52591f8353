#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

// The parity of a batch is the XOR of all parts of its records that have the parity's size.
namespace pagepool {

// A repair tries each part, so smaller parts would make a wrong match of the checksum too likely.
inline constexpr std::size_t kMinParitySizeBytes = 256;

// The size of `destination` is a multiple of kMinParitySizeBytes.
inline void xor_bytes(const std::byte* source, std::span<std::byte> destination) {
  using Vector [[gnu::vector_size(16)]] = std::uint64_t;
  for (std::size_t offset = 0; offset < destination.size(); offset += sizeof(Vector)) {
    Vector left;
    Vector right;
    std::memcpy(&left, &destination[offset], sizeof(left));
    std::memcpy(&right, source + offset, sizeof(right));
    left ^= right;
    std::memcpy(&destination[offset], &left, sizeof(left));
  }
}

inline void add_parts_to_parity(std::span<const std::byte> records, std::span<std::byte> parity) {
  for (std::size_t offset = 0; offset < records.size(); offset += parity.size())
    xor_bytes(&records[offset], parity);
}

}  // namespace pagepool
