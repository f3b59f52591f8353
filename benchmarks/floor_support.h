#pragma once

// What io_floor and flush_floor share.

#include <string>

#include "base/histogram.h"
#include "bench/distributions.h"
#include "platform/aligned_buffer.h"
#include "platform/file.h"

namespace pagepool::bench {

inline constexpr std::size_t kPageSizeBytes = 8 * kKiB;

inline AlignedBuffer create_random_buffer(std::size_t size_bytes) {
  AlignedBuffer buffer = allocate_huge_buffer(size_bytes);
  RandomEngine engine(std::random_device{}());
  for (std::byte& value : buffer.get_bytes()) value = static_cast<std::byte>(engine());
  return buffer;
}

// Every block is written, so that later writes change no metadata.
inline Result<File> open_written_file(const std::string& path, std::uint64_t size_bytes) {
  PAGEPOOL_ASSIGN(File file, File::open_path(path, O_RDWR | O_CREAT | O_DIRECT));
  PAGEPOOL_ASSIGN(const std::uint64_t previous_size_bytes, file.get_size());
  if (previous_size_bytes >= size_bytes) return file;
  PAGEPOOL_TRY(file.allocate_range(0, size_bytes));
  const AlignedBuffer buffer = create_random_buffer(32 * kMiB);
  for (std::uint64_t offset = 0; offset < size_bytes; offset += buffer.get_bytes().size())
    PAGEPOOL_TRY(file.write_at(offset, buffer.get_bytes()));
  PAGEPOOL_TRY(file.sync_data());
  return file;
}

inline double get_quantile_ms(const Histogram& histogram, double quantile) {
  return static_cast<double>(histogram.get_quantile(quantile)) / 1e6;
}

}  // namespace pagepool::bench
