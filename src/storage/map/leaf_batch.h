#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <vector>

#include "storage/map/leaf_set.h"
#include "storage/map/part_read.h"
#include "storage/map/stored_map.h"

namespace pagepool {

using DirectoryPartRead = PartRead<DirectoryEntry>;

// The asynchronous read of the stored leaves of a key range within one part of the directory, and
// their merge with the journal.
class LeafBatch {
 public:
  // The read of `part` has ended. The batch ends before `end_key` where the part does, or where it
  // would have more than `max_leaf_count` stored leaves, or as many that the journal changes.
  LeafBatch(StoreReader& reader, const StoredMap& map, DirectoryPartRead part, MapKey first_key,
            MapKey end_key, std::size_t max_leaf_count);

  [[nodiscard]] MapKey get_first_key() const { return leaves_->get_first_key(); }
  [[nodiscard]] MapKey get_end_key() const { return leaves_->get_end_key(); }
  [[nodiscard]] const DirectoryPartRead& get_part_read() const { return part_; }
  [[nodiscard]] bool has_ended() const;
  // Whether a write-back has replaced the part. The journal may then lack changes that the batch
  // lacks, and its segments may have been reused, so neither its leaves nor its damage count.
  [[nodiscard]] bool is_outdated(const StoredMap& map) const;

  // Call it once, after the end, unless the batch is outdated. Applies the journal up to
  // `last_sequence`. Damage is no error: it gives pages kDamagedLsn, unless the journal has them.
  Result<LeafSet*> merge_leaves(const StoredMap& map, std::uint64_t last_sequence = UINT64_MAX);
  // Valid after merge_leaves().
  [[nodiscard]] std::span<const MapKey> get_damaged_keys() const { return damaged_keys_; }
  // Requires a damaged key.
  [[nodiscard]] std::string describe_damage() const;

 private:
  void start_reads(StoreReader& reader, const StoredMap& map);

  DirectoryPartRead part_;
  std::span<const DirectoryEntry> entries_;
  std::shared_ptr<LeafSet> leaves_;
  std::vector<ReadOutcome> outcomes_;
  std::vector<MapKey> damaged_keys_;
};

}  // namespace pagepool
