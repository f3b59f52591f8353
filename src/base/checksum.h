#pragma once

#include <isa-l/crc.h>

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

}  // namespace pagepool
