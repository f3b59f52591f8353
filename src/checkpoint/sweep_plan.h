#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "checkpoint/checkpoint_context.h"

namespace pagepool {

// What the sweep must do to advance from its position, within one cycle.
struct SweepPlan {
  struct Page {
    DirtyPage image;
    std::optional<std::uint32_t> buffer_index;  // Where one of `reads` puts its image.
  };
  // Consecutive slots of the spare file. The reads fill the batch's buffer in order.
  struct Read {
    std::uint64_t first_slot;
    std::uint32_t page_count;
  };

  SweepPosition end_position = 0;
  Lsn first_lsn = 0;        // Of the oldest run.
  std::vector<Page> pages;  // In sweep key order.
  std::vector<Read> reads;
  std::uint32_t buffer_page_count = 0;
};

// Plans the next batch, which takes its images from all runs. There must be a run.
[[nodiscard]] SweepPlan plan_sweep(const CheckpointContext& context);

}  // namespace pagepool
