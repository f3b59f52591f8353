#include "store/slot_replacer.h"

#include <algorithm>

#include "base/check.h"
#include "base/failpoint.h"
#include "storage/durable_file.h"
#include "storage/log_file.h"
#include "storage/log_slots.h"
#include "storage/repeated_reads.h"

namespace pagepool {
namespace {

// For a lock or a free segment, which nothing announces.
constexpr Duration kReplacementPollInterval = std::chrono::milliseconds(10);

SegmentId get_slot_segment(const SlotEntry& slot) {
  return {slot.segment, slot.is_in_log_file != 0};
}

// Reads the blocks that the batches in `blocks` have written, and zeros the others.
Status read_written_blocks(const File& file, std::uint64_t offset_bytes,
                           std::span<std::byte> blocks, HeaderTag tag,
                           std::uint32_t page_size_bytes) {
  std::ranges::fill(blocks, std::byte{0});
  for (std::size_t position = 0; position < blocks.size();) {
    const std::span<std::byte> rest = blocks.subspan(position);
    std::optional<DecodedBatch> batch;
    std::size_t size_bytes = 0;
    for (; !batch && size_bytes < rest.size(); size_bytes += kBlockSizeBytes) {
      PAGEPOOL_TRY(read_until_confirmed(file, offset_bytes + position + size_bytes,
                                        rest.subspan(size_bytes, kBlockSizeBytes)));
      batch = decode_batch_header(rest.first(size_bytes + kBlockSizeBytes), tag);
    }
    // retag_batches() reports a damaged header.
    if (!batch || batch->header.next_lsn <= batch->header.lsn) return {};
    size_bytes = std::min(get_stored_batch_size(batch->header, page_size_bytes), rest.size());
    PAGEPOOL_TRY(read_until_confirmed(file, offset_bytes + position, rest.first(size_bytes)));
    position += (batch->header.next_lsn - batch->header.lsn) * kBlockSizeBytes;
  }
  return {};
}

}  // namespace

Duration SlotReplacer::run_step() {
  const SlotReplacement& request = context_.shared.header->store.replacement;
  if (phase_ == Phase::kCopy) advance_copy();
  if (phase_ != Phase::kIdle) return Duration::max();
  request_number_ = request.requested_number.load();
  if (request_number_ == request.completed_number.load()) return Duration::max();
  if (context_.failures.get_retry_delay(StoreJob::kReplacement) == Duration::zero() &&
      !context_.shared.header->log.files.stops_writes()) {
    begin_replacement();
  }
  return kReplacementPollInterval;
}

void SlotReplacer::begin_replacement() {
  const Lsn first_lsn = context_.shared.header->store.replacement.first_lsn.load();
  const std::uint64_t slot_number = context_.get_geometry().get_slot_number(first_lsn);
  const SlotEntry* old_slot = context_.map.get_tables().slots.find_entry(slot_number);
  if (old_slot == nullptr) return complete_request();  // No write can have reached it.
  const std::optional<SegmentNumber> segment = assigner_.take_replacement_segment();
  if (!segment) return;
  // The copy needs its tag before the commit has a sequence number. Only an earlier attempt at this
  // request can have used this one.
  first_slot_ = {slot_number, context_.map.get_root().sequence + 1, *segment,
                 old_slot->is_in_log_file};
  phase_ = Phase::kCopy;
  if (const Status status = start_copy(*old_slot, first_lsn); !status) fail_copy(status.error());
}

Status SlotReplacer::start_copy(const SlotEntry& old_slot, Lsn end_lsn) {
  const StoreGeometry& geometry = context_.get_geometry();
  SegmentFiles& files = context_.io.get_files();
  // The tail is inside a slot only where the log began.
  const Lsn first_lsn =
      std::max(geometry.get_slot_start_lsn(old_slot.slot_number), context_.map.get_root().tail_lsn);
  const std::uint64_t offset_bytes = first_lsn % geometry.slot_block_count * kBlockSizeBytes;
  const std::size_t size_bytes = (end_lsn - first_lsn) * kBlockSizeBytes;
  PAGEPOOL_ASSIGN(const auto source, files.open_for_reads(get_slot_segment(old_slot)));
  PAGEPOOL_ASSIGN(File locked_file, files.open_for_writes(get_slot_segment(first_slot_)));
  context_.shared.header->store.space.written_bytes.add_as_owner(size_bytes);
  timeout_ = 4 * context_.io.get_timeout();  // For two reads, the write and the read-back.
  deadline_ = get_time() + timeout_;
  task_.start(
      [=, log_path = context_.paths.get_log_path(), generation = first_slot_.generation,
       source_offset_bytes = files.get_offset_bytes(get_slot_segment(old_slot)) + offset_bytes,
       target_offset_bytes = files.get_offset_bytes(get_slot_segment(first_slot_)) + offset_bytes,
       shared_target = std::make_shared<File>(std::move(locked_file))]() -> Status {
        const File target = std::move(*shared_target);  // Unlocked before the result is.
        if (size_bytes == 0) return {};
        PAGEPOOL_ASSIGN(const LogIdentity identity, read_log_identity(log_path));
        const AlignedBuffer blocks(size_bytes);
        const HeaderTag old_tag = get_slot_tag(identity.header_tag, old_slot.generation);
        if (!read_until_confirmed(*source, source_offset_bytes, blocks.get_bytes())) {
          PAGEPOOL_TRY(read_written_blocks(*source, source_offset_bytes, blocks.get_bytes(),
                                           old_tag, geometry.page_size_bytes));
        }
        PAGEPOOL_TRY(retag_batches(blocks.get_bytes(), first_lsn, old_tag,
                                   get_slot_tag(identity.header_tag, generation)));
        return write_and_verify(target, target_offset_bytes, blocks.get_bytes());
      },
      context_.make_wake_function());
  return {};
}

void SlotReplacer::advance_copy() {
  const std::optional<Status> result = task_.take_result();
  if (result && *result) {
    context_.failures.record_outcome(StoreJob::kReplacement, {});
    PAGEPOOL_FAILPOINT("store.after_slot_copy");
    phase_ = Phase::kCommit;
    committer_.request_commit([this](Commit& commit) { form_commit(commit); },
                              [this] { finish_commit(); });
  } else if (result) {
    fail_copy(result->error());
  } else if (get_time() >= deadline_) {
    task_ = {};  // Its segment stays locked.
    context_.io.record_overdue_operation(timeout_ / 4);
    fail_copy(make_system_error(ETIMEDOUT, "cannot copy slot_number={} of the log",
                                first_slot_.slot_number)
                  .value());
  }
}

void SlotReplacer::fail_copy(const Error& error) {
  context_.failures.record_outcome(StoreJob::kReplacement, Failure(error));
  assigner_.release_replacement_segment(first_slot_.segment);
  phase_ = Phase::kIdle;
}

void SlotReplacer::replace_segment(const SlotEntry& old_slot, const SlotEntry& new_slot,
                                   JournalChanges& changes) const {
  changes.slots.put_entry(new_slot);
  if (new_slot.segment == old_slot.segment) return;
  PAGEPOOL_CHECK(std::ranges::count(context_.map.get_tables().slots.get_entries(), new_slot.segment,
                                    &SlotEntry::segment) == 0,
                 "another slot has segment={}", new_slot.segment);
  assigner_.avoid_segment(old_slot.segment);
  if (new_slot.is_in_log_file != 0) return;
  changes.segments.put_entry(context_.segments.make_entry(old_slot.segment, SegmentState::kFree));
  changes.segments.put_entry(context_.segments.make_entry(new_slot.segment, SegmentState::kSlot));
}

// The later slots have no batch that counts. A new tag invalidates what they contain, so one needs
// another segment only while a write to it is in flight. All slots change in one commit, because a
// start would take an abandoned batch behind a replaced slot for a gap in the log.
void SlotReplacer::form_commit(Commit& commit) {
  const std::span<const SlotEntry> slots =
      skip_entries_below(context_.map.get_tables().slots.get_entries(), first_slot_.slot_number);
  std::vector<SlotEntry> new_slots = {first_slot_};
  for (SlotEntry slot : slots.subspan(1)) {
    slot.generation = commit.root.sequence + 1;
    if (context_.io.get_files().is_locked(get_slot_segment(slot)).value_or(true)) {
      const std::optional<SegmentNumber> segment = assigner_.take_replacement_segment();
      if (!segment) break;
      slot.segment = *segment;
    }
    new_slots.push_back(slot);
  }
  is_complete_ = new_slots.size() == slots.size();
  for (std::size_t index = 0; index < new_slots.size(); ++index) {
    if (is_complete_) {
      replace_segment(slots[index], new_slots[index], commit.changes);
    } else if (new_slots[index].segment != slots[index].segment) {
      assigner_.release_replacement_segment(new_slots[index].segment);
    }
  }
}

void SlotReplacer::finish_commit() {
  phase_ = Phase::kIdle;
  assigner_.forget_replacement_segments();
  if (is_complete_) complete_request();
}

void SlotReplacer::complete_request() {
  context_.shared.header->store.replacement.completed_number.store(request_number_);
  context_.waker.wake_service(ServiceId::kWalWriter);
}

}  // namespace pagepool
