#include "storage/repeated_reads.h"

#include <algorithm>
#include <cstring>

#include "platform/aligned_buffer.h"

namespace pagepool {

bool reread_page(const File& file, const ImageLocation& location, PageVersion version,
                 std::span<std::byte> page) {
  const AlignedBuffer blocks(location.get_blocks().size_bytes);
  for (std::uint32_t count = 1; count < kReadAttemptCount; ++count) {
    if (!file.read_at(location.get_blocks().offset_bytes, blocks.get_bytes())) return false;
    copy_image(location, blocks.get_bytes(), page.data());
    if (decode_image(location, version, page)) return true;
  }
  return false;
}

Status read_with_retries(const File& file, std::uint64_t offset_bytes, std::span<std::byte> bytes) {
  for (std::uint32_t count = 1;; ++count) {
    Status status = file.read_at(offset_bytes, bytes);
    if (status || !is_media_errno(status.error().system_errno) || count == kReadAttemptCount)
      return status;
  }
}

Status read_until_confirmed(const File& file, std::uint64_t offset_bytes,
                            std::span<std::byte> bytes) {
  PAGEPOOL_TRY(file.read_at(offset_bytes, bytes));
  const AlignedBuffer repeated(bytes.size());
  for (std::uint32_t count = 1; count < kReadAttemptCount; ++count) {
    PAGEPOOL_TRY(file.read_at(offset_bytes, repeated.get_bytes()));
    if (std::memcmp(bytes.data(), repeated.get_bytes().data(), bytes.size()) == 0) return {};
    std::ranges::copy(repeated.get_bytes(), bytes.begin());
  }
  return make_system_error(EIO, "each read of '{}' at offset {} returns other bytes",
                           file.get_path(), offset_bytes);
}

Status read_or_zero_blocks(const File& file, std::uint64_t offset_bytes,
                           std::span<std::byte> blocks) {
  Status status = file.read_at(offset_bytes, blocks);
  if (status || !is_media_errno(status.error().system_errno)) return status;
  bool is_tolerated = blocks.size() <= kBlockSizeBytes;
  for (std::size_t offset = 0; offset < blocks.size(); offset += kBlockSizeBytes) {
    const auto block = blocks.subspan(offset, std::min(kBlockSizeBytes, blocks.size() - offset));
    const bool is_read = read_with_retries(file, offset_bytes + offset, block).has_value();
    if (!is_read) std::ranges::fill(block, std::byte{0});
    is_tolerated |= is_read;
  }
  return is_tolerated ? Status() : status;
}

}  // namespace pagepool
