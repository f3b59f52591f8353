#include "store/write_back_plan.h"

#include <algorithm>

#include "base/units.h"
#include "storage/map/volume_leaves.h"

namespace pagepool {

// A step covers a share of the leaves that the volumes can have, not of the stored ones. So its
// size and its pace are right even if the journal adds millions of leaves to an empty directory.
std::optional<WriteBackRange> plan_write_back(const StoredMap& map, const WriteBackDemand& demand) {
  if (map.get_journal().get_records().empty()) return std::nullopt;
  const auto parts = map.get_index().get_references(TableId::kDirectory);
  const auto find_sequence = &PartReference::covered_sequence;
  const std::uint64_t last_step_sequence =
      std::ranges::max(parts, {}, find_sequence).covered_sequence;
  const double cycle_share =
      static_cast<double>(map.get_journal().count_bytes_after(last_step_sequence)) /
      (kCycleJournalFill * static_cast<double>(demand.journal_limit_bytes));
  const auto is_due = [&](std::uint64_t step_count) {
    return demand.is_urgent() || cycle_share * static_cast<double>(step_count) >= 1;
  };
  if (!is_due(kMaxCycleStepCount)) return std::nullopt;  // Saves counting the leaves.

  // Whole segments, since no later step appends to them.
  const auto volumes = map.get_tables().volumes.get_entries();
  const std::uint64_t leaf_count = std::max<std::uint64_t>(count_volume_leaves(volumes), 1);
  const std::uint64_t step_leaf_count = round_up(divide_rounding_up(leaf_count, kMaxCycleStepCount),
                                                 count_leaves_per_segment(map.get_geometry()));
  if (!is_due(divide_rounding_up(leaf_count, step_leaf_count))) return std::nullopt;
  const MapKey first_key = std::ranges::min_element(parts, {}, find_sequence)->get_first_key();
  return WriteBackRange{first_key, skip_volume_leaves(volumes, first_key, step_leaf_count)};
}

}  // namespace pagepool
