#pragma once

#include <cstdint>
#include <limits>
#include <optional>

#include "checkpoint/checkpoint_goal.h"
#include "checkpoint/early_checkpoints.h"
#include "checkpoint/page_copier.h"
#include "checkpoint/spare_space.h"
#include "checkpoint/transfer_queue.h"
#include "checkpoint/volume_file_writer.h"
#include "pool/volume_table.h"

namespace pagepool {

// One disk operation costs about as much as transferring this many more pages in another.
inline constexpr std::uint32_t kPagesPerOperation = 4;
inline constexpr std::uint32_t kMaxPagesPerStep = 1024;
inline constexpr double kUnlimitedShare = std::numeric_limits<double>::infinity();

struct DirtyPage {
  PageKey key;
  Lsn lsn;
  bool is_in_log_order = false;  // Its image is read as part of a sequential pass over the log.
  bool needs_successor = false;  // If it is superseded, the newest version is written instead.
};

// How much a job may do now.
struct CheckpointPace {
  double target_share;          // It pauses once it has done this share of its work.
  double lag;                   // From 0 to 1; it raises the number of requests in flight.
  VolumeId excluded_volume_id;  // A volume that it must close and not open, or 0.

  [[nodiscard]] std::uint32_t get_depth(std::uint32_t min_depth, std::uint32_t max_depth) const {
    return min_depth + static_cast<std::uint32_t>((max_depth - min_depth) * lag);
  }
  // A client's request can queue behind each transfer of a whole segment.
  [[nodiscard]] std::uint32_t get_segment_depth() const { return get_depth(2, 6); }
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

  void count_written_bytes(std::uint64_t size_bytes) const {
    shared.header->spare.written_bytes.add_as_owner(size_bytes);
  }

  const SharedState& shared;
  PageCopier& copier;
  VolumeFileWriter& writer;
  SpareSpace& spare;
  TransferQueue& transfers;
  EarlyCheckpoints& early_checkpoints;
  const CheckpointGoal& goal;
};

}  // namespace pagepool
