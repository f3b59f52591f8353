#include "wal/commit_writer.h"

#include <algorithm>
#include <utility>

#include "access/page_fetcher.h"
#include "storage/encoding.h"

namespace pagepool {

Result<CommitWriter> CommitWriter::open_file(const DataPaths& paths, const CommitRecord& record,
                                             const FileAttributes& log, SharedFlushPolicy policy) {
  CommitWriter writer;
  PAGEPOOL_ASSIGN(writer.file_, File::open_path(paths.get_commit_path(), O_RDWR | O_DIRECT));
  PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, writer.file_.get_size());
  if (size_bytes < kCommitFileSizeBytes)  // As on a full disk.
    return make_error(ErrorCode::kNotFound, "'{}' is incomplete", writer.get_path());
  writer.record_ = record;
  writer.buffer_ = AlignedBuffer(kSlotsPerCommitRange * kBlockSizeBytes);
  writer.stored_lsn_ = 0;
  writer.requested_lsn_ = record.durable_lsn;
  writer.shares_flush_ = can_share_flush(writer.file_, log, policy);
  return writer;
}

void CommitWriter::follow_member_record(const SequencedMemberRecord& record, MemberState& state) {
  static_assert(RecordSlots::kSlotCount == kSlotsPerCommitRange);
  member_record_ = &record;
  member_state_ = &state;
  requested_lsn_ = 0;
}

bool CommitWriter::try_lock_range() {
  for (std::uint32_t index = 0; index < kCommitRangeCount && !first_slot_index_; ++index) {
    if (member_state_ != nullptr && member_state_->commit_range_index.load() == index) continue;
    if (file_.try_lock(File::LockMode::kExclusive, index).value_or(false))
      first_slot_index_ = index * kSlotsPerCommitRange;
  }
  return first_slot_index_.has_value();
}

bool CommitWriter::has_write_since(TimePoint time) const {
  return std::ranges::any_of(
      pending_writes_, [time](const auto& write) { return write && write->start_time > time; });
}

void CommitWriter::enqueue_write(IoEngine& engine, Lsn lsn, TimePoint now) {
  if (lsn <= std::max(written_lsn_, stored_lsn_) || has_write_since(now - kIoReissueDelay) ||
      !try_lock_range())
    return;
  requested_lsn_ = std::max(requested_lsn_, lsn);
  for (std::uint32_t count = 0; count < kSlotsPerCommitRange; ++count) {
    slot_index_ = (slot_index_ + 1) % kSlotsPerCommitRange;
    if (pending_writes_[slot_index_] || !member_slots_.is_reusable(slot_index_, stored_lsn_))
      continue;
    pending_writes_[slot_index_] = PendingWrite{requested_lsn_, now};
    slot_lsns_[slot_index_] = requested_lsn_;
    const std::span<std::byte> slot =
        buffer_.get_bytes().subspan(slot_index_ * kBlockSizeBytes, kBlockSizeBytes);
    const Lsn record_lsn =
        member_record_ == nullptr ? requested_lsn_ : member_record_->record.committed.lsn;
    encode_commit_record({record_.header_tag, record_.epoch, record_lsn}, slot, member_record_);
    return engine.enqueue_request(
        {.operation = shares_flush_ ? IoOperation::kWrite : IoOperation::kDurableWrite,
         .descriptor = file_.get_descriptor(),
         .offset_bytes = (first_slot_index_.value_or(0) + slot_index_) * kBlockSizeBytes,
         .buffer = slot,
         .tag = kFirstTag + slot_index_});
  }
}

int CommitWriter::handle_completion(const IoCompletion& completion) {
  const auto write = std::exchange(pending_writes_.at(completion.tag - kFirstTag), std::nullopt);
  const int system_errno = completion.get_errno(kBlockSizeBytes);
  if (!write || system_errno != 0 || write->may_be_discarded) return system_errno;
  written_lsn_ = std::max(written_lsn_, write->lsn);
  if (member_record_ != nullptr) member_slots_.record_write(completion.tag - kFirstTag, write->lsn);
  if (!shares_flush_) handle_flush(write->lsn);
  return 0;
}

void CommitWriter::handle_flush(Lsn lsn) {
  if (lsn <= stored_lsn_) return;
  stored_lsn_ = lsn;
  if (member_state_ != nullptr)
    member_state_->commit_range_index.store_release(first_slot_index_.value_or(0) /
                                                    kSlotsPerCommitRange);
}

void CommitWriter::forget_unflushed_writes() {
  if (!shares_flush_) return;
  written_lsn_ = 0;
  member_slots_.forget_writes(stored_lsn_);
  for (std::optional<PendingWrite>& write : pending_writes_) {
    if (write) write->may_be_discarded = true;
  }
}

bool CommitWriter::has_write_above(Lsn lsn) const {
  return needs_resets() && std::ranges::any_of(pending_writes_, [lsn](const auto& write) {
           return write && write->lsn > lsn;
         });
}

bool CommitWriter::has_predecessor_io() const {
  for (std::uint32_t index = 0; needs_resets() && index < kCommitRangeCount; ++index) {
    if (file_.is_locked_by_others(index).value_or(true)) return true;
  }
  return false;
}

std::function<Status()> CommitWriter::prepare_reset(Lsn lsn, bool includes_predecessors) {
  if (!needs_resets()) return [] { return Status(); };
  if (!try_lock_range())  // The lock makes a successor wait for the reset.
    return
        [this]() -> Status { return make_error(ErrorCode::kBusy, "'{}' is locked", get_path()); };
  CommitSlotSet skipped_slots;
  if (!includes_predecessors) skipped_slots.set();
  for (std::uint32_t index = 0; index < kSlotsPerCommitRange; ++index) {
    skipped_slots[first_slot_index_.value_or(0) + index] =
        pending_writes_[index] || (!includes_predecessors && slot_lsns_[index] <= lsn);
  }
  return [this, lsn, skipped_slots]() -> Status {
    PAGEPOOL_TRY(
        reset_commit_slots(file_, {record_.header_tag, record_.epoch, lsn}, skipped_slots));
    return check_slots_are_lowered(lsn, skipped_slots);
  };
}

// A failed sync of any file can discard the writes, after which their own sync succeeds.
Status CommitWriter::check_slots_are_lowered(Lsn lsn, CommitSlotSet skipped_slots) const {
  const AlignedBuffer slot(kBlockSizeBytes);
  for (std::uint32_t index = 0; index < kCommitSlotCount; ++index) {
    if (skipped_slots[index]) continue;
    PAGEPOOL_TRY(file_.read_at(index * kBlockSizeBytes, slot.get_bytes()));
    if (load_record<CommitRecord>(slot.get_bytes()).durable_lsn > lsn)
      return make_system_error(EIO, "cannot lower slot {} of '{}'", index, get_path());
  }
  return {};
}

void CommitWriter::handle_reset() {
  if (needs_resets()) stored_lsn_ = written_lsn_ = requested_lsn_ = 0;
}

}  // namespace pagepool
