#include "platform/page_copy.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace pagepool {

#ifdef __x86_64__
namespace {

constexpr std::size_t kLineSizeBytes = 64;
constexpr std::size_t kPrefetchDistanceBytes = 1024;
constexpr int kNonTemporal = 0;  // The locality argument of __builtin_prefetch.

[[gnu::target("avx2")]] void copy_line(std::byte* destination, const std::byte* source) {
  auto* output = reinterpret_cast<__m256i_u*>(destination);
  const auto* input = reinterpret_cast<const __m256i_u*>(source);
  _mm256_storeu_si256(output, _mm256_loadu_si256(input));
  _mm256_storeu_si256(output + 1, _mm256_loadu_si256(input + 1));
}

// Two streams keep more cache misses in flight than the one of memcpy; see
// journal/decisions/read-path.md.
[[gnu::target("avx2")]] void copy_halves(std::byte* destination, const std::byte* source,
                                         std::size_t half_bytes) {
  const auto prefetch_lines = [=](std::size_t offset) {
    __builtin_prefetch(source + offset, /*rw=*/0, kNonTemporal);
    __builtin_prefetch(source + half_bytes + offset, /*rw=*/0, kNonTemporal);
  };
  for (std::size_t offset = 0; offset < kPrefetchDistanceBytes; offset += kLineSizeBytes) {
    prefetch_lines(offset);
  }
  for (std::size_t offset = 0; offset < half_bytes; offset += kLineSizeBytes) {
    if (offset + kPrefetchDistanceBytes < half_bytes) {
      prefetch_lines(offset + kPrefetchDistanceBytes);
    }
    copy_line(destination + offset, source + offset);
    copy_line(destination + half_bytes + offset, source + half_bytes + offset);
  }
}

}  // namespace
#endif

void copy_shared_page(std::byte* destination, const std::byte* source, std::size_t size_bytes) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return copy_halves(destination, source, size_bytes / 2);
#endif
  copy_shared_bytes(destination, source, size_bytes);
}

}  // namespace pagepool
