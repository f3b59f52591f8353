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
    std::optional<std::uint32_t> read_index;  // Of the element of `reads` that has its image.
    std::uint32_t image_index = 0;            // Within that read.
  };
  // Consecutive slots of the spare file.
  struct Read {
    std::uint64_t first_slot;
    std::uint32_t page_count;
  };

  SweepPosition end_position = 0;
  Lsn first_lsn = 0;        // Of the oldest run.
  std::vector<Page> pages;  // In sweep key order.
  std::vector<Read> reads;
  std::uint32_t read_page_count = 0;
  std::uint32_t image_count = 0;  // Of all runs, with the superseded ones.
};

// Plans the next batch, which takes its images from all runs. There must be a run.
[[nodiscard]] SweepPlan plan_sweep(const CheckpointContext& context);

}  // namespace pagepool
