#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "layout/member_state.h"
#include "platform/aligned_buffer.h"
#include "platform/clock.h"
#include "platform/file.h"
#include "platform/io_engine.h"
#include "platform/shared_flush.h"
#include "storage/commit_file.h"
#include "wal/record_slots.h"

namespace pagepool {

// Stores in the commit file how far the log is durable, without blocking.
class CommitWriter {
 public:
  CommitWriter() = default;  // Stores nothing, and regards every LSN as stored.
  // `record` has the log's tag and epoch, and the lowest LSN to store. `log` has its attributes.
  static Result<CommitWriter> open_file(const DataPaths& paths, const CommitRecord& record,
                                        const FileAttributes& log, SharedFlushPolicy policy);

  // From now on each write stores `record` as it is then, and the LSNs of this class are its
  // sequence numbers. They never decrease, so the file needs no reset.
  void follow_member_record(const SequencedMemberRecord& record, MemberState& state);

  [[nodiscard]] Lsn get_stored_lsn() const { return stored_lsn_; }
  [[nodiscard]] const std::string& get_path() const { return file_.get_path(); }

  // Does nothing if `lsn` is stored, or while a write that is not overdue is in flight.
  void enqueue_write(IoEngine& engine, Lsn lsn, TimePoint now);
  [[nodiscard]] static bool owns_tag(std::uint64_t tag) { return tag >= kFirstTag; }
  // Returns the errno value of the write.
  int handle_completion(const IoCompletion& completion);

  // If so, a write has no sync of its own, and its LSN is stored only by handle_flush().
  [[nodiscard]] bool shares_flush() const { return shares_flush_; }
  [[nodiscard]] bool has_write_since(TimePoint time) const;
  // Returns the LSN that a flush makes durable if it starts now, or 0 if the file needs none.
  [[nodiscard]] Lsn get_unflushed_lsn() const {
    return written_lsn_ > stored_lsn_ ? written_lsn_ : 0;
  }
  void handle_flush(Lsn lsn);
  // A failed flush may have discarded any write that no earlier one covered.
  void forget_unflushed_writes();

  // Whether a write of this process can still store an LSN above `lsn`.
  [[nodiscard]] bool has_write_above(Lsn lsn) const;
  [[nodiscard]] bool has_predecessor_io() const;
  // Returns a blocking function that lowers the stored LSNs to `lsn`. It requires that no write
  // above `lsn` is in flight, and that none starts before handle_reset(). It writes only the slots
  // that this process may have raised, unless `includes_predecessors`.
  [[nodiscard]] std::function<Status()> prepare_reset(Lsn lsn, bool includes_predecessors);
  void handle_reset();

 private:
  static constexpr std::uint64_t kFirstTag = std::uint64_t{1} << 62;

  struct PendingWrite {
    Lsn lsn;
    TimePoint start_time;
    bool may_be_discarded = false;
  };

  [[nodiscard]] bool needs_resets() const {
    return file_.get_descriptor() >= 0 && member_record_ == nullptr;
  }

  [[nodiscard]] bool try_lock_range();
  Status check_slots_are_lowered(Lsn lsn, CommitSlotSet skipped_slots) const;

  File file_;
  std::optional<std::uint32_t> first_slot_index_;  // Of the locked range.
  CommitRecord record_;
  AlignedBuffer buffer_;
  std::array<std::optional<PendingWrite>, kSlotsPerCommitRange> pending_writes_;  // By slot.
  std::array<Lsn, kSlotsPerCommitRange> slot_lsns_{};  // The last that each was to store.
  std::uint32_t slot_index_ = 0;                       // Of the last write.
  Lsn requested_lsn_ = 0;                              // No earlier write has a higher one.
  Lsn written_lsn_ = 0;
  Lsn stored_lsn_ = UINT64_MAX;
  bool shares_flush_ = false;
  const SequencedMemberRecord* member_record_ = nullptr;
  MemberState* member_state_ = nullptr;
  RecordSlots member_slots_;
};

}  // namespace pagepool
