#pragma once

#include <optional>

#include "wal/batch_builder.h"
#include "wal/batch_publisher.h"
#include "wal/group_gate.h"
#include "wal/member_recorder.h"
#include "wal/uncommitted_tail.h"

namespace pagepool {

// The wal_writer's side of MemberState: which batches it publishes, which ones it detaches into the
// uncommitted tail, and which ones it discards. See journal/decisions/member-log.md.
class MajorityLog {
 public:
  MajorityLog(const SharedState& shared, Waker& waker, const DataPaths& paths, GroupGate& gate,
              BatchBuilder& builder, BatchPublisher& publisher);

  [[nodiscard]] MemberRecorder& get_recorder() { return recorder_; }
  [[nodiscard]] const UncommittedTail& get_tail() const { return tail_; }

  // Returns the record that this primary has to append next, if any.
  [[nodiscard]] const LoggedGroupRecord* poll_group_record();
  // Makes the empty `batch` log that record.
  void fill_group_batch(BatchRecord& batch);
  // Call the first before a batch with LSNs is encoded, and the second once it is recorded.
  void prepare_batch(BatchRecord& batch);
  void handle_recorded_batch(const BatchRecord& batch);

  // Publishes what is committed, and detaches what must not wait for that in the window.
  void retire_batches(TimePoint now);
  // Whether the window has waited too long for a commit.
  [[nodiscard]] bool has_commit_timed_out(TimePoint now);
  // Each batch below `head_lsn` is detached once it is confirmed. Requires that no batch is open.
  void detach_window(Lsn head_lsn);

  // Call it before the unconfirmed batches are abandoned. It retires the others.
  void prepare_abandonment(TimePoint now);
  // Returns true once the log ends at MemberState::truncation_lsn in memory.
  [[nodiscard]] bool try_lower_log_end();
  // The blocking step between the lowering of the records and the erasure from `first_lsn` on.
  Status prepare_erasure(Lsn first_lsn) const;
  void finish_erasure();
  void finish_truncation();
  // Call it before the positions move to StreamState::restart_lsn.
  void prepare_log_restart(Lsn lsn);

 private:
  [[nodiscard]] bool has_client_requests(const BatchRecord& batch) const;
  [[nodiscard]] bool can_publish(const BatchRecord& batch) const;
  [[nodiscard]] bool must_detach(const BatchRecord& batch);
  [[nodiscard]] bool is_window_full() const;
  void publish_batch(const BatchRecord& batch);
  void detach_batch(const BatchRecord& batch);
  void store_newest_group(const LoggedGroupRecord& group);
  void lower_detachment_limits(Lsn lsn);

  const SharedState& shared_;
  LogState& log_;
  MemberState& member_;
  const Waker& waker_;
  const DataPaths paths_;
  GroupGate& gate_;
  BatchBuilder& builder_;
  BatchPublisher& publisher_;
  UncommittedTail tail_;
  MemberRecorder recorder_;
  LoggedGroupRecord newest_group_ = member_.newest_group.load();
  LoggedGroupRecord primary_group_;
  std::optional<std::uint64_t> primary_group_version_;  // Of the last comparison of the two.
  bool differs_from_primary_group_ = false;
  std::optional<TimePoint> wait_start_time_;  // Since when the first batch is confirmed.
};

}  // namespace pagepool
