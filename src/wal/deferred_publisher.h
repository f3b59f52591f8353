#pragma once

#include <deque>
#include <vector>

#include "pool/deferred_pages.h"

namespace pagepool {

// The wal_writer's side of DeferredPages. A successor can repeat each call after a kill.
class DeferredPublisher : DeferredPages {
 public:
  explicit DeferredPublisher(const SharedState& shared) : DeferredPages(shared), shared_(shared) {}

  // Queues `write` if it is deferred and accepted. A successor must be able to find it in a batch.
  void add_write(const BatchedWrite& write);

  // Makes the queued writes visible and answers them, as far as kMaxDeferredBlockCount permits.
  // Appends the slots to wake.
  void answer_writes(std::vector<SlotIndex>& slot_indexes);

  // Call it for each version that has entered the page table, before its frame becomes evictable.
  // A former primary can get a version from its group that is below those it has discarded.
  void remove_page(Lsn lsn) {
    if (lsn < state_.end_lsn.load()) state_.first_lsn.store_maximum(lsn + 1);
  }

  // Call it before the frames of abandoned writes are freed, while the OrderingList is empty.
  void discard_pages();

  // Appends the slots that wait for a version that is now decided.
  void take_waiters(std::vector<SlotIndex>& slot_indexes);

  // Whether any client may ever have waited.
  [[nodiscard]] bool was_used() const {
    return get_end_lsn() != 0 || state_.has_had_waiters.load();
  }

 private:
  void add_page(const StagedPage& page, Lsn lsn);

  const SharedState& shared_;
  std::deque<BatchedWrite> writes_;
};

}  // namespace pagepool
