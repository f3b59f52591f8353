#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "storage/log_format.h"

namespace pagepool {

// A batch as the bytes that are written to the log or sent to a member. Only the encoder and the
// decoder of each format know how the pages are laid out; everybody else uses `extents`.
struct EncodedBatch {
  // Whether it only skips the LSNs from header.lsn to header.next_lsn.
  [[nodiscard]] bool is_empty() const { return header.is_filler(); }
  // Returns the record of header.pages[page_index], which is empty if the page has none.
  [[nodiscard]] std::span<const std::byte> get_image(std::size_t page_index) const {
    return bytes.subspan(extents[page_index].offset_bytes, extents[page_index].size_bytes);
  }

  BatchHeader header;
  std::uint32_t header_checksum = 0;
  std::span<const std::byte> bytes;  // Their size does not follow from the LSN range.
  std::vector<ImageExtent> extents;  // Within `bytes`, for each element of header.pages.
};

}  // namespace pagepool
