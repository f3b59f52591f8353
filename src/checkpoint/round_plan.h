#pragma once

#include <cstdint>
#include <vector>

#include "base/volume_record.h"
#include "checkpoint/checkpoint_context.h"

namespace pagepool {

// The most that a round adds to the spare file and its index file.
struct RunSize {
  std::uint64_t segment_count = 0;
  std::uint64_t index_bytes = 0;
};

// The dirty pages of the oldest part of the log. Both lists are in sweep key order.
struct RoundPlan {
  [[nodiscard]] std::size_t count_pages() const {
    return scattered_pages.size() + in_place_pages.size();
  }
  [[nodiscard]] RunSize compute_run_size(const InstanceConfig& config, bool is_spilling) const;
  void mark_all_pages_scattered();

  Lsn first_lsn = 0;
  Lsn end_lsn = 0;  // At a batch boundary.
  std::vector<Truncation> truncations;
  std::vector<DirtyPage> scattered_pages;
  // They gain nothing from a run: consecutive ones, as in a bulk load, and early checkpoints.
  std::vector<DirtyPage> in_place_pages;
  bool includes_superseded = false;
};

// Exceeds `max_page_count` only if the first batch does. With `includes_successors`, the round also
// writes the pages that were rewritten after its range. The log must not be empty.
[[nodiscard]] RoundPlan plan_round(const CheckpointContext& context, std::uint64_t max_page_count,
                                   bool includes_successors);

}  // namespace pagepool
