#pragma once

#include <array>
#include <cstdint>

#include "base/group_record.h"
#include "layout/channel.h"
#include "layout/control_record.h"
#include "layout/log_state.h"
#include "layout/single_writer.h"
#include "platform/atomic.h"

namespace pagepool {

// What the commit record and the witness of a member both have durably.
struct StoredMemberState {
  [[nodiscard]] bool is_complete() const {
    return record.voter.is_copying == 0 && log_rank == record.confirmed.get_rank();
  }

  MemberRecord record;
  // The log is confirmed up to here. It is below record.confirmed while the witness is ahead.
  MemberRank log_rank;
  LoggedGroupRecord log_group;  // The newest one up to there.
};

// How the replicator directs the log under majority commits, beside StreamState. Recovery
// initializes it. Each request is a state to reach, so a successor of either process continues it.
// Only a batch below `committed_lsn` is published. See journal/decisions/member-log.md.
//
// The *uncommitted tail* is the confirmed batches from LogState::published_lsn up to
// LogState::detached_lsn. They are only in the log: they have no BatchRecord and hold no frame.
// While there is one, clients' writes and volume operations fail with kReadOnly.
struct alignas(64) MemberState {
  // Whether another member's volume record is logged and not published.
  [[nodiscard]] bool has_unpublished_volume_record(const LogState& log) const {
    return volume_record_end_lsn.load() > log.published_lsn.load();
  }

  // The replicator writes these, and then wakes the wal_writer.

  // It is durable once `stored` has it. That needs no log space and no commit.
  PublishedValue<VoterState> requested_voter;
  // Store it before StreamState::mode leaves LogSource::kStream, and for each change of the list.
  // A primary appends it if the log's newest one has another term or record; `lsn` is ignored. Once
  // a term's first record is published, empty batches follow up to `term_gap_end_lsn`.
  PublishedValue<LoggedGroupRecord> primary_group;
  // Neither decreases. A standby raises the first only over what it has matched. A primary
  // publishes and answers clients' requests only below the second, which is at most the first.
  alignas(64) Atomic<Lsn> committed_lsn;
  Atomic<Lsn> acknowledged_lsn;
  // If not 0, the batches from this boundary on are discarded, except those that are stored as
  // committed. Below `committed_lsn` the witness keeps them, so the member becomes incomplete.
  // Requires LogSource::kStream, and that nothing is submitted until the wal_writer has stored 0.
  Atomic<Lsn> truncation_lsn;
  // Set it while a streamed batch cannot be submitted, for lack of frames or of channel capacity.
  // The wal_writer clears it, and completes an earlier batch without waiting for its commit.
  Atomic<bool> needs_stream_capacity;
  // While it is set, a streamed batch fails instead of waiting for log space.
  Atomic<bool> is_stream_closed;
  // Store it before StreamState::restart_lsn, which requires that the whole log is published. It
  // becomes the log's newest and committed record, unless its term is 0.
  PublishedValue<LoggedGroupRecord> restart_group;
  // By position in kStreamChannelIndex, for each write without pages. The wal_writer passes a
  // volume record to the checkpointer once it is committed, through that channel's mailbox. So the
  // replicator uses the mailbox only while the whole log is published; such a record is committed.
  std::array<ControlRecord, kChannelWriteCapacity> streamed_records;

  // The wal_writer writes the rest, and wakes the replicator when one of the next three changes.

  PublishedValue<StoredMemberState, Owner::kWalWriter> stored;
  // The newest one in the log, confirmed or not.
  PublishedValue<LoggedGroupRecord, Owner::kWalWriter> newest_group;
  // Stored before `newest_group` has the first record of this member's term.
  Atomic<Lsn, Owner::kWalWriter> term_gap_end_lsn;

  // For a successor of the wal_writer.

  Atomic<std::uint64_t, Owner::kWalWriter> record_sequence;     // The highest that may be written.
  Atomic<std::uint32_t, Owner::kWalWriter> commit_range_index;  // Has the newest durable record.
  // The batches below it are published only from the tail.
  Atomic<Lsn, Owner::kWalWriter> forced_detach_lsn;
  Atomic<Lsn, Owner::kWalWriter> volume_record_end_lsn;
  // The last volume record of the tail whose publication has begun, and its operation's number.
  Atomic<Lsn, Owner::kWalWriter> tail_volume_lsn;
  Atomic<std::uint64_t, Owner::kWalWriter> tail_volume_number;
};

}  // namespace pagepool
