#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "storage/map/table.h"
#include "storage/map/table_entries.h"
#include "storage/segment_files.h"
#include "storage/store_shares.h"

namespace pagepool {

// Returns what a record takes of a segment that the cleaner fills, with its summary entry.
[[nodiscard]] std::uint32_t get_record_cost_bytes(const StoreGeometry& geometry,
                                                  std::uint32_t record_size_bytes);
// Returns the sum of those costs that such a segment holds.
[[nodiscard]] std::uint32_t get_segment_capacity_bytes(const StoreGeometry& geometry);

// Returns the most records that those costs allow in one segment.
[[nodiscard]] std::size_t get_max_record_count(const StoreGeometry& geometry);

// The checkpointer's view of the store's segments: the committed table with current live counts,
// and the free segments that its jobs have taken. A successor starts again from the table.
class SegmentAllocator {
 public:
  enum class Preference : std::uint8_t { kUnwritten, kFullyWritten };

  explicit SegmentAllocator(SegmentFiles& files) : files_(files) {}

  // Follows a commit, or the reading of the segment table. Ends the reservation of each segment
  // that is no longer free.
  void apply_entries(std::span<const SegmentEntry> entries);

  // Reserves a segment that is free in the current root and unlocked, unless that would leave less
  // than the floor of `user`. It stays reserved until a commit names it, or release_segment().
  [[nodiscard]] std::optional<SegmentNumber> allocate_segment(
      SpaceUser user, Preference preference = Preference::kUnwritten);
  // The segment may have a write in flight. Unless `is_unused`, this includes avoid_segment().
  void release_segment(SegmentNumber segment, bool is_unused = false);
  // A write to `segment`, which is reserved or in use, has failed. It may have a bad sector, so
  // once it is free again, it is allocated after all others.
  void avoid_segment(SegmentNumber segment) { failed_segments_.insert(segment); }
  // Makes locked segments available once their writes have ended. Call it now and then.
  void check_locked_segments();

  // Returns the entry of a segment that a commit gives `state`, and that is otherwise empty.
  [[nodiscard]] SegmentEntry make_entry(SegmentNumber segment, SegmentState state) const {
    return {segment, state,
            segment < entries_.size() ? entries_[segment].is_fully_written : std::uint16_t{0}};
  }
  // By number, with the absent ones, and with the current live counts.
  [[nodiscard]] std::span<const SegmentEntry> get_entries() const { return entries_; }

  void set_live_bytes(SegmentNumber segment, std::uint32_t live_bytes);
  // The map no longer has `location`.
  void remove_record(RecordLocation location);

  void set_shares(const StoreShares& shares) { shares_ = shares; }
  [[nodiscard]] const StoreShares& get_shares() const { return shares_; }
  // With `wal_segments`, the unsealed slots count as used, for the users from kCleaner on.
  void set_promised_count(std::uint64_t count) { promised_count_ = count; }

  // Counts those that are free, unreserved and not known to be locked.
  [[nodiscard]] std::uint64_t count_free_segments() const {
    return free_segments_[0].size() + free_segments_[1].size() + avoided_segments_.size();
  }
  [[nodiscard]] std::uint64_t count_reserved_segments(SpaceUser user) const {
    return reserved_counts_[static_cast<std::size_t>(user)];
  }
  [[nodiscard]] std::uint64_t get_floor(SpaceUser user) const;
  // Returns how many segments `user` can allocate.
  [[nodiscard]] std::uint64_t count_allocatable_segments(SpaceUser user) const;
  [[nodiscard]] std::uint64_t count_segments(SegmentState state) const {
    return state_counts_[static_cast<std::size_t>(state)];
  }
  [[nodiscard]] std::uint64_t count_metadata_segments() const {
    return count_segments(SegmentState::kLeaves) + count_segments(SegmentState::kTables) +
           count_segments(SegmentState::kJournal);
  }
  // That of the shares, or more while the map still has the leaves of removed pages.
  [[nodiscard]] std::uint64_t get_metadata_budget() const;
  [[nodiscard]] std::uint64_t count_present_segments() const {
    return entries_.size() - count_segments(SegmentState::kAbsent);
  }
  [[nodiscard]] std::uint64_t get_live_bytes() const { return live_bytes_; }

 private:
  void add_free_segment(SegmentNumber segment);
  [[nodiscard]] SegmentNumber take_free_segment(Preference preference);
  // Returns false if `segment` was not reserved.
  bool end_reservation(SegmentNumber segment);

  SegmentFiles& files_;
  std::vector<SegmentEntry> entries_;
  std::array<std::uint64_t, 7> state_counts_{};
  std::uint64_t live_bytes_ = 0;
  // Each segment of the state kFree is in one of these four.
  std::array<std::set<SegmentNumber>, 2> free_segments_;  // By is_fully_written.
  std::deque<SegmentNumber> avoided_segments_;            // By the time of their failure.
  std::set<SegmentNumber> locked_segments_;
  std::map<SegmentNumber, SpaceUser> reserved_segments_;
  std::array<std::uint64_t, static_cast<std::size_t>(SpaceUser::kPages) + 1> reserved_counts_{};
  std::set<SegmentNumber> failed_segments_;  // They join `avoided_segments_` when they are free.
  StoreShares shares_;
  std::uint64_t promised_count_ = 0;
};

}  // namespace pagepool
