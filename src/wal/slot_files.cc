#include "wal/slot_files.h"

#include <algorithm>

#include "base/failpoint.h"
#include "platform/file_attributes.h"
#include "pool/slot_table.h"

namespace pagepool {
namespace {

Status take_writer_lock(const File& file, std::uint32_t lock_index) {
  PAGEPOOL_ASSIGN(const bool is_locked, file.try_lock(File::LockMode::kShared, lock_index));
  if (is_locked) return {};
  return make_error(ErrorCode::kBusy, "'{}' is locked by another program", file.get_path());
}

}  // namespace

Result<std::unique_ptr<SlotFiles>> SlotFiles::create(const SharedState& shared, Waker& waker,
                                                     const DataPaths& paths, const File& log_file) {
  auto files = std::make_unique<SlotFiles>(shared, waker, paths);
  PAGEPOOL_ASSIGN(files->predecessor_locks_, list_log_writer_locks(paths));
  while (std::ranges::count(files->predecessor_locks_, files->lock_index_,
                            &LogWriterLock::lock_index) != 0) {
    if (++files->lock_index_ == kFirstLogWriterLockIndex + kLogWriterLockCount) {
      return make_error(ErrorCode::kBusy, "the I/O of {} earlier wal_writers has not ended",
                        kLogWriterLockCount);
    }
  }
  PAGEPOOL_TRY(take_writer_lock(log_file, files->lock_index_));
  return files;
}

Result<LogTarget> SlotFiles::open_target(Lsn lsn) {
  const StoreGeometry& geometry = segments_.get_geometry();
  const std::uint64_t slot_number = geometry.get_slot_number(lsn);
  if (!open_slots_.contains(slot_number)) {
    const std::optional<LogSlot> slot = SlotTable(shared_).find_slot(slot_number);
    if (!slot) return make_system_error(EIO, "the slot of lsn={} has no segment", lsn);
    const SegmentId segment{slot->segment, slot->is_in_log_file};
    PAGEPOOL_ASSIGN(File file, segments_.open_for_writes(segment));
    PAGEPOOL_TRY(take_writer_lock(file, lock_index_));
    open_slots_[slot_number] = {
        std::make_shared<const File>(std::move(file)), segments_.get_offset_bytes(segment),
        segment.is_in_log_file ? -1 : std::int64_t{segment.number / geometry.file_segment_count}};
  }
  LogTarget target = open_slots_[slot_number];
  target.offset_bytes += lsn % geometry.slot_block_count * kBlockSizeBytes;
  return target;
}

void SlotFiles::close_slots(Lsn lsn) {
  open_slots_.erase(open_slots_.begin(),
                    open_slots_.lower_bound(segments_.get_geometry().get_slot_number(lsn)));
}

bool SlotFiles::has_unlinked_file() const {
  return !open_slots_.empty() && is_file_unlinked(*open_slots_.rbegin()->second.file);
}

bool SlotFiles::has_predecessor_io() {
  std::erase_if(predecessor_locks_, [](const LogWriterLock& lock) {
    return !lock.file->is_locked_by_others(lock.lock_index).value_or(true);
  });
  return !predecessor_locks_.empty();
}

bool SlotFiles::try_replace_slots(Lsn first_lsn) {
  SlotReplacement& replacement = shared_.header->store.replacement;
  // The request may be a predecessor's, which is then repeated.
  if (replacement.completed_number.load() < replacement.requested_number.load()) return false;
  if (std::exchange(has_requested_replacement_, false)) {
    PAGEPOOL_FAILPOINT("store.after_slot_replacement");
    return true;
  }
  open_slots_.clear();
  replacement.first_lsn.store(first_lsn);
  replacement.requested_number.add_as_owner(1);
  has_requested_replacement_ = true;
  PAGEPOOL_FAILPOINT("store.during_slot_replacement");
  waker_.wake_service(ServiceId::kCheckpointer);
  return false;
}

}  // namespace pagepool
