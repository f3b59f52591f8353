// An accepted size or duration is within the stated limit, and no text causes undefined behaviour.

#include <cstdint>

#include "base/check.h"
#include "base/units.h"

namespace pagepool {

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size_bytes) {
  const std::string_view text(reinterpret_cast<const char*>(data), size_bytes);
  const Result<std::uint64_t> size = parse_size(text);
  PAGEPOOL_CHECK(!size || *size <= 8192 * kTiB, "size={}", *size);
  const Result<std::uint64_t> integer = parse_unsigned(text);
  PAGEPOOL_CHECK(!integer || *integer > 8192 * kTiB || (size && *size == *integer),
                 "the byte count {} is not parsed exactly", *integer);
  const Result<Duration> duration = parse_duration(text);
  PAGEPOOL_CHECK(!duration || *duration >= Duration::zero(), "duration={}", duration->count());
  return 0;
}

}  // namespace pagepool
