#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "platform/background_task.h"
#include "store/slot_assigner.h"
#include "store/store_committer.h"

namespace pagepool {

// Keeps the number of the store's segments at its shares: allocates disk space and then commits
// the segments as free, or commits free ones as absent and then punches their holes.
class StoreSizer {
 public:
  // `contents` are those of the published volumes.
  StoreSizer(const StoreContext& context, StoreCommitter& committer, const SlotAssigner& assigner,
             const SpacePolicy& policy, const StoreSettings& settings,
             const StoreContents& contents);

  // As Service::run_step().
  Duration run_step();

  // Makes `contents` the goal, and returns a result once its disk space is allocated or that has
  // failed. After a failure the caller sets the previous contents again.
  [[nodiscard]] std::optional<Status> poll_capacity(const StoreContents& contents);

  // Counts the segments that the cleaner should free so that they can be returned.
  [[nodiscard]] std::uint64_t count_surplus_segments() const;

 private:
  [[nodiscard]] std::uint64_t count_missing_segments() const;
  [[nodiscard]] std::vector<SegmentRange> list_absent_ranges(std::uint64_t max_count) const;
  [[nodiscard]] SegmentNumber get_end_segment() const;
  void sample_disk_space();
  void start_allocation();
  void finish_allocation(const Status& result);
  void start_punch();
  void finish_task(const Status& result);
  void request_addition();
  void request_removal();

  const StoreContext& context_;
  StoreCommitter& committer_;
  const SlotAssigner& assigner_;
  const SpacePolicy& policy_;
  StoreSettings settings_;
  StoreContents contents_;
  StoreShares shares_;  // Of `contents_`.
  TimePoint change_time_;

  BackgroundTask task_;
  std::vector<SegmentRange> task_ranges_;  // Empty unless `task_` allocates.
  std::optional<Error> allocation_error_;
  TimePoint retry_time_;
  std::deque<SegmentNumber> allocated_segments_;  // They are absent until a commit.
  BackgroundTask disk_sample_task_;
  std::shared_ptr<DiskSpace> disk_space_ = std::make_shared<DiskSpace>();  // That task's result.
  TimePoint disk_sample_time_;
  bool has_request_ = false;
  bool needs_punch_ = true;  // A predecessor may have left the space of absent segments.
};

}  // namespace pagepool
