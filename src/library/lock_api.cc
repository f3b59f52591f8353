// The exported functions for locks. A lock owner outlasts the moves of handles to the libraries of
// other releases, so these belong to the loader, and reach the server only through its functions.

#include <pagepool/pagepool.h>
#include <sys/mman.h>
#include <unistd.h>

#include <bit>
#include <memory>
#include <optional>

#include "library/api_call.h"
#include "library/mapped_lock_table.h"
#include "locks/owner_record.h"

using namespace pagepool;
using namespace pagepool::library;

struct pagepool_lock_owner {
  pagepool_lock_owner(VolumeId volume, std::uint64_t epoch)
      : volume_id(volume), lock_epoch(epoch) {}

  // False in a child of fork(), until its first call with a handle.
  [[nodiscard]] bool has_record() const { return record.has_value() && process.is_current(); }

  VolumeId volume_id;
  std::uint64_t lock_epoch;
  ProcessIdentity process;
  std::shared_ptr<MappedLockTable> table;
  std::optional<OwnerRecord> record;
  std::optional<SharedSegment> memory;
};

namespace pagepool::library {
namespace {

constexpr LockMask kPublicLockMask = (LockMask{1} << PAGEPOOL_LOCK_COUNT) - 1;
constexpr LockMask kMemoryLockMask = LockMask{1} << 31;  // For pagepool_map_owner_memory().
// Nobody wakes a waiter when the holder dies.
constexpr Duration kHolderCheckInterval = std::chrono::milliseconds(10);

int report_null_pointer(const char* name) {
  return report_status(make_error(ErrorCode::kInvalidArgument, "{} is NULL", name));
}

int check_request(const pagepool_lock_owner* owner, LockMask mask, int mode) {
  if (owner == nullptr) return report_null_pointer("owner");
  if ((mask & ~kPublicLockMask) != 0) {
    return report_status(make_error(ErrorCode::kInvalidArgument,
                                    "lock_mask={:#x} has a bit beyond the {} locks of a volume",
                                    mask, PAGEPOOL_LOCK_COUNT));
  }
  if (mode != PAGEPOOL_LOCK_SHARED && mode != PAGEPOOL_LOCK_EXCLUSIVE)
    return report_status(make_error(ErrorCode::kInvalidArgument, "mode={} is unknown", mode));
  return PAGEPOOL_OK;
}

LockMode convert_lock_mode(int mode) {
  return mode == PAGEPOOL_LOCK_SHARED ? LockMode::kShared : LockMode::kExclusive;
}

// SQLite's connections poll, so this allocates nothing.
int report_lock_conflict() {
  return report_error(ErrorCode::kBusy, "another owner has one of the locks");
}

Status claim_lock_record(pagepool_lock_owner& owner, SegmentIdentity identity) {
  PAGEPOOL_ASSIGN(std::shared_ptr<MappedLockTable> table, MappedLockTable::map_table(identity));
  owner.record = OwnerRecord::open(table->segment.get_table(), table->token, owner.volume_id);
  if (!owner.record) {
    return make_error(ErrorCode::kResourceExhausted, "the instance has {} lock owners already",
                      LockTable::kRecordCount);
  }
  owner.table = std::move(table);
  owner.process = ProcessIdentity();
  return {};
}

// Gives the owner a record in this process, unless it has one.
int register_owner(pagepool_handle* handle, pagepool_lock_owner& owner) {
  if (owner.has_record()) return PAGEPOOL_OK;
  if (handle == nullptr) {
    return report_error(ErrorCode::kInvalidArgument,
                        "the lock owner was inherited from fork(), and needs a call with a handle");
  }
  for (std::uint64_t previous_id = 0;;) {
    std::uint64_t table_id = 0;
    if (const int result = pagepool_get_lock_table(handle, &table_id)) return result;
    const Status status = claim_lock_record(owner, std::bit_cast<SegmentIdentity>(table_id));
    // The table ends with its server if no process has mapped it.
    if (status || status.error().system_errno != EIDRM || table_id == previous_id)
      return report_status(status);
    previous_id = table_id;
  }
}

int bind_handle(pagepool_handle* handle, const pagepool_lock_owner& owner, LockCheck check) {
  return pagepool_bind_lock_table(handle,
                                  std::bit_cast<std::uint64_t>(owner.table->segment.get_identity()),
                                  owner.lock_epoch, static_cast<int>(check));
}

struct LockWait {
  OwnerRecord& record;
  LockMask mask;
  LockMode mode;
  TimePoint deadline;
  bool is_acquired = false;
};

// Returns 1 once the wait has ended.
int advance_lock_wait(void* context) {
  LockWait& wait = *static_cast<LockWait*>(context);
  const Duration remaining_time = wait.deadline - get_time();
  if (remaining_time <= Duration::zero()) return 1;
  wait.record.wait_for_release(wait.mask, wait.mode,
                               std::min(remaining_time, kHolderCheckInterval));
  wait.is_acquired = wait.record.try_acquire(wait.mask, wait.mode);
  return wait.is_acquired ? 1 : 0;
}

int take_locks(pagepool_handle* handle, OwnerRecord& record, LockMask mask, LockMode mode,
               std::uint32_t timeout_ms) {
  if (record.try_acquire(mask, mode)) return PAGEPOOL_OK;
  if (timeout_ms == 0) return report_lock_conflict();
  LockWait wait{record, mask, mode, get_time() + std::chrono::milliseconds(timeout_ms)};
  if (handle == nullptr) {
    while (advance_lock_wait(&wait) == 0) {
    }
  } else if (const int result = pagepool_repeat_step(handle, advance_lock_wait, &wait)) {
    return result;
  }
  return wait.is_acquired ? PAGEPOOL_OK : report_lock_conflict();
}

// Call it before the owner gives up a lock.
void hand_over_writes(pagepool_handle* handle, OwnerRecord& record) {
  if (handle == nullptr || pagepool_has_unfinished_writes(handle) != 0) record.require_fence();
}

int acquire_fenced_locks(pagepool_handle* handle, pagepool_lock_owner& owner, LockMask mask,
                         LockMode mode, std::uint32_t timeout_ms) {
  OwnerRecord& record = *owner.record;
  const OwnerRecord::Masks old_masks = record.get_masks();
  // A downgrade comes last, because it cannot be undone.
  const LockMask downgraded_mask = mode == LockMode::kShared ? mask & old_masks.exclusive : 0;
  if (const int result = take_locks(handle, record, mask & ~downgraded_mask, mode, timeout_ms))
    return result;
  if (handle != nullptr) {
    const std::optional<std::uint64_t> fence = record.begin_fence();
    if (const int result =
            bind_handle(handle, owner, fence ? LockCheck::kFence : LockCheck::kServing)) {
      record.reduce_locks(old_masks);
      return result;
    }
    if (fence) record.finish_fence(*fence);
  }
  if (downgraded_mask == 0) return PAGEPOOL_OK;
  hand_over_writes(handle, record);
  return take_locks(handle, record, downgraded_mask, mode, /*timeout_ms=*/0);
}

// The caller has kMemoryLockMask.
Status map_memory_segment(pagepool_lock_owner& owner, std::uint64_t size_bytes) {
  SegmentIdentity identity = owner.record->find_memory();
  const bool is_new = identity == SegmentIdentity();
  Result<SharedSegment> memory = is_new
                                     ? SharedSegment::create(size_bytes, PageBacking::kSmallPages)
                                     : SharedSegment::attach(identity.id);
  // The kernel can reuse the id of a segment whose last user has left.
  if (!is_new && owner.record->find_memory() != identity)
    return make_error(ErrorCode::kBusy, "the last user of the memory is unmapping it; try again");
  if (!memory) {
    if (memory.error().system_errno != EIDRM) return Failure(memory.error());
    return make_error(ErrorCode::kBusy, "the last user of the memory is ending; try again");
  }
  const std::span<std::byte> range = memory->get_range();
  if (range.size() != size_bytes) {
    return make_error(ErrorCode::kInvalidArgument, "the other owners have mapped {}, not {}",
                      format_size(range.size()), format_size(size_bytes));
  }
  if (is_new) {
    identity = {memory->get_id(), ::getpid()};
    PAGEPOOL_TRY(owner.table->segment.copy_access(identity.id));
  }
  if (::madvise(range.data(), range.size(), MADV_DOFORK) != 0)
    return make_system_error(errno, "cannot keep the owner's memory across fork");
  owner.memory.emplace(std::move(*memory));
  owner.record->set_memory(identity);
  return {};
}

}  // namespace
}  // namespace pagepool::library

int pagepool_open_lock_owner(pagepool_handle* handle, uint32_t volume_id,
                             pagepool_lock_owner** owner) {
  return catch_exceptions([&] {
    if (owner == nullptr) return report_null_pointer("owner");
    *owner = nullptr;
    std::uint64_t lock_epoch = 0;
    std::uint64_t page_count = 0;
    if (const int result = pagepool_get_lock_epoch(handle, &lock_epoch)) return result;
    if (const int result = pagepool_get_volume_size(handle, volume_id, &page_count)) return result;
    auto new_owner = std::make_unique<pagepool_lock_owner>(volume_id, lock_epoch);
    const int result = register_owner(handle, *new_owner);
    if (result == PAGEPOOL_OK) *owner = new_owner.release();
    return result;
  });
}

void pagepool_close_lock_owner(pagepool_lock_owner* owner) {
  if (owner != nullptr && owner->has_record()) owner->record->close();
  delete owner;
}

int pagepool_acquire_locks(pagepool_handle* handle, pagepool_lock_owner* owner, uint32_t lock_mask,
                           int mode, uint32_t timeout_ms) {
  return catch_exceptions([&] {
    if (const int result = check_request(owner, lock_mask, mode)) return result;
    if (const int result = register_owner(handle, *owner)) return result;
    return acquire_fenced_locks(handle, *owner, lock_mask, convert_lock_mode(mode), timeout_ms);
  });
}

int pagepool_release_locks(pagepool_handle* handle, pagepool_lock_owner* owner,
                           uint32_t lock_mask) {
  return catch_exceptions([&]() -> int {
    if (const int result = check_request(owner, lock_mask, PAGEPOOL_LOCK_SHARED)) return result;
    if (!owner->has_record()) return PAGEPOOL_OK;
    const OwnerRecord::Masks masks = owner->record->get_masks();
    if (((masks.shared | masks.exclusive) & lock_mask) == 0) return PAGEPOOL_OK;
    if (handle != nullptr) hand_over_writes(handle, *owner->record);
    owner->record->reduce_locks({masks.shared & ~lock_mask, masks.exclusive & ~lock_mask});
    return PAGEPOOL_OK;
  });
}

int pagepool_test_locks(pagepool_lock_owner* owner, uint32_t lock_mask, int mode) {
  return catch_exceptions([&] {
    if (const int result = check_request(owner, lock_mask, mode)) return result;
    if (const int result = register_owner(nullptr, *owner)) return result;
    return owner->record->has_conflict(lock_mask, convert_lock_mode(mode)) ? 1 : 0;
  });
}

int pagepool_bind_lock_owner(pagepool_handle* handle, pagepool_lock_owner* owner) {
  return catch_exceptions([&] {
    if (owner == nullptr) return report_null_pointer("owner");
    if (const int result = register_owner(handle, *owner)) return result;
    return bind_handle(handle, *owner, LockCheck::kLive);
  });
}

int pagepool_map_owner_memory(pagepool_lock_owner* owner, uint64_t size_bytes, void** address) {
  return catch_exceptions([&] {
    if (owner == nullptr) return report_null_pointer("owner");
    if (address == nullptr) return report_null_pointer("address");
    if (const int result = register_owner(nullptr, *owner)) return result;
    if (owner->memory)
      return report_error(ErrorCode::kAlreadyExists, "the owner has mapped its memory already");
    if (size_bytes == 0 || size_bytes > kTiB) {
      return report_status(make_error(ErrorCode::kInvalidArgument,
                                      "size_bytes={} is not between 1 and 1 TiB", size_bytes));
    }
    const OwnerRecord::Masks old_masks = owner->record->get_masks();
    if (!owner->record->try_acquire(kMemoryLockMask, LockMode::kExclusive))
      return report_error(ErrorCode::kBusy, "another owner is mapping the memory; try again");
    const int result = catch_exceptions([&] {
      return report_status(map_memory_segment(*owner, round_up(size_bytes, kHugePageSizeBytes)));
    });
    owner->record->reduce_locks(old_masks);
    if (result == PAGEPOOL_OK) *address = owner->memory->get_range().data();
    return result;
  });
}

void pagepool_unmap_owner_memory(pagepool_lock_owner* owner) {
  if (owner == nullptr) return;
  if (owner->has_record()) owner->record->set_memory({});
  owner->memory.reset();
}
