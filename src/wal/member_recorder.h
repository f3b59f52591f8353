#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "storage/member_record.h"
#include "wal/uncommitted_tail.h"

namespace pagepool {

// Forms the successive states of a member's commit record and witness, and shows each to the
// replicator once both files have it, or a later one, durably.
class MemberRecorder {
 public:
  MemberRecorder(const SharedState& shared, const Waker& waker, const UncommittedTail& tail);

  // The state to write. Only update_record() and lower_log_end() change it.
  [[nodiscard]] const SequencedMemberRecord& get_record() const { return record_; }
  [[nodiscard]] const StoredMemberState& get_stored_state() const { return stored_; }
  // No batch below it can be discarded.
  [[nodiscard]] const LogEnd& get_committed_end() const { return committed_end_; }
  [[nodiscard]] bool is_record_stored() const { return unstored_states_.empty(); }

  // The log is durable, and has been read back, below `verified_lsn`. Returns the sequence number.
  std::uint64_t update_record(Lsn verified_lsn, TimePoint now);
  // Returns the sequence number of the newest state that can be shown, or 0 if there is no new one.
  [[nodiscard]] std::uint64_t find_stored_sequence(std::uint64_t durable_sequence,
                                                   Lsn verified_lsn) const;
  void publish_state(std::uint64_t sequence);

  // No later state confirms a batch beyond `end`, and no earlier one is shown any more.
  void lower_log_end(const LogEnd& end);

 private:
  struct UnstoredState {
    std::uint64_t sequence;
    StoredMemberState state;
  };

  void follow_log_restart();
  bool advance_end(LogEnd& end, Lsn max_lsn) const;
  [[nodiscard]] Lsn get_storable_commit() const;
  void add_state();

  LogState& log_;
  MemberState& member_;
  const Waker& waker_;
  const UncommittedTail& tail_;
  StoredMemberState stored_ = member_.stored.load();
  SequencedMemberRecord record_;
  std::deque<UnstoredState> unstored_states_;
  std::uint64_t voter_version_ = 0;
  LogEnd log_end_{stored_.log_rank.end_lsn, stored_.log_group};
  LogEnd committed_end_ = stored_.record.committed;
  TimePoint commit_record_time_;
};

}  // namespace pagepool
