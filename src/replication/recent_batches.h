#pragma once

#include <deque>

#include "replication/stream_context.h"

namespace pagepool {

// A primary's copies of its newest batches. It takes each from its frames as soon as the wal_writer
// has recorded it, and decides when the wal_writer may publish it.
class RecentBatches {
 public:
  struct Batch {
    Lsn lsn;
    Lsn next_lsn;
    TimePoint capture_time;
    EncodedMessage message;
  };

  // Requires that the wal_writer has applied the primary's LogMode.
  explicit RecentBatches(StreamContext& context);

  void capture_batches();
  // Lets the wal_writer publish the captured batches below `lsn`.
  void release_batches(Lsn lsn);
  // Forgets the published batches below `lsn`, and those that exceed the memory limit.
  void drop_batches(Lsn lsn);

  // Returns null unless a retained batch starts at `lsn`.
  [[nodiscard]] const Batch* find_batch(Lsn lsn) const;
  [[nodiscard]] Lsn get_head_lsn() const { return head_lsn_; }
  [[nodiscard]] Lsn get_released_lsn() const { return released_lsn_; }
  [[nodiscard]] Lsn get_committed_lsn() const;
  // Whether the volume table has its state at `published_lsn` until the next commit.
  [[nodiscard]] bool has_stable_volumes(Lsn published_lsn) const;

 private:
  // Returns null if the wal_writer has abandoned the batch, and so may have freed its frames.
  [[nodiscard]] EncodedMessage encode_batch(const BatchRecord& batch);

  StreamContext& context_;
  LogState& log_;
  StreamState& stream_;
  std::deque<Batch> batches_;
  std::size_t retained_bytes_ = 0;
  std::deque<Lsn> unreleased_end_lsns_;  // From StreamState::released_batch_count on.
  Lsn released_lsn_;
  Lsn head_lsn_;
  Lsn volume_record_lsn_;  // Of the last one, or an upper bound.
  std::vector<StagedPage> pages_;
  std::vector<std::span<const std::byte>> images_;  // Of `pages_`.
};

}  // namespace pagepool
