#pragma once

#include <deque>
#include <vector>

#include "layout/shared_state.h"
#include "pool/log_index.h"
#include "pool/page_table.h"
#include "storage/batch_header.h"
#include "wal/deferred_publisher.h"
#include "wal/wake_dispatcher.h"

namespace pagepool {

// Ends the writes of a recorded batch. A successor can repeat each call after a kill.
class BatchPublisher {
 public:
  BatchPublisher(const SharedState& shared, Waker& waker)
      : shared_(shared),
        waker_(waker),
        wake_dispatcher_(shared, waker),
        page_table_(shared),
        log_index_(shared) {}

  // Answers the deferred ones among the newly ordered `writes`, and earlier ones that had to wait.
  // Returns true if there were any.
  bool answer_deferred_writes(std::span<const BatchedWrite> writes);

  // Makes the pages or the volume record of a batch visible.
  void install_batch(const BatchRecord& batch);

  // Commits an installed and durable batch: frees the images that it supersedes, and completes its
  // writes. Unless `is_committed`, their clients learn no outcome.
  void acknowledge_batch(const BatchRecord& batch, bool is_committed = true);

  // Call it before a batch that may not be committed is installed.
  void discard_deferred_pages() { deferred_.discard_pages(); }

  // Fails the writes of a batch that could not be made durable.
  void abandon_batch(const BatchRecord& batch);

  // Completes the writes of a durable batch without publishing it. Clients learn no outcome.
  void detach_batch(const BatchRecord& batch, bool has_client_requests);

  // Makes the submitted volume record visible, as the batch at `lsn`.
  void publish_volume_record(Lsn lsn);

  // Reports the result of the submitted volume record to the checkpointer.
  void complete_volume_record(ErrorCode result);

  void wake_channel_owners(std::span<const ChannelIndex> channel_indexes);

  // Repeats the wake-ups that a predecessor may not have delivered.
  void wake_all_writers();

 private:
  struct SupersededImage {
    Lsn lsn;
    Lsn successor_lsn;
  };

  [[nodiscard]] bool has_incomplete_volume_record(const BatchRecord& batch) const;
  void abandon_volume_record(const BatchRecord& batch);
  void publish_page(const StagedPage& page, Lsn lsn, LogExtent extent);
  void complete_write(const BatchedWrite& write, const WriteResult& result,
                      bool is_installed = false);
  void wake_owners();

  const SharedState& shared_;
  Waker& waker_;
  WakeDispatcher wake_dispatcher_;
  PageTable page_table_;
  LogIndex log_index_;
  BatchHeader header_;  // Of the last batch that was installed.
  DeferredPublisher deferred_{shared_};
  // After a kill they stay in the log index, and a checkpoint finds that they are obsolete.
  std::deque<SupersededImage> superseded_images_;
  std::vector<SlotIndex> owner_slot_indexes_;
};

}  // namespace pagepool
