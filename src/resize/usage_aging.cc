#include "resize/usage_aging.h"

#include <algorithm>

#include "pool/eviction_policy.h"

namespace pagepool {
namespace {

constexpr Duration kAgingInterval = std::chrono::milliseconds(40);
constexpr FrameIndex kFramesPerStep = 32768;
constexpr std::uint32_t kProbeCount = 256;
// About half of the share of the pool that remains after the largest usual shrink.
constexpr std::uint32_t kMaxSaturatedCount = kProbeCount / 10;

}  // namespace

bool UsageAging::is_saturated(FrameIndex frame_count) {
  std::uint32_t saturated_count = 0;
  for (std::uint32_t probe_index = 0; probe_index < kProbeCount; ++probe_index) {
    const FrameIndex index = (PageKeyHash()({0, ++probe_number_}) >> 32) % frame_count;
    saturated_count += shared_.descriptors[index].get_usage_count() == kMaxUsageCount ? 1 : 0;
  }
  return saturated_count > kMaxSaturatedCount;
}

void UsageAging::run_step() {
  if (get_time() < next_time_) return;
  next_time_ = get_time() + kAgingInterval;
  const FrameIndex frame_count = shared_.header->allocator.allocation_limit.load();
  if (remaining_frame_count_ == 0 && is_saturated(frame_count))
    remaining_frame_count_ = frame_count;
  const FrameIndex end_index = std::min(remaining_frame_count_, frame_count);
  remaining_frame_count_ = end_index - std::min(end_index, kFramesPerStep);
  for (FrameIndex index = remaining_frame_count_; index < end_index; ++index) {
    FrameDescriptor& descriptor = shared_.descriptors[index];
    if (const std::uint8_t count = descriptor.get_usage_count(); count > kMaxClockTurnCount) {
      descriptor.usage_count.store_release((count + kMaxClockTurnCount) / 2);
    }
  }
}

}  // namespace pagepool
