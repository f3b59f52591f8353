#pragma once

#include <isa-l/crc.h>
#include <isa-l/crc64.h>

#include <cstddef>
#include <cstdint>
#include <span>

namespace pagepool {

// Returns the CRC32C of `data`, which is at most 2 GiB long, continuing from `previous_checksum`.
[[nodiscard]] inline std::uint32_t compute_crc32c(std::span<const std::byte> data,
                                                  std::uint32_t previous_checksum = 0) {
  auto* bytes = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(data.data()));
  return ~::crc32_iscsi(bytes, static_cast<int>(data.size()), ~previous_checksum);
}

// Returns the checksum to store with a new page version. All pages that embed their own CRC have
// the same CRC under that polynomial, so this one is a variant that no known page format uses.
[[nodiscard]] inline std::uint32_t compute_page_checksum(std::span<const std::byte> page) {
  const std::uint64_t crc =
      ::crc64_jones_norm(0, reinterpret_cast<const unsigned char*>(page.data()), page.size());
  return static_cast<std::uint32_t>(crc ^ crc >> 32);
}

// A page that was written in format 1 or 2 keeps its CRC32C until it is written again.
[[nodiscard]] inline bool matches_page_checksum(std::span<const std::byte> page,
                                                std::uint32_t stored_checksum) {
  return compute_page_checksum(page) == stored_checksum || compute_crc32c(page) == stored_checksum;
}

}  // namespace pagepool
