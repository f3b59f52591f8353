#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/check.h"
#include "platform/file.h"

namespace pagepool {

// Returns the value of `result`, and aborts with its message if it has none.
template <typename T>
T require_value(Result<T> result) {
  PAGEPOOL_CHECK(result.has_value(), "{}", result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

inline void overwrite_file(const std::string& path, std::uint64_t offset_bytes,
                           std::span<const std::byte> bytes) {
  require_value(require_value(File::open_path(path, O_WRONLY)).write_at(offset_bytes, bytes));
}

inline std::vector<std::byte> read_file_bytes(const std::string& path) {
  const File file = require_value(File::open_path(path, O_RDONLY));
  std::vector<std::byte> bytes(require_value(file.get_size()));
  require_value(file.read_at(0, bytes));
  return bytes;
}

inline void flip_bit(const std::string& path, std::uint64_t offset_bytes) {
  std::byte value{};
  require_value(require_value(File::open_path(path, O_RDONLY)).read_at(offset_bytes, {&value, 1}));
  value ^= std::byte{0x10};
  overwrite_file(path, offset_bytes, {&value, 1});
}

}  // namespace pagepool
