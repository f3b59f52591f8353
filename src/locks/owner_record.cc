#include "locks/owner_record.h"

#include <algorithm>
#include <bit>

#include "locks/process_token.h"
#include "platform/wait.h"

namespace pagepool {
namespace {

// Each new owner checks this many records, which erases dead ones faster than they appear.
constexpr std::uint32_t kProbeCount = 2;

LockBucket& get_bucket(LockTable& table, VolumeId volume_id) {
  constexpr std::uint32_t kGoldenRatio = 0x9e3779b9;
  return table
      .buckets[volume_id * kGoldenRatio >> (32 - std::countr_zero(LockTable::kBucketCount))];
}

// A waiter makes the sequence odd and then searches; the caller has stored a release.
void wake_waiters(LockBucket& bucket) {
  const std::uint32_t sequence = bucket.wake_sequence.load();
  if (sequence % 2 == 1 && bucket.wake_sequence.compare_and_swap(sequence, sequence + 1))
    wake_futex(bucket.wake_sequence);
}

// The first store voids the record, so a caller that is stopped afterwards blocks nobody.
void erase_record(LockTable& table, std::uint32_t index, ProcessToken holder, ProcessToken eraser) {
  LockRecord& record = table.records[index];
  const ExclusiveLocks exclusive = table.exclusive_locks[index].load();
  LockBucket& bucket = get_bucket(table, exclusive.volume_id);
  const bool has_locks = (exclusive.mask | record.shared_mask.load()) != 0;
  if (has_locks) bucket.unfenced_release_count.fetch_add(1);
  eraser.is_erasing = 1;
  if (!record.holder.compare_and_swap(holder, eraser)) return;
  record.shared_mask.store_release(0);
  record.memory.store_release({});
  table.exclusive_locks[index].store_release({});
  record.holder.store({});
  if (has_locks) wake_waiters(bucket);
}

}  // namespace

OwnerRecord::OwnerRecord(LockTable& table, ProcessToken process, VolumeId volume_id)
    : table_(&table),
      bucket_(&get_bucket(table, volume_id)),
      process_(process),
      volume_id_(volume_id) {}

std::optional<OwnerRecord> OwnerRecord::open(LockTable& table, ProcessToken process,
                                             VolumeId volume_id) {
  OwnerRecord owner(table, process, volume_id);
  const std::uint32_t first_probe = owner.bucket_->open_count.fetch_add(1) * kProbeCount;
  const std::uint32_t record_count = owner.bucket_->record_count.load();
  for (std::uint32_t offset = 0; offset < std::min(kProbeCount, record_count); ++offset)
    owner.is_record_live(owner.get_record_index((first_probe + offset) % record_count));
  if (!owner.claim_record(/*checks_liveness=*/false) &&
      !owner.claim_record(/*checks_liveness=*/true)) {
    return std::nullopt;
  }
  return owner;
}

void OwnerRecord::close() { erase_record(*table_, index_, process_, process_); }

std::uint32_t OwnerRecord::get_record_index(std::uint32_t distance) const {
  constexpr std::uint32_t kStride = LockTable::kRecordCount / LockTable::kBucketCount;
  const auto bucket_index = static_cast<std::uint32_t>(bucket_ - table_->buckets.data());
  return (bucket_index * kStride + distance) % LockTable::kRecordCount;
}

bool OwnerRecord::claim_record(bool checks_liveness) {
  for (std::uint32_t distance = 0; distance < LockTable::kRecordCount; ++distance) {
    const std::uint32_t index = get_record_index(distance);
    if (checks_liveness && is_record_live(index)) continue;
    Atomic<ProcessToken>& holder = table_->records[index].holder;
    if (holder.load() != ProcessToken() || !holder.compare_and_swap({}, process_)) continue;
    bucket_->record_count.store_maximum(distance + 1);
    table_->exclusive_locks[index].store({volume_id_, 0});
    index_ = index;
    return true;
  }
  return false;
}

bool OwnerRecord::is_record_live(std::uint32_t index) {
  const ProcessToken holder = table_->records[index].holder.load();
  if (holder == ProcessToken()) return false;
  if (holder == process_ || is_process_alive(holder)) return holder.is_erasing == 0;
  // A thread that has since entered another IPC namespace finds no token at all.
  if (!is_process_alive(process_)) return holder.is_erasing == 0;
  erase_record(*table_, index, holder, process_);
  return false;
}

// A record that becomes void during the search needs no second look: its next owner sets its bits
// after the caller has, and so sees them.
template <typename Predicate>
std::optional<std::uint32_t> OwnerRecord::find_record(Predicate matches) {
  const auto is_match = [&](std::uint32_t index) {
    const ExclusiveLocks exclusive = table_->exclusive_locks[index].load();
    return exclusive.volume_id == volume_id_ && index != index_ && matches(index, exclusive.mask);
  };
  const std::uint32_t record_count = bucket_->record_count.load();
  for (std::uint32_t distance = 0; distance < record_count; ++distance) {
    const std::uint32_t index = get_record_index(distance);
    // The live holder may be the successor of the one that matched.
    if (is_match(index) && is_record_live(index) && is_match(index)) return index;
  }
  return std::nullopt;
}

bool OwnerRecord::search_for_conflict(LockMask mask, LockMode mode) {
  const auto is_conflict = [&](std::uint32_t index, LockMask exclusive_mask) {
    if ((exclusive_mask & mask) != 0) return true;
    return mode == LockMode::kExclusive && (table_->records[index].shared_mask.load() & mask) != 0;
  };
  return find_record(is_conflict).has_value();
}

SegmentIdentity OwnerRecord::find_memory() {
  SegmentIdentity memory{};
  const auto has_memory = [&](std::uint32_t index, LockMask /*exclusive_mask*/) {
    memory = table_->records[index].memory.load();
    // The record may have passed to an owner of another volume before that load.
    return memory != SegmentIdentity() &&
           table_->exclusive_locks[index].load().volume_id == volume_id_;
  };
  return find_record(has_memory) ? memory : SegmentIdentity();
}

// A search loads the exclusive mask first. A downgrade stores it last, so the lock never looks
// free. An upgrade keeps its shared bit until the lock is released, for the same reason.
void OwnerRecord::store_masks(Masks masks) {
  if (masks.shared != masks_.shared) table_->records[index_].shared_mask.store(masks.shared);
  if (masks.exclusive != masks_.exclusive)
    table_->exclusive_locks[index_].store({volume_id_, masks.exclusive});
  masks_ = masks;
}

void OwnerRecord::reduce_locks(Masks masks) {
  store_masks(masks);
  wake_waiters(*bucket_);
}

// An exclusive request that is counted after the load sees what this owner has stored. One that was
// counted before the last search was no longer there.
bool OwnerRecord::has_conflict(LockMask mask, LockMode mode) {
  if (mode == LockMode::kExclusive) return search_for_conflict(mask, mode);
  for (; mask != 0; mask &= mask - 1) {
    const int lock_index = std::countr_zero(mask);
    const std::uint64_t count = bucket_->exclusive_request_counts[lock_index].load() + 1;
    if (count == searched_request_counts_[lock_index]) continue;
    if (search_for_conflict(LockMask{1} << lock_index, mode)) return true;
    searched_request_counts_[lock_index] = count;
  }
  return false;
}

void OwnerRecord::publish_request(LockMask mask, LockMode mode) {
  if (mode == LockMode::kShared) return store_masks({masks_.shared | mask, masks_.exclusive});
  store_masks({masks_.shared, masks_.exclusive | mask});
  for (; mask != 0; mask &= mask - 1)
    bucket_->exclusive_request_counts[std::countr_zero(mask)].fetch_add(1);
}

// After a conflict the search comes first. So a polling owner does not disturb the others, and of
// two contenders that have both withdrawn, one tries again.
bool OwnerRecord::try_acquire(LockMask mask, LockMode mode) {
  const Masks old_masks = masks_;
  const LockMask new_mask =
      mask & ~old_masks.exclusive & (mode == LockMode::kShared ? ~old_masks.shared : ~LockMask{0});
  while (new_mask != 0) {
    if (has_failed_ && has_conflict(new_mask, mode)) return false;
    publish_request(new_mask, mode);
    has_failed_ = has_conflict(new_mask, mode);
    if (!has_failed_) break;
    reduce_locks(old_masks);
  }
  if (mode == LockMode::kShared && (mask & old_masks.exclusive) != 0)
    reduce_locks({masks_.shared | mask, masks_.exclusive & ~mask});
  return true;
}

void OwnerRecord::wait_for_release(LockMask mask, LockMode mode, Duration timeout) {
  const std::uint32_t sequence = bucket_->wake_sequence.fetch_or(1) | 1;
  if (has_conflict(mask, mode)) wait_on_futex(bucket_->wake_sequence, sequence, timeout);
}

std::optional<std::uint64_t> OwnerRecord::begin_fence() const {
  const std::uint64_t release_count = bucket_->unfenced_release_count.load();
  if (bucket_->fenced_release_count.load() >= release_count) return std::nullopt;
  return release_count;
}

std::optional<VolumeId> find_locked_volume(const LockTable& table) {
  for (std::uint32_t index = 0; index < LockTable::kRecordCount; ++index) {
    const ExclusiveLocks exclusive = table.exclusive_locks[index].load();
    const LockRecord& record = table.records[index];
    if (exclusive.volume_id == 0 || (exclusive.mask | record.shared_mask.load()) == 0) continue;
    const ProcessToken holder = record.holder.load();
    if (holder != ProcessToken() && holder.is_erasing == 0 && is_process_alive(holder))
      return exclusive.volume_id;
  }
  return std::nullopt;
}

}  // namespace pagepool
