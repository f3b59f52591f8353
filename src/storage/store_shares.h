#pragma once

#include <cstdint>
#include <optional>

#include "base/store_geometry.h"

// How many segments a store has, and how many each user must leave available. See "Space" in
// spec/store-format.md.
namespace pagepool {

// A log has at least this many slots.
inline constexpr std::uint64_t kMinLogSlotCount = 4;
inline constexpr std::uint32_t kCleanerStreamCount = 3;

// The totals of all volumes.
struct StoreContents {
  bool operator==(const StoreContents&) const = default;

  void add_volume(std::uint32_t volume_page_count) {
    ++volume_count;
    page_count += volume_page_count;
    leaf_count += (std::uint64_t{volume_page_count} + kLeafPageCount - 1) / kLeafPageCount;
  }
  void remove_volume(std::uint32_t volume_page_count) {
    --volume_count;
    page_count -= volume_page_count;
    leaf_count -= (std::uint64_t{volume_page_count} + kLeafPageCount - 1) / kLeafPageCount;
  }

  std::uint64_t volume_count = 0;
  std::uint64_t page_count = 0;
  std::uint64_t leaf_count = 0;
};

struct StoreSettings {
  StoreGeometry geometry;
  std::uint64_t log_block_count = 0;         // --wal-size: a multiple of the slot size.
  bool has_log_file = false;                 // With --wal-dir, the slots are in `wal_segments`.
  std::optional<std::uint64_t> spare_bytes;  // By default 35% of the volumes.
};

struct StoreShares {
  // Of the files `store.N`.
  [[nodiscard]] std::uint64_t count_segments() const {
    return data_count + log_count + spare_count;
  }

  std::uint64_t data_count = 0;
  std::uint64_t log_count = 0;  // 0 with `wal_segments`.
  std::uint64_t spare_count = 0;
  std::uint64_t min_spare_count = 0;
  std::uint64_t metadata_count = 0;  // The metadata budget, which is part of the spare share.
  std::uint64_t journal_count = 0;   // The journal's part of that budget.
  std::uint64_t journal_limit_bytes = 0;
};

[[nodiscard]] StoreShares compute_store_shares(const StoreSettings& settings,
                                               const StoreContents& contents);

// Returns the segments of `wal_segments`: one for each slot, and one to replace a slot.
[[nodiscard]] constexpr std::uint32_t count_log_file_segments(const StoreSettings& settings) {
  const std::uint64_t slot_count = settings.log_block_count / settings.geometry.slot_block_count;
  return settings.has_log_file ? static_cast<std::uint32_t>(slot_count + 1) : 0;
}

// Returns how many segments the cleaner holds in memory beside a pool of `pool_bytes`. Sealing by
// copy holds as many.
[[nodiscard]] std::uint64_t count_buffered_segments(const StoreSettings& settings,
                                                    std::uint64_t pool_bytes);
// Returns the limit of all of the checkpointer's buffers for records, apart from those of stuck
// transfers.
[[nodiscard]] std::uint64_t compute_store_buffer_bytes(const StoreSettings& settings,
                                                       std::uint64_t pool_bytes);

// By rising floor.
enum class SpaceUser : std::uint8_t {
  kMap,      // The journal and write-back.
  kSealer,   // With `wal_segments`. The floor of kPages has set its segments aside.
  kCleaner,  // Also the replacement of a slot.
  kControl,  // A slot without pages.
  kPages,    // The first batch of pages in a slot.
};

// Returns how many segments `user` must leave available.
[[nodiscard]] constexpr std::uint64_t get_space_floor(SpaceUser user,
                                                      std::uint64_t unused_metadata_count) {
  std::uint64_t count = 0;
  if (user >= SpaceUser::kCleaner) count += unused_metadata_count;
  if (user >= SpaceUser::kControl) count += kCleanerStreamCount;
  if (user >= SpaceUser::kPages) count += 2;
  return count;
}

}  // namespace pagepool
