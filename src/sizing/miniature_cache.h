#pragma once

#include <cstdint>
#include <deque>
#include <unordered_map>
#include <vector>

namespace pagepool {

// The eviction policy of pool/frame_allocator.h for one thread and without page contents. Given a
// share of the pages and the same share of the frames, it misses as often as the real pool.
class MiniatureCache {
 public:
  explicit MiniatureCache(std::uint32_t frame_count);

  // Returns whether the page was cached. It is cached afterwards.
  bool access_page(std::uint64_t page_hash);

 private:
  static constexpr std::uint32_t kNoFrame = UINT32_MAX;

  struct Frame {
    std::uint64_t page_hash = 0;
    std::uint8_t usage_count = 0;
    bool is_on_probation = false;
  };
  struct Page {
    std::uint32_t frame_index = kNoFrame;
    std::uint64_t eviction_cursor = 0;  // The probation cursor when it was evicted from probation.
  };

  [[nodiscard]] bool was_evicted_recently(const Page& page) const;
  [[nodiscard]] std::uint32_t allocate_frame();

  std::vector<Frame> frames_;
  std::deque<std::uint32_t> probation_queue_;
  std::unordered_map<std::uint64_t, Page> pages_;  // Cached or evicted from probation.
  std::uint32_t used_frame_count_ = 0;
  std::uint64_t probation_cursor_ = 0;
  std::uint64_t clock_hand_ = 0;
};

}  // namespace pagepool
