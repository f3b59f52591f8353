#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <unordered_map>
#include <vector>

#include "layout/shared_state.h"
#include "pool/page_table.h"
#include "registry/channels.h"
#include "storage/log_format.h"
#include "wal/admission_queue.h"
#include "wal/ordering_list_owner.h"
#include "wal/read_reservation.h"
#include "wal/write_pacer.h"

namespace pagepool {

// Takes submitted writes from the channels in turn, decides their results and assigns their LSNs.
// Its state is private: a successor rebuilds it from the recorded batches.
class BatchBuilder {
 public:
  explicit BatchBuilder(const SharedState& shared)
      : shared_(shared),
        page_table_(shared),
        ready_channels_(shared, ServiceId::kWalWriter),
        admission_queue_(shared) {
    page_table_.finish_allocation();
  }

  // Accounts for an unpublished batch that a predecessor recorded.
  void adopt_batch(const BatchRecord& batch);

  // Call it directly before the batch is published or abandoned.
  void forget_batch(const BatchRecord& batch);

  // Returns the log blocks that a batch with only the next write needs, or 0 if there is none.
  [[nodiscard]] std::uint64_t poll_next_write();

  // Adds writes to `batch` while they fit below `limit_lsn`, and advances its next_lsn. Unless the
  // code of `rejection` is kOk, each gets that result. Returns true if the batch is full.
  bool fill_batch(BatchRecord& batch, Lsn limit_lsn, const WriteResult& rejection);

  // Adds those of `writes` that `batch` does not have yet.
  void add_listed_writes(BatchRecord& batch, std::span<const ListedWrite> writes);

  // Returns how many pages clients may add to `batch` below `limit_lsn` without validation by
  // fill_batch(), and without passing a write that waits.
  [[nodiscard]] std::uint32_t count_listable_pages(const BatchRecord& batch, Lsn limit_lsn) const;

  // Returns the submitted volume record, if no batch has it yet.
  [[nodiscard]] const VolumeRecord* poll_volume_record() const;
  // Makes the empty `batch` log that record. Later writes are checked against its result.
  void fill_volume_batch(BatchRecord& batch);

  // Returns when a write that waits for its share of the disk is due, or TimePoint::max().
  [[nodiscard]] TimePoint get_resume_time() const { return pacer_.get_resume_time(); }

  // Each poll adds the writes that have started to wait for frames.
  [[nodiscard]] AdmissionQueue& get_admission_queue() { return admission_queue_; }

  // Whether a write waits for a leaf. Nobody reports its arrival.
  [[nodiscard]] bool has_leaf_waiters() const { return !leaf_waiters_.empty(); }

 private:
  struct ChannelCursor {
    std::uint64_t batched_count = 0;
    // As in Channel, but before the completion. A successor decides an unrecorded write again.
    std::uint64_t lost_end_position = 0;
    bool is_queued = false;
    TimePoint absence_time{};  // Of the last poll before the one that queued the channel.
  };
  struct UnpublishedVersion {
    Lsn lsn = 0;
    ChannelIndex channel_index = 0;
  };

  [[nodiscard]] ChannelCursor& get_cursor(ChannelIndex channel_index);
  [[nodiscard]] bool is_stream_channel(ChannelIndex channel_index) const {
    return channel_index == kStreamChannelIndex && shared_.get_config().is_group_member;
  }
  [[nodiscard]] const WriteRequest* find_next_write();
  [[nodiscard]] std::uint64_t count_blocks(std::uint32_t page_count) const;
  [[nodiscard]] std::uint32_t count_pages(Lsn block_count) const;
  [[nodiscard]] ErrorCode check_key(PageKey key) const;
  [[nodiscard]] Lsn get_newest_version(PageKey key) const;
  [[nodiscard]] bool is_overtaken(ChannelIndex channel_index, const WriteRequest& request) const;
  [[nodiscard]] bool may_be_late(ChannelIndex channel_index, const WriteRequest& request) const;
  [[nodiscard]] WriteResult validate_write(ChannelIndex channel_index, const WriteRequest& request);
  void add_unpublished_versions(const BatchedWrite& write);
  void update_reservation(const BatchedWrite& write);
  void end_reservation();
  [[nodiscard]] bool awaits_versions(Channel& channel, const WriteRequest& request) const;

  const SharedState& shared_;
  const BatchGeometry geometry_ = BatchGeometry::create(shared_.get_config());
  PageTable page_table_;
  ReadyChannels ready_channels_;
  AdmissionQueue admission_queue_;
  WritePacer pacer_{shared_};
  std::deque<ChannelIndex> channel_queue_;
  std::vector<ChannelCursor> cursors_;  // By channel index.
  std::unordered_map<PageKey, UnpublishedVersion, PageKeyHash> unpublished_versions_;
  TimePoint poll_time_{};
  std::optional<VolumeRecord> unpublished_volume_record_;
  std::optional<ReadReservation> reservation_;
  std::vector<ChannelIndex> leaf_waiters_;
  std::vector<ChannelIndex> blocked_channels_;  // Taken from the queue until the reservation ends.
};

}  // namespace pagepool
