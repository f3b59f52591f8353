#pragma once

#include <vector>

#include "layout/shared_state.h"
#include "pool/log_index.h"
#include "pool/page_table.h"
#include "wal/wake_dispatcher.h"

namespace pagepool {

// Ends the writes of a recorded batch. A successor can repeat either call after a kill.
class BatchPublisher {
 public:
  BatchPublisher(const SharedState& shared, Waker& waker)
      : shared_(shared),
        waker_(waker),
        wake_dispatcher_(shared, waker),
        page_table_(shared),
        log_index_(shared) {}

  // Makes the pages of a durable batch visible, and then completes its writes.
  void publish_batch(const BatchRecord& batch);

  // Fails the writes of a batch that could not be made durable.
  void abandon_batch(const BatchRecord& batch);

  // Reports the result of the submitted volume record to the checkpointer.
  void complete_volume_record(ErrorCode result);

  void wake_channel_owners(std::span<const ChannelIndex> channel_indexes);

  // Repeats the wake-ups that a predecessor may not have delivered.
  void wake_all_writers();

 private:
  [[nodiscard]] bool has_incomplete_volume_record(const BatchRecord& batch) const;
  void publish_volume_record(Lsn lsn);
  void publish_page(const StagedPage& page, Lsn lsn);
  void complete_write(const BatchedWrite& write, const WriteResult& result);
  void wake_owners();

  const SharedState& shared_;
  Waker& waker_;
  WakeDispatcher wake_dispatcher_;
  PageTable page_table_;
  LogIndex log_index_;
  std::vector<SlotIndex> owner_slot_indexes_;
};

}  // namespace pagepool
