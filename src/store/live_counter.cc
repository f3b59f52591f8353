#include "store/live_counter.h"

#include <algorithm>

#include "pacing/delay_budget.h"
#include "pool/location_table.h"

namespace pagepool {

LiveCounter::LiveCounter(const StoreContext& context, StoreCommitter& committer)
    : context_(context) {
  // A truncation that includes `next_key_` lowers the counts too far. That costs the cleaner the
  // read of a summary.
  committer.set_location_observer(
      [this](MapKey key, RecordLocation old_location, RecordLocation new_location) {
        if (key >= next_key_ || is_finished()) return;
        count_record(old_location, -1);
        count_record(new_location, 1);
      });
}

void LiveCounter::count_record(RecordLocation location, std::int64_t sign) {
  if (!location.is_in_store()) return;
  const StoreGeometry& geometry = context_.get_geometry();
  const SegmentNumber segment = geometry.get_segment(location.get_address());
  if (segment >= context_.segments.get_entries().size()) return;
  live_bytes_.resize(context_.segments.get_entries().size());
  live_bytes_[segment] += sign * get_record_cost_bytes(geometry, location.get_size_bytes());
}

Duration LiveCounter::run_step() {
  constexpr int kLeavesPerStep = 64;
  if (is_finished()) return Duration::max();
  for (int count = 0; count < kLeavesPerStep && !is_finished(); ++count) {
    next_key_ = LocationTable(context_.shared)
                    .visit_next_leaf(next_key_, [this](MapKey /*key*/, RecordLocation location) {
                      count_record(location, 1);
                    });
  }
  if (!is_finished()) return kSlicePause;
  live_bytes_.resize(context_.segments.get_entries().size());
  for (const SegmentEntry& entry : context_.segments.get_entries()) {
    if (entry.state != SegmentState::kData) continue;
    context_.segments.set_live_bytes(
        entry.segment,
        static_cast<std::uint32_t>(std::max<std::int64_t>(live_bytes_[entry.segment], 0)));
  }
  live_bytes_ = {};
  return Duration::zero();
}

}  // namespace pagepool
