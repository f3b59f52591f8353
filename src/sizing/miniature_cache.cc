#include "sizing/miniature_cache.h"

#include <algorithm>

#include "pool/frame_allocator.h"

namespace pagepool {

// With two frames, one is always left for the clock hand.
MiniatureCache::MiniatureCache(std::uint32_t frame_count) : frames_(std::max(frame_count, 2U)) {}

bool MiniatureCache::access_page(std::uint64_t page_hash) {
  const auto [iterator, is_new] = pages_.try_emplace(page_hash);
  Page& page = iterator->second;
  if (page.frame_index != kNoFrame) {
    std::uint8_t& usage_count = frames_[page.frame_index].usage_count;
    usage_count = std::min<std::uint8_t>(usage_count + 1, kMaxClockTurnCount);
    return true;
  }
  const bool is_on_probation = is_new || !was_evicted_recently(page);
  page.frame_index = allocate_frame();
  if (is_on_probation) {
    probation_queue_.push_back(page.frame_index);
    ++probation_cursor_;
  }
  frames_[page.frame_index] = {.page_hash = page_hash, .is_on_probation = is_on_probation};
  if (pages_.size() > 3 * frames_.size()) {
    std::erase_if(pages_, [this](const auto& element) {
      return element.second.frame_index == kNoFrame && !was_evicted_recently(element.second);
    });
  }
  return false;
}

bool MiniatureCache::was_evicted_recently(const Page& page) const {
  return probation_cursor_ - page.eviction_cursor < frames_.size();
}

std::uint32_t MiniatureCache::allocate_frame() {
  if (used_frame_count_ < frames_.size()) return used_frame_count_++;
  while (probation_queue_.size() >= get_probation_count(frames_.size())) {
    const std::uint32_t index = probation_queue_.front();
    probation_queue_.pop_front();
    Frame& oldest = frames_[index];
    if (oldest.usage_count == 0) {
      pages_.at(oldest.page_hash) = {.eviction_cursor = probation_cursor_};
      return index;
    }
    oldest = {.page_hash = oldest.page_hash};
  }
  while (true) {
    const std::uint32_t index = clock_hand_++ % frames_.size();
    Frame& frame = frames_[index];
    if (frame.is_on_probation) continue;
    if (frame.usage_count == 0) {
      pages_.erase(frame.page_hash);
      return index;
    }
    --frame.usage_count;
  }
}

}  // namespace pagepool
