#pragma once

#include <cstdint>
#include <limits>
#include <optional>

#include "checkpoint/checkpoint_goal.h"
#include "checkpoint/disk_cost_model.h"
#include "checkpoint/early_checkpoints.h"
#include "checkpoint/page_copier.h"
#include "checkpoint/spare_space.h"
#include "checkpoint/volume_file_writer.h"
#include "pool/volume_table.h"
#include "storage/checksum_file.h"

namespace pagepool {

// One disk operation costs about as much as transferring this many more pages in another.
inline constexpr std::uint32_t kPagesPerOperation = 4;
// Work is counted in pages that go to a volume file. One in a large transfer counts this much.
inline constexpr double kSequentialPageWork = 1.0 / kPagesPerOperation;
inline constexpr std::uint32_t kMaxPagesPerStep = 1024;
inline constexpr double kUnlimitedShare = std::numeric_limits<double>::infinity();

struct DirtyPage {
  PageKey key;
  Lsn lsn;
  bool is_in_log_order = false;  // Its image is read as part of a sequential pass over the log.
  bool needs_successor = false;  // If it is superseded, the newest version is written instead.
};

// Counts the checksum blocks of `pages`, which are in sweep key order.
template <typename Page, typename Projection>
std::uint64_t count_checksum_blocks(const std::vector<Page>& pages, Projection get_key) {
  std::uint64_t block_count = 0;
  PageKey previous_block{};
  for (const Page& page : pages) {
    PageKey block = std::invoke(get_key, page);
    block.page_number /= kChecksumsPerBlock;
    if (std::exchange(previous_block, block) != block) ++block_count;
  }
  return block_count;
}

// How much a job may do now.
struct CheckpointPace {
  double target_share;          // It pauses once it has done this share of its work.
  std::uint32_t depth;          // The most transfers in flight, up to kMaxVolumeWriteDepth.
  VolumeId excluded_volume_id;  // A volume that it must close and not open, or 0.

  // A client's request can queue behind each transfer, and one of a whole segment takes longer.
  [[nodiscard]] std::uint32_t get_segment_depth() const { return divide_rounding_up(depth, 8); }
};

// The parts of the checkpointer that outlive a round or a batch of the sweep.
struct CheckpointContext {
  // Returns the version that must be written for an image in a log range from `first_lsn`, if any.
  [[nodiscard]] std::optional<Lsn> find_due_lsn(const DirtyPage& page, Lsn first_lsn) const {
    const Lsn lsn = PageTable(shared).load_lsn(page.key);
    const bool is_due = (lsn == page.lsn || (page.needs_successor && lsn > page.lsn) ||
                         goal.needs_successor(first_lsn, lsn)) &&
                        check_page_key(shared, page.key) == ErrorCode::kOk;
    return is_due ? std::optional(lsn) : std::nullopt;
  }

  // Whether a sequential pass over `block_count` log blocks beats `page_count` single reads.
  [[nodiscard]] bool is_dense_in_log(std::uint64_t page_count, std::uint64_t block_count) const {
    return page_count * shared.get_config().get_blocks_per_page() * kPagesPerOperation >=
           block_count;
  }

  // Returns the segments that one batch of the sweep reads. A round can wait for a whole batch, so
  // that is no longer than a round.
  [[nodiscard]] std::uint64_t get_batch_size() const {
    const InstanceConfig& config = shared.get_config();
    return std::min(divide_rounding_up(spare.get_run_size(), 2),
                    divide_rounding_up(config.get_round_block_count() * kBlockSizeBytes,
                                       config.spare_segment_bytes));
  }

  void count_written_bytes(std::uint64_t size_bytes) const {
    shared.header->spare.written_bytes.add_as_owner(size_bytes);
  }

  const SharedState& shared;
  PageCopier& copier;
  VolumeFileWriter& writer;
  SpareSpace& spare;
  IoQueue& queue;
  BufferPool& buffers;
  const DiskCostModel& costs;
  EarlyCheckpoints& early_checkpoints;
  const CheckpointGoal& goal;
};

}  // namespace pagepool
