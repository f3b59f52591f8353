#pragma once

#include <optional>

#include "platform/background_task.h"
#include "store/slot_assigner.h"
#include "store/store_committer.h"

namespace pagepool {

// Serves StoreState::replacement: steps 2 and 3 of abandoning batches in spec/store-format.md. A
// successor starts the request again.
class SlotReplacer {
 public:
  SlotReplacer(const StoreContext& context, StoreCommitter& committer, SlotAssigner& assigner)
      : context_(context), committer_(committer), assigner_(assigner) {}

  // As Service::run_step().
  Duration run_step();

 private:
  enum class Phase : std::uint8_t { kIdle, kCopy, kCommit };

  void begin_replacement();
  Status start_copy(const SlotEntry& old_slot, Lsn end_lsn);
  void advance_copy();
  void fail_copy(const Error& error);
  void replace_segment(const SlotEntry& old_slot, const SlotEntry& new_slot,
                       JournalChanges& changes) const;
  void form_commit(Commit& commit);
  void finish_commit();
  void complete_request();

  const StoreContext& context_;
  StoreCommitter& committer_;
  SlotAssigner& assigner_;
  Phase phase_ = Phase::kIdle;
  std::uint64_t request_number_ = 0;
  SlotEntry first_slot_;  // The new entry of the slot that has the first abandoned batch.
  BackgroundTask task_;
  Duration timeout_{};
  TimePoint deadline_;
  bool is_complete_ = false;  // The commit in progress replaces all slots.
};

}  // namespace pagepool
