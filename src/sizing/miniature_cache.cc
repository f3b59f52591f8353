#include "sizing/miniature_cache.h"

#include <algorithm>

#include "base/units.h"

namespace pagepool {

MiniatureCache::MiniatureCache(std::uint32_t frame_count)
    : frame_count_(std::max(frame_count, 1U)),
      groups_(divide_rounding_up(frame_count_, kFramesPerGroup)),
      page_hashes_(frame_count_) {
  state_->probation_ring_size.store(frame_count_);
}

bool MiniatureCache::access_page(std::uint64_t page_hash, bool is_write) {
  PageEntry& entry = entries_[page_hash];
  const EvictionPolicy policy(*state_, groups_, frame_count_);
  if (entry.is_resident()) {
    FrameDescriptor& descriptor = descriptors_[entry.get_frame().index];
    if (is_write) {
      EvictionPolicy::record_rewrite(descriptor);  // The pool also moves the hints to a new frame.
    } else {
      record_frame_use(descriptor);
    }
    return true;
  }
  FrameReference frame{};
  if (used_frame_count_ < frame_count_) {
    frame.index = get_interleaved_index(used_frame_count_++, frame_count_);
    descriptors_[frame.index].status.store_release({FrameState::kResident});
  } else {
    frame = policy.evict_page(*this).value();
  }
  page_hashes_[frame.index] = page_hash;
  EvictionPolicy::reset_hints(descriptors_[frame.index], /*usage_count=*/0);
  const PageEntry old_entry = std::exchange(entry, PageEntry::make_resident(frame));
  if (is_write) {
    policy.admit_written_page(frame.index, old_entry);
  } else {
    policy.admit_read_page(frame.index, old_entry);
  }
  // Little more than twice `frame_count_` stamps can be recent.
  if (entries_.size() > std::size_t{4} * frame_count_) {
    std::erase_if(entries_, [&](const auto& element) {
      return !element.second.is_resident() && !policy.was_evicted_recently(element.second);
    });
  }
  return false;
}

std::optional<FrameReference> MiniatureCache::claim_frame(FrameIndex index,
                                                          std::uint32_t eviction_stamp) {
  if (eviction_stamp == 0) {
    entries_.erase(page_hashes_[index]);
  } else {
    entries_.at(page_hashes_[index]) = PageEntry::make_stored(kUnwrittenLsn, eviction_stamp);
  }
  return FrameReference{index};
}

}  // namespace pagepool
