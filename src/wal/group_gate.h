#pragma once

#include <cstdint>
#include <optional>

#include "layout/shared_state.h"
#include "registry/waker.h"

namespace pagepool {

// The wal_writer's side of StreamState. Without a group it permits everything.
class GroupGate {
 public:
  GroupGate(const SharedState& shared, const Waker& waker)
      : shared_(shared),
        log_(shared.header->log),
        stream_(shared.header->stream),
        waker_(waker),
        is_group_member_(shared.get_config().is_group_member) {
    if (is_group_member_) load_source();
  }

  [[nodiscard]] bool has_new_mode() const {
    return is_group_member_ && stream_.mode.load() != stream_.applied_mode.load();
  }
  // Requires that no batch is open.
  void apply_mode();
  void add_requested_leaves();
  // Wakes the replicator if the log has changed in a way that concerns it.
  void notify_replicator();
  // Call it before any batch is abandoned.
  void record_abandonment();

  // Whether this member forms its own batches, empty ones included.
  [[nodiscard]] bool orders_batches() const { return source_ != LogSource::kStream; }
  [[nodiscard]] bool accepts_writes() const {
    return source_ == LogSource::kClients && !(has_majority_commits_ && awaits_publication());
  }
  [[nodiscard]] bool accepts_volume_operation() const;
  [[nodiscard]] Lsn get_skip_lsn() const;
  // Whether no other in-sync member has the batches that this one orders.
  [[nodiscard]] bool is_only_copy() const;
  // Returns BatchHeader::durable_lsn for a batch at `lsn`.
  [[nodiscard]] Lsn get_header_durable_lsn(Lsn lsn) const;

  // Returns the size in blocks of the next batch from another member, if one is submitted. It is 0
  // if that batch does not start at `head_lsn`.
  [[nodiscard]] std::optional<std::uint64_t> poll_streamed_batch(Lsn head_lsn);
  // Whether that batch has a group or volume record.
  [[nodiscard]] bool is_streamed_control_record() const;
  // Makes the empty `batch` that one. Unless the code of `rejection` is kOk, it gets that result.
  void fill_streamed_batch(BatchRecord& batch, const WriteResult& rejection);
  // If the volume record of `batch` is from another member's batch, gives it that one's origin.
  void restore_volume_origin(BatchRecord& batch) const;

 private:
  void load_source();
  [[nodiscard]] bool awaits_publication() const;
  [[nodiscard]] ErrorCode check_streamed_pages(const WriteRequest& request) const;

  const SharedState& shared_;
  LogState& log_;
  StreamState& stream_;
  const Waker& waker_;
  bool is_group_member_;
  const MemberState& member_ = shared_.header->member;
  const bool has_majority_commits_ = shared_.get_config().has_majority_commits();
  LogSource source_ = LogSource::kClients;
  std::uint64_t notified_count_ = UINT64_MAX;
  std::uint64_t stream_position_ = 0;  // Of the last poll.
};

}  // namespace pagepool
