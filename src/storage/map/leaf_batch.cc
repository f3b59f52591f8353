#include "storage/map/leaf_batch.h"

#include <algorithm>

#include "base/check.h"
#include "storage/map/volume_leaves.h"

namespace pagepool {
namespace {

// Returns how many leaves at the start of `entries` one read can take.
std::size_t count_adjacent_leaves(std::span<const DirectoryEntry> entries,
                                  const StoreGeometry& geometry) {
  const StoreAddress address = entries.front().address;
  std::size_t count = 1;
  while (count < entries.size() && entries[count].address == address + count * kLeafSizeBytes &&
         geometry.get_segment(entries[count].address) == geometry.get_segment(address))
    ++count;
  return count;
}

}  // namespace

LeafBatch::LeafBatch(StoreReader& reader, const StoredMap& map, DirectoryPartRead part,
                     MapKey first_key, MapKey end_key, std::size_t max_leaf_count)
    : part_(std::move(part)) {
  end_key = std::min(end_key, part_.get_part().end_key);
  const auto stored_entries = select_entries(part_.get_entries(), first_key, end_key);
  if (stored_entries.size() > max_leaf_count) end_key = stored_entries[max_leaf_count].leaf_key;
  if (part_.is_damaged()) {
    const auto volumes = map.get_tables().volumes.get_entries();
    end_key = std::min(end_key, skip_volume_leaves(volumes, first_key, max_leaf_count));
  }
  end_key = map.get_journal().limit_key_range({part_.get_part().reference.covered_sequence},
                                              first_key, end_key, max_leaf_count);
  entries_ = select_entries(stored_entries, first_key, end_key);
  leaves_ = std::make_shared<LeafSet>(first_key, end_key);
  start_reads(reader, map);
}

void LeafBatch::start_reads(StoreReader& reader, const StoredMap& map) {
  for (std::span<const DirectoryEntry> rest = entries_; !rest.empty();) {
    const auto adjacent = rest.first(count_adjacent_leaves(rest, map.get_geometry()));
    rest = rest.subspan(adjacent.size());
    // `part` keeps the entries alive. Each attempt can contribute other leaves.
    auto decode = [part = part_, adjacent, leaves = leaves_](const auto& buffer) {
      auto* leaf = reinterpret_cast<Leaf*>(buffer->get_bytes().data());
      bool is_complete = true;
      for (const DirectoryEntry& entry : adjacent) {
        if (leaves->find_leaf(entry.leaf_key) == nullptr) {
          const bool is_valid = leaf->matches_entry(entry);
          if (is_valid) leaves->add_leaf({buffer, leaf});
          is_complete &= is_valid;
        }
        ++leaf;
      }
      return is_complete;
    };
    outcomes_.push_back(reader.start_read(
        adjacent.front().address, adjacent.size() * kLeafSizeBytes, StoreReader::Copies::kSingle,
        map.get_root().index_address, std::move(decode)));
  }
}

bool LeafBatch::has_ended() const {
  return std::ranges::all_of(outcomes_, [](const auto& outcome) { return outcome->has_value(); });
}

bool LeafBatch::is_outdated(const StoredMap& map) const {
  return map.get_index().find_part(TableId::kDirectory, get_first_key()) != part_.get_part();
}

std::string LeafBatch::describe_damage() const {
  return fmt::format(
      "the store's map has damaged leaves: leaf_count={}, from volume_index={} page_number={}",
      damaged_keys_.size(), get_key_volume_index(damaged_keys_.front()),
      get_key_page_number(damaged_keys_.front()));
}

Result<LeafSet*> LeafBatch::merge_leaves(const StoredMap& map, std::uint64_t last_sequence) {
  PAGEPOOL_CHECK(has_ended() && !is_outdated(map), "first_key={}", get_first_key());
  if (!part_.is_damaged()) PAGEPOOL_TRY(part_.get_status());
  for (const ReadOutcome& outcome : outcomes_) {
    const Status& status = **outcome;
    if (!status && status.error().code != ErrorCode::kCorruption) return Failure(status.error());
  }

  for (const DirectoryEntry& entry : entries_) {
    if (leaves_->find_leaf(entry.leaf_key) == nullptr) damaged_keys_.push_back(entry.leaf_key);
  }
  if (part_.is_damaged()) {
    const auto volumes = map.get_tables().volumes.get_entries();
    for (MapKey key = skip_volume_leaves(volumes, get_first_key(), 0); key < get_end_key();
         key = skip_volume_leaves(volumes, key, 1))
      damaged_keys_.push_back(key);
  }
  for (const MapKey key : damaged_keys_) leaves_->find_or_add_leaf(key, kDamagedLsn);

  map.get_journal().apply_changes({part_.get_part().reference.covered_sequence, last_sequence},
                                  *leaves_);
  return leaves_.get();
}

}  // namespace pagepool
