#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/fixed_string.h"
#include "platform/file.h"
#include "storage/data_paths.h"
#include "storage/truncation_set.h"

namespace pagepool {

struct Manifest;

// Log records below `lsn` for pages at or above `page_count` are void. Unused if `lsn` is 0.
// It voids the images in sorted runs even if the log with the truncation's record is lost.
struct TruncationMark {
  // In `page_count`, so that the mark voids nothing in any release. Such images only may be void.
  static constexpr std::uint64_t kInexactFlag = std::uint64_t{1} << 63;

  [[nodiscard]] bool is_inexact() const { return (page_count & kInexactFlag) != 0; }
  [[nodiscard]] std::uint64_t get_page_count() const { return page_count & ~kInexactFlag; }

  Lsn lsn = 0;
  std::uint64_t page_count = 0;
};

struct CatalogEntry {
  [[nodiscard]] bool is_live() const { return state == VolumeState::kLive; }
  [[nodiscard]] bool is_truncated() const { return sequence % 2 != 0; }
  // Whether `key` is within the volume, and no mark voids its image at `lsn`.
  [[nodiscard]] bool contains_image(PageKey key, Lsn lsn) const;
  // Whether this entry results from the operation of `record` or from a later one.
  [[nodiscard]] bool includes_record(const VolumeRecord& record) const;
  [[nodiscard]] VolumeRecord make_record() const {
    return {id, state, page_count, sequence, name, page_count};
  }
  void assign_record(const VolumeRecord& record);
  // Call it in LSN order. It replaces the marks that `mark` implies, or else merges the two oldest
  // into an inexact one.
  void add_mark(TruncationMark mark);

  VolumeId id = 0;  // In a free entry, the last id that this index had, or 0.
  VolumeState state = VolumeState::kFree;
  std::uint32_t page_count = 0;
  std::uint32_t sequence = 0;  // See VolumeRecord.
  FixedString<kMaxVolumeNameLength> name;
  std::array<TruncationMark, 6> marks{};
};

// One entry per volume index, stored in two files that are updated one after the other.
class Catalog {
 public:
  // `entries` is indexed by volume index.
  static Status create_files(const DataPaths& paths, const InstanceId& instance_id,
                             std::span<const CatalogEntry> entries);
  // Waits for the exclusive lock and loads the newest intact copy of each entry.
  static Result<Catalog> open(const DataPaths& paths, const InstanceId& instance_id);
  // For an instance without catalog files. `entries` is indexed by volume index.
  static Catalog create_in_memory(std::vector<CatalogEntry> entries) {
    Catalog catalog({});
    catalog.entries_ = std::move(entries);
    return catalog;
  }
  // Takes no lock, so it can run beside a server. The result cannot be updated.
  static Result<Catalog> open_read_only(const DataPaths& paths, const InstanceId& instance_id);

  [[nodiscard]] std::span<const CatalogEntry> get_entries() const { return entries_; }
  [[nodiscard]] std::vector<CatalogEntry> list_volumes() const;
  // Both return null if there is no such volume.
  [[nodiscard]] const CatalogEntry* find_volume(VolumeId volume_id) const;
  [[nodiscard]] const CatalogEntry* find_volume(std::string_view name) const;

  // Replays the log record at `lsn`, in memory only. Call it in LSN order, on a read-only catalog.
  void apply_record(const VolumeRecord& record, Lsn lsn);
  // The same for a record that is not in the log, and so voids no image.
  void change_entry(const VolumeRecord& record);
  [[nodiscard]] const TruncationSet& get_replayed_truncations() const {
    return replayed_truncations_;
  }
  // Returns those of them that the stored entries do not include yet, in LSN order.
  [[nodiscard]] std::span<const Truncation> get_unstored_truncations() const {
    return unstored_truncations_;
  }
  // Returns the entries that those two methods have changed.
  [[nodiscard]] std::vector<CatalogEntry> list_replayed_entries() const;
  // Returns the number of pages for which the files of the volume are valid. Each later page is
  // unwritten or in the log. If it is 0, the files need not exist.
  [[nodiscard]] std::uint32_t count_stored_pages(VolumeId volume_id) const;
  // Returns list_volumes() with those page counts.
  [[nodiscard]] std::vector<CatalogEntry> list_stored_volumes() const;
  // Whether the image of `key` at `lsn` belongs to a page that still exists.
  [[nodiscard]] bool contains_image(PageKey key, Lsn lsn) const;

  // Returns the number of stored changes to all entries, which never decreases.
  [[nodiscard]] std::uint64_t count_updates() const;
  // Stores that number in the manifest of `epoch` if both copies are current. After a failure, an
  // older catalog is not detected until the next call.
  void persist_update_count(const DataPaths& paths, std::uint64_t epoch) const;
  // Whether a copy on disk is damaged or differs from the loaded entries.
  [[nodiscard]] bool needs_repair() const { return !stale_blocks_.empty(); }
  // Makes both copies durable and equal to the loaded entries.
  Status repair_copies();

  // Extends both files to include `index`, so that store_entry() needs no disk space.
  Status reserve_index(std::uint32_t index);
  // Any error except kOutcomeUnknown leaves the old entry on disk. After kOutcomeUnknown this
  // object has the old entry, and restores it on disk before its next update.
  Status store_entry(const CatalogEntry& entry);
  // Stores the results of operations that are durable in the log. After an error each entry on disk
  // is the old or the new one. Each changed entry gets marks for its `truncations`. Those of a
  // member are inexact, because its copy can undo a truncation.
  Status store_records(std::span<const VolumeRecord> records,
                       std::span<const Truncation> truncations = {}, bool is_member = false);

 private:
  struct BlockCopy {
    std::uint32_t block_index;
    int copy_index;
  };

  explicit Catalog(const InstanceId& instance_id);

  static Result<Catalog> open_files(const DataPaths& paths, const InstanceId& instance_id);
  Status load_entries();
  Status load_block(std::uint32_t block_index,
                    const std::array<std::span<const std::byte>, 2>& contents);
  Status write_blocks(BlockCopy first_block, std::uint32_t block_count = 1) const;

  std::array<File, 2> files_;
  std::uint32_t checksum_seed_ = 0;
  std::vector<CatalogEntry> entries_;
  std::vector<std::uint64_t> sequences_;  // By volume index; incremented by each update.
  std::vector<BlockCopy> stale_blocks_;   // Repaired from back to front.
  bool is_synced_ = false;                // A predecessor may have left a write unsynced.
  TruncationSet replayed_truncations_;
  std::vector<Truncation> unstored_truncations_;
  std::map<std::uint32_t, std::uint32_t> stored_page_counts_;  // By index of a replayed entry.
};

// Fails if `catalog`, which was read after `manifest`, is an older copy.
Status check_catalog_is_current(const DataPaths& paths, const Manifest& manifest,
                                const Catalog& catalog);

}  // namespace pagepool
