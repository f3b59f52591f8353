#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <set>

#include "store/space_policy.h"
#include "store/store_committer.h"

namespace pagepool {

// Gives the log its segments ahead of the head, and tells the wal_writer how far it may write.
class SlotAssigner {
 public:
  SlotAssigner(const StoreContext& context, StoreCommitter& committer, const SpacePolicy& policy);

  // As Service::run_step().
  Duration run_step();

  // See SpacePolicy. It is negative below the writers' floor.
  [[nodiscard]] std::int64_t get_headroom() const;
  // Call it after any change of the free segments.
  void publish_limits();

  // Reserves an unlocked segment for the replacement of a slot, in the file that has the slots.
  [[nodiscard]] std::optional<SegmentNumber> take_replacement_segment();
  void release_replacement_segment(SegmentNumber segment);
  // As SegmentAllocator::avoid_segment(), for that of a slot.
  void avoid_segment(SegmentNumber segment);
  // Call it once a commit has named those that were not released.
  void forget_replacement_segments() { reserved_log_segments_.clear(); }

 private:
  // A free segment whose blocks are being written for the first time.
  struct Zeroing {
    SegmentNumber segment = 0;
    SegmentIo::SharedFile file;
    std::uint64_t offset_bytes = 0;
    std::size_t pending_count = 0;
    bool has_failed = false;
  };

  [[nodiscard]] bool has_log_file() const { return context_.map.get_root().log_segment_count != 0; }
  // The first slot without a batch, and the first without a segment.
  [[nodiscard]] std::uint64_t get_unused_slot() const;
  [[nodiscard]] std::uint64_t get_unassigned_slot() const;
  // Returns how many slots after the used ones should have a segment.
  [[nodiscard]] std::uint64_t get_lead_count() const;
  [[nodiscard]] std::uint64_t count_missing_slots(const StoreRoot& root) const;
  [[nodiscard]] bool is_lead_short() const;
  [[nodiscard]] std::int64_t get_headroom(SpaceUser user) const;
  [[nodiscard]] Lsn choose_retained_lsn(const StoreRoot& root) const;

  void prepare_segments();
  void advance_zeroing();
  [[nodiscard]] std::optional<SegmentEntry> take_store_segment();
  [[nodiscard]] std::vector<SegmentNumber> list_free_log_segments() const;
  [[nodiscard]] bool can_assign_slot() const;
  void extend_commit(Commit& commit);

  const StoreContext& context_;
  StoreCommitter& committer_;
  const SpacePolicy& policy_;
  const LogState& log_;
  std::uint64_t log_slot_count_;
  std::deque<SegmentNumber> written_segments_;  // Reserved, and fully written.
  std::set<SegmentNumber> reserved_log_segments_;
  // Those of the newest commit, which the slot table lacks until step 6.
  std::vector<SegmentNumber> assigned_log_segments_;
  std::vector<SegmentNumber> failed_log_segments_;  // By the time of their failure.
  std::shared_ptr<Zeroing> zeroing_;
  TransferBuffer zeros_;
  TransferLimit zeroing_limit_;
  TimePoint zeroing_time_;  // No zeroing starts before this.
  bool has_request_ = false;
};

}  // namespace pagepool
