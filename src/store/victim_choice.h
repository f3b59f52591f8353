#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/store_geometry.h"
#include "storage/map/table_entries.h"

// Which segments the cleaner takes, and how much of them it copies.
namespace pagepool {

// Returns up to `max_count` data segments that `is_eligible` accepts, the highest
// (garbage / live)^2 * age first. It omits those whose garbage is not worth their copy.
[[nodiscard]] std::vector<SegmentNumber> rank_victims(
    const StoreGeometry& geometry, std::span<const SegmentEntry> segments, Lsn tail_lsn,
    std::size_t max_count, const std::function<bool(SegmentNumber)>& is_eligible);

// Returns how many of the victims' `live_bytes`, taken in order, a pass copies into at most
// `max_output_count` outputs of `output_bytes`. It fills each output, unless the last one frees
// more victims than there are outputs.
[[nodiscard]] std::uint64_t choose_copied_bytes(std::span<const std::uint64_t> live_bytes,
                                                std::uint64_t output_bytes,
                                                std::uint64_t max_output_count);

}  // namespace pagepool
