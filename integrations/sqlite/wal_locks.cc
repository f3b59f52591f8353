#include "sqlite/wal_locks.h"

#include <algorithm>
#include <span>

#include "sqlite/sqlite_error.h"

namespace pagepool::sqlite {
namespace {

// Each new connection checks this many others, which removes dead ones faster than they appear.
constexpr std::uint64_t kProbeCount = 2;

constexpr off_t get_liveness_offset(std::uint64_t connection_id) {
  return kFirstLivenessOffset + static_cast<off_t>(connection_id);
}
constexpr std::uint64_t get_lock_bit(int index) { return std::uint64_t{1} << index; }

}  // namespace

WalLocks::WalLocks(WalLockTable& table, LockDescriptor& descriptor)
    : table_(table), descriptor_(descriptor), id_(table.last_connection_id.fetch_add(1) + 1) {
  descriptor_.lock_bytes(get_liveness_offset(id_));
  for (std::uint64_t position = id_ * kProbeCount; position < (id_ + 1) * kProbeCount; ++position) {
    auto& connection =
        table.connections[position % std::max(table.used_connection_count.load(), 1U)];
    if (const std::uint64_t observed = connection.load(); observed != 0) {
      remove_if_dead(connection, observed);
    }
  }
  for (std::uint32_t index = 0; index < table.connections.size(); ++index) {
    connection_ = &table.connections[index];
    if (connection_->load() == 0 && connection_->compare_and_swap(0, id_ << SQLITE_SHM_NLOCK)) {
      table.used_connection_count.store_maximum(index + 1);
      return;
    }
  }
  throw SqliteError(SQLITE_IOERR_SHMOPEN, "a WAL database can have at most 65,536 connections");
}

WalLocks::~WalLocks() {
  // After fork() it belongs to the parent.
  if (descriptor_.is_open() && connection_->load() >> SQLITE_SHM_NLOCK == id_)
    connection_->store(0);
  descriptor_.end_retention(LockDescriptor::kWalIndex);
}

void WalLocks::record_write_lock(int index) {
  if (table_.exclusive_owner_ids[index].load() != id_) table_.late_release_count.fetch_add(1);
  late_release_count_ = table_.late_release_count.load();
}

void WalLocks::require_sole_writer() const {
  if (late_release_count_ == table_.late_release_count.load()) return;
  throw SqliteError(
      SQLITE_IOERR_WRITE,
      "a connection whose descriptor was closed has changed the WAL index; repeat the transaction");
}

bool WalLocks::is_alive(std::uint64_t connection_id) {
  return connection_id == id_ || descriptor_.find_other_lock(get_liveness_offset(connection_id));
}

bool WalLocks::remove_if_dead(WalLockTable::Connection& connection, std::uint64_t observed) {
  if (is_alive(observed >> SQLITE_SHM_NLOCK)) return false;
  connection.compare_and_swap(observed, 0);
  return true;
}

bool WalLocks::has_live_exclusive_owner(int index) {
  const std::uint64_t owner_id = table_.exclusive_owner_ids[index].load();
  if (owner_id == 0) return false;
  if (is_alive(owner_id)) return true;
  table_.exclusive_owner_ids[index].compare_and_swap(owner_id, 0);
  return false;
}

bool WalLocks::acquire_shared_lock(int index) {
  connection_->fetch_or(get_lock_bit(index));
  return !has_live_exclusive_owner(index);
}

bool WalLocks::acquire_exclusive_lock(int index) {
  if (has_live_exclusive_owner(index) ||
      !table_.exclusive_owner_ids[index].compare_and_swap(0, id_)) {
    return false;
  }
  for (auto& connection :
       std::span(table_.connections).first(table_.used_connection_count.load())) {
    const std::uint64_t observed = connection.load();
    if ((observed & get_lock_bit(index)) != 0 && !remove_if_dead(connection, observed))
      return false;
  }
  return true;
}

void WalLocks::release_lock(int index) {
  if (const std::uint64_t value = connection_->load(); value >> SQLITE_SHM_NLOCK == id_)
    connection_->store_release(value & ~get_lock_bit(index));
  if (table_.exclusive_owner_ids[index].load() == id_) table_.exclusive_owner_ids[index].store(0);
}

bool WalLocks::permits_writes() const {
  const auto owner_ids = std::span(table_.exclusive_owner_ids).first(kFirstWalReadLockIndex);
  return std::any_of(owner_ids.begin(), owner_ids.end(),
                     [this](const auto& owner_id) { return owner_id.load() == id_; });
}

bool WalLocks::change_locks(int first_index, int lock_count, int flags) {
  const int end_index = first_index + lock_count;
  const bool is_for_writing = first_index < kFirstWalReadLockIndex;
  const auto release_locks = [&] {
    for (int index = first_index; index < end_index; ++index) release_lock(index);
    if (is_for_writing && !permits_writes()) descriptor_.end_retention(LockDescriptor::kWalIndex);
  };
  if ((flags & SQLITE_SHM_UNLOCK) != 0) {
    release_locks();
    return true;
  }
  bool is_locked = true;
  try {
    for (int index = first_index; is_locked && index < end_index; ++index) {
      is_locked = (flags & SQLITE_SHM_SHARED) != 0 ? acquire_shared_lock(index)
                                                   : acquire_exclusive_lock(index);
    }
    if (is_locked && is_for_writing) descriptor_.retain_locks(LockDescriptor::kWalIndex);
  } catch (const std::exception&) {
    release_locks();
    throw;
  }
  if (!is_locked) release_locks();
  return is_locked;
}

}  // namespace pagepool::sqlite
