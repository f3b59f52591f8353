#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "storage/batch_header.h"

// The encoding of a PPL4 header; see spec/store-format.md. The functions of log_format.h call these
// for a header that is_packed().
namespace pagepool::packed_header {

inline constexpr std::size_t kPrefixSizeBytes = 128;
inline constexpr std::size_t kPageItemSizeBytes = 16;

// Returns the size of one copy, without padding.
[[nodiscard]] std::size_t get_size(const BatchHeader& header);

// Fills the first get_size() bytes of `encoded` and returns the header's checksum.
std::uint32_t encode_copy(const BatchHeader& header, std::span<std::byte> encoded,
                          std::uint64_t tag = 0);
// Returns nothing unless `encoded` starts with one complete and intact copy. It ignores the tag.
[[nodiscard]] std::optional<DecodedBatch> decode_copy(std::span<const std::byte> encoded);

// Fills the header's blocks, with a parity of zeros, and returns its checksum.
std::uint32_t encode_blocks(const BatchHeader& header, std::span<std::byte> blocks,
                            std::uint64_t tag);
// Returns nothing unless `blocks` start with an intact copy that has `tag`, where that applies.
[[nodiscard]] std::optional<DecodedBatch> decode_blocks(std::span<const std::byte> blocks,
                                                        HeaderTag tag);

// Replaces the tag in both copies of the header that `blocks` start with.
void store_tag(std::uint64_t tag, std::span<std::byte> blocks);

// Returns the parity within the header's `blocks`. It is empty if the padding is too short.
[[nodiscard]] std::span<std::byte> get_parity(const BatchHeader& header,
                                              std::span<std::byte> blocks);

}  // namespace pagepool::packed_header
