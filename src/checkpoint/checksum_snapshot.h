#pragma once

#include <array>

#include "pool/page_table.h"
#include "storage/checksum_file.h"

namespace pagepool {

using ChecksumBlockVersions = std::array<PageVersion, kChecksumsPerBlock>;

// Returns the newest versions of the pages in one block of a checksum file. Storing a version that
// is not in the volume file yet is safe: it is in the log, which takes precedence in recovery, and
// the block is written again before the tail passes it.
[[nodiscard]] inline ChecksumBlockVersions load_checksum_block(const PageTable& page_table,
                                                               VolumeId volume_id,
                                                               std::uint32_t block_index) {
  ChecksumBlockVersions versions;
  auto page_number = static_cast<std::uint32_t>(block_index * kChecksumsPerBlock);
  for (PageVersion& version : versions)
    version = page_table.load_version({volume_id, page_number++});
  return versions;
}

// Returns the encoded blocks from `first_index` up to `end_index`.
[[nodiscard]] inline AlignedBuffer encode_checksum_snapshot(const PageTable& page_table,
                                                            VolumeId volume_id,
                                                            std::uint32_t first_index,
                                                            std::uint32_t end_index) {
  AlignedBuffer blocks((end_index - first_index) * kBlockSizeBytes);
  for (std::uint32_t index = first_index; index < end_index; ++index) {
    encode_checksum_block(volume_id, index, load_checksum_block(page_table, volume_id, index),
                          blocks.get_bytes().subspan((index - first_index) * kBlockSizeBytes));
  }
  return blocks;
}

}  // namespace pagepool
