#pragma once

#include <cstdint>
#include <optional>

#include "storage/map/stored_map.h"

namespace pagepool {

// A cycle is paced to end when the journal is this full. Its last step has the rest to finish.
inline constexpr double kCycleJournalFill = 7.0 / 8;
inline constexpr std::uint64_t kMaxCycleStepCount = 16;

// What makes a step of write-back due.
struct WriteBackDemand {
  [[nodiscard]] bool is_urgent() const {
    return is_over_budget || journal_fill >= kCycleJournalFill;
  }

  std::uint64_t journal_limit_bytes = 0;
  double journal_fill = 0;      // By bytes or by segments.
  bool is_over_budget = false;  // The map has more segments than its volumes allow now.
};

struct WriteBackRange {
  MapKey first_key = 0;  // That of the part of the directory that lacks the most records.
  MapKey end_key = 0;
};

// Returns the keys of the next step, if that is due. It depends only on the arguments, so a new
// checkpointer continues the cycle.
[[nodiscard]] std::optional<WriteBackRange> plan_write_back(const StoredMap& map,
                                                            const WriteBackDemand& demand);

}  // namespace pagepool
