#include "store/leaf_repairer.h"

#include <algorithm>

#include "base/log.h"
#include "pool/location_table.h"
#include "pool/page_table.h"

namespace pagepool {
namespace {

constexpr Duration kMinRepairDelay = std::chrono::milliseconds(250);
constexpr Duration kMaxRepairDelay = std::chrono::minutes(1);
constexpr Duration kFailureLifetime = std::chrono::milliseconds(100);
constexpr std::size_t kMaxRepairReadCount = 16;

}  // namespace

void LeafRepairer::add_leaf(MapKey leaf_key) {
  const TimePoint due_time = get_time() + kMinRepairDelay;
  leaves_.try_emplace(leaf_key, Attempts{due_time});
  due_time_ = std::min(due_time_, due_time);
}

bool LeafRepairer::confirm_leaf(MapKey leaf_key) {
  Attempts& attempts = leaves_[leaf_key];
  if (attempts.due_time == TimePoint::max() ||
      attempts.failure_time > get_time() - kFailureLifetime)
    return true;
  due_time_ = attempts.due_time = {};
  return false;
}

Duration LeafRepairer::run_step() {
  if (leaves_.empty()) return Duration::max();
  const TimePoint now = get_time();
  if (now >= due_time_) start_due_reads(now);
  const std::size_t read_count = reads_.size();
  for (auto read = reads_.begin(); read != reads_.end();) {
    std::optional<LeafBatch> batch = read->second.poll_batch();
    if (!batch) {
      ++read;
      continue;
    }
    Attempts& attempts = leaves_[read->first];
    const Result<bool> is_intact = finish_read(*batch);
    if (is_intact && !*is_intact) attempts.failure_time = now;
    attempts.delay = std::clamp(2 * attempts.delay, kMinRepairDelay, kMaxRepairDelay);
    attempts.due_time = is_intact.value_or(false) ? TimePoint::max() : now + attempts.delay;
    due_time_ = std::min(due_time_, attempts.due_time);
    read = reads_.erase(read);
  }
  return reads_.size() < read_count && now >= due_time_ ? Duration::zero() : Duration::max();
}

void LeafRepairer::start_due_reads(TimePoint now) {
  due_time_ = TimePoint::max();
  for (const auto& [key, attempts] : leaves_) {
    if (reads_.size() == kMaxRepairReadCount) {
      due_time_ = now;
      return;
    }
    if (attempts.due_time <= now) {
      reads_.try_emplace(key, reader_, context_.map, key, key + kLeafPageCount);
    } else {
      due_time_ = std::min(due_time_, attempts.due_time);
    }
  }
}

Result<bool> LeafRepairer::finish_read(LeafBatch& batch) {
  PAGEPOOL_ASSIGN(LeafSet * leaves, batch.merge_leaves(context_.map));
  if (!batch.get_damaged_keys().empty()) return false;
  PAGEPOOL_TRY(restore_pages(leaves->find_or_add_leaf(batch.get_first_key())));
  return true;
}

// A page that the log has changed keeps its version, as in LeafInstaller. The locations come first,
// so a miss that finds a version finds its record.
Status LeafRepairer::restore_pages(const Leaf& leaf) {
  LocationTable locations(context_.shared);
  for (std::uint32_t index = 0; index < kLeafPageCount; ++index) {
    if (!leaf.locations[index].is_none())
      PAGEPOOL_TRY(locations.exchange_location(leaf.first_key + index, leaf.locations[index]));
  }
  const PageKey first_key{get_key_volume_index(leaf.first_key),
                          get_key_page_number(leaf.first_key)};
  const PageRecord first = PageTable(context_.shared).find_record(first_key);
  const PageEntry damaged_entry = PageEntry::make_stored(kDamagedLsn);
  std::uint32_t restored_count = 0;
  for (std::uint32_t index = 0; first.entry != nullptr && index < kLeafPageCount; ++index) {
    if (leaf.versions[index] == kDamagedLsn || first.entry[index].load() != damaged_entry) continue;
    first.checksum[index].compare_and_swap(0, leaf.checksums[index]);
    first.entry[index].compare_and_swap(damaged_entry,
                                        PageEntry::make_stored(leaf.versions[index]));
    ++restored_count;
  }
  if (restored_count != 0) {
    log_info("the map's leaf of volume_index={} from page_number={} is readable again",
             first_key.volume_id, first_key.page_number);
  }
  return {};
}

}  // namespace pagepool
