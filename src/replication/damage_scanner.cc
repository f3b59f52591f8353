#include "replication/damage_scanner.h"

#include "pool/page_table.h"

namespace pagepool {

std::vector<PageKey> DamageScanner::scan_pages() {
  constexpr std::uint32_t kMaxLookupCount = 4096;
  constexpr std::size_t kMaxKeyCount = kChannelWriteCapacity / 2;
  std::vector<PageKey> keys;
  if (context_.shared.header->store.may_have_unloaded_leaves.load()) return keys;
  const PageTable page_table(context_.shared);
  const auto volumes = context_.shared.get_used_volumes();
  for (std::uint32_t count = 0;
       count < kMaxLookupCount && keys.size() < kMaxKeyCount && context_.now >= next_pass_time_;
       ++count) {
    if (volume_index_ >= volumes.size()) {
      finish_pass();
    } else if (const VolumeStatus volume = volumes[volume_index_].status.load();
               page_number_ >= volume.page_count) {
      ++volume_index_;
      page_number_ = 0;
    } else if (const PageKey key{volume.id, static_cast<std::uint32_t>(page_number_++)};
               page_table.find_record(key).entry == nullptr) {
      page_number_ = round_up(page_number_, kPagesPerLeaf);
    } else if (page_table.load_entry(key).is_stored_at(kDamagedLsn)) {
      keys.push_back(key);
      ++damaged_count_;
    }
  }
  return keys;
}

// The other members log each of their reads that fails.
void DamageScanner::finish_pass() {
  constexpr Duration kMinPassDelay = std::chrono::milliseconds(500);
  constexpr Duration kMaxPassDelay = std::chrono::minutes(1);
  pass_delay_ = damaged_count_ < previous_damaged_count_ ? kMinPassDelay
                                                         : std::min(2 * pass_delay_, kMaxPassDelay);
  next_pass_time_ = damaged_count_ == 0 ? TimePoint::max() : context_.now + pass_delay_;
  previous_damaged_count_ = std::exchange(damaged_count_, 0);
  volume_index_ = 0;
}

}  // namespace pagepool
