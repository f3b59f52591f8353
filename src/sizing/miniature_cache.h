#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <unordered_map>
#include <vector>

#include "pool/eviction_policy.h"

namespace pagepool {

// Runs the pool's EvictionPolicy on private descriptors, without page contents. Given a share of
// the pages and the same share of the frames, it misses as often as the real pool.
class MiniatureCache {
 public:
  explicit MiniatureCache(std::uint32_t frame_count);

  // Returns whether the page was cached. It is cached afterwards.
  bool access_page(std::uint64_t page_hash, bool is_write);

 private:
  friend class EvictionPolicy;

  [[nodiscard]] std::optional<FrameReference> claim_frame(FrameIndex index,
                                                          std::uint32_t eviction_stamp);
  [[nodiscard]] static std::optional<FrameReference> claim_frame_if_free(FrameIndex /*index*/) {
    return std::nullopt;
  }
  [[nodiscard]] static bool can_try_frame() { return true; }

  FrameIndex frame_count_;
  FrameIndex used_frame_count_ = 0;
  std::unique_ptr<AllocatorState> state_ = std::make_unique<AllocatorState>();
  std::vector<FrameGroup> groups_;
  FrameArray<&FrameGroup::descriptors> descriptors_{groups_, frame_count_};
  std::vector<std::uint64_t> page_hashes_;                // By frame index.
  std::unordered_map<std::uint64_t, PageEntry> entries_;  // Resident, or with an eviction stamp.
};

}  // namespace pagepool
