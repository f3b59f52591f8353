#pragma once

#include <bitset>
#include <cstdint>
#include <map>

#include "checkpoint/checkpoint_context.h"
#include "checkpoint/checksum_snapshot.h"

namespace pagepool {

// The pages of the writer's current volume whose checksum blocks are still to be written.
class ChecksumUpdates {
 public:
  void add_page(PageKey key) {
    blocks_[key.page_number / kChecksumsPerBlock].set(key.page_number % kChecksumsPerBlock);
  }

  [[nodiscard]] bool contains(PageKey key) const {
    const auto block = blocks_.find(key.page_number / kChecksumsPerBlock);
    return block != blocks_.end() && block->second.test(key.page_number % kChecksumsPerBlock);
  }

  [[nodiscard]] bool is_empty() const { return blocks_.empty(); }

  // Starts one write, and returns the number of blocks in it.
  std::uint32_t write_adjacent_blocks(const CheckpointContext& context) {
    context.writer.request_version_update();
    if (blocks_.erase(0) != 0 || blocks_.erase(kGuardBlockIndex) != 0) {
      context.count_written_bytes(kBlockSizeBytes);
      return 1;
    }
    const VolumeId volume_id = context.writer.get_current_volume();
    const std::span<std::byte> buffer = context.writer.get_buffer();
    const std::uint32_t first_index = blocks_.begin()->first;
    std::uint32_t block_count = 0;
    while (block_count * kBlockSizeBytes < buffer.size() &&
           blocks_.erase(first_index + block_count) != 0) {
      const std::uint32_t block_index = first_index + block_count;
      encode_checksum_block(volume_id, block_index,
                            load_checksum_block(PageTable(context.shared), volume_id, block_index),
                            buffer.subspan(block_count++ * kBlockSizeBytes, kBlockSizeBytes));
    }
    context.writer.write_buffer(VolumeFileWriter::FileKind::kChecksums,
                                first_index * kBlockSizeBytes,
                                buffer.first(block_count * kBlockSizeBytes));
    context.count_written_bytes(block_count * kBlockSizeBytes);
    return block_count;
  }

 private:
  std::map<std::uint32_t, std::bitset<kChecksumsPerBlock>> blocks_;  // By block index.
};

}  // namespace pagepool
