#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include "support/stored_instance.h"

namespace pagepool {

// Changes a few bytes within the first 256 of records of `record_size_bytes`.
inline void damage_records(FuzzedDataProvider& input, std::span<std::byte> bytes,
                           std::size_t record_size_bytes) {
  for (int count = input.ConsumeIntegralInRange(0, 12); count > 0; --count) {
    const auto index =
        input.ConsumeIntegralInRange<std::size_t>(0, bytes.size() / record_size_bytes - 1);
    const std::size_t offset_bytes =
        index * record_size_bytes + input.ConsumeIntegral<std::uint8_t>();
    bytes[offset_bytes] ^= std::byte{input.ConsumeIntegral<std::uint8_t>()};
  }
}

// Replaces the file's contents with `bytes` or a prefix of them.
inline void store_damaged_file(FuzzedDataProvider& input, const std::string& path,
                               std::span<const std::byte> bytes) {
  overwrite_file(path, 0, bytes);
  if (input.ConsumeBool()) {
    std::filesystem::resize_file(path, input.ConsumeIntegralInRange<std::size_t>(0, bytes.size()));
  }
}

}  // namespace pagepool
