#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "platform/file.h"
#include "storage/page_locator.h"

namespace pagepool {

// A read can fail or return wrong bytes although the data is intact, so data counts as lost only
// after this many reads.
inline constexpr std::uint32_t kReadAttemptCount = 8;

[[nodiscard]] inline bool is_media_errno(int system_errno) {
  return system_errno == EIO || system_errno == ENODATA || system_errno == EILSEQ;
}

// Reads the image at `location` again until decode_image() succeeds, and returns whether it does.
[[nodiscard]] bool reread_page(const File& file, const ImageLocation& location, PageVersion version,
                               std::span<std::byte> page);

// As File::read_at(), but a media error is final only after kReadAttemptCount reads.
Status read_with_retries(const File& file, std::uint64_t offset_bytes, std::span<std::byte> bytes);

// For bytes that no checksum verifies: reads until two consecutive results are equal.
Status read_until_confirmed(const File& file, std::uint64_t offset_bytes,
                            std::span<std::byte> bytes);

// As File::read_at(), but each block with a media error becomes zeros. Fails if that happens to all
// of several blocks, which indicates a fault of the whole disk.
Status read_or_zero_blocks(const File& file, std::uint64_t offset_bytes,
                           std::span<std::byte> blocks);

}  // namespace pagepool
