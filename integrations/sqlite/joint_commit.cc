#include "sqlite/joint_commit.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <map>
#include <mutex>
#include <tuple>
#include <utility>
#include <vector>

namespace pagepool::sqlite {

// The databases that one connection may write.
struct JointCommit::Transaction {
  // The caller holds table_mutex. The table is never destroyed: connections may close in atexit.
  static std::map<sqlite3*, Transaction>& get_table() {
    static auto* const kTable = new std::map<sqlite3*, Transaction>;
    return *kTable;
  }

  sqlite3* connection = nullptr;
  std::atomic<int> database_count = 0;
  std::vector<JointCommit*> parts;  // Those that are prepared or stored.
  bool has_failed_wal = false;
};

void JointCommit::join_transaction(sqlite3* connection) {
  if (connection == nullptr || (transaction_ != nullptr && transaction_->connection == connection))
    return;
  leave_transaction();
  const std::lock_guard guard(table_mutex);
  transaction_ = &Transaction::get_table()[connection];
  transaction_->connection = connection;
  ++transaction_->database_count;
}

void JointCommit::leave_transaction() noexcept {
  if (transaction_ == nullptr) return;
  reset_state();
  const std::lock_guard guard(table_mutex);
  sqlite3* const connection = transaction_->connection;
  if (--transaction_->database_count == 0) Transaction::get_table().erase(connection);
  transaction_ = nullptr;
}

bool JointCommit::has_other_databases() const {
  return transaction_ != nullptr && transaction_->database_count > 1;
}

std::size_t JointCommit::get_max_page_count() const {
  constexpr std::size_t kMinPageCount = 2;
  constexpr std::size_t kMaxDatabaseCount = 126;  // SQLite's limit.
  std::size_t page_count = PAGEPOOL_MAX_BATCH_PAGE_COUNT - kMaxDatabaseCount * kMinPageCount;
  for (const JointCommit* part : transaction_->parts) {
    if (part != this) page_count -= std::min(page_count, part->batch_.size());
  }
  return std::max(page_count, kMinPageCount);
}

void JointCommit::prepare_database_pages(PageBatch batch, PreparedWrite write) {
  reset_state();
  transaction_->parts.push_back(this);
  batch_ = std::move(batch);
  write_ = std::move(write);
  state_ = State::kPrepared;
}

void JointCommit::prepare_wal_pages(PageBatch batch, PreparedWrite write, WalIndex* index) {
  prepare_database_pages(std::move(batch), std::move(write));
  wal_index_ = index;
}

bool JointCommit::has_other_parts() const {
  return std::ranges::any_of(transaction_->parts,
                             [this](const auto* part) { return part != this; });
}

JointCommit::Transaction* JointCommit::find_transaction(sqlite3* connection) const {
  if (transaction_ == nullptr || transaction_->connection == connection) return transaction_;
  const std::lock_guard guard(table_mutex);
  const auto entry = Transaction::get_table().find(connection);
  // Another thread could erase one without parts.
  if (entry == Transaction::get_table().end() || entry->second.parts.empty()) return nullptr;
  return &entry->second;
}

bool JointCommit::follows_prepared_part(sqlite3* connection) const {
  const Transaction* const transaction = find_transaction(connection);
  return transaction != nullptr && state_ == State::kNone && !transaction->parts.empty();
}

void JointCommit::reset_state() noexcept {
  const State state = state_.exchange(State::kNone);
  if (state == State::kPrepared || state == State::kStored) std::erase(transaction_->parts, this);
  batch_.clear();
  is_detached_ = false;
  write_.reset();
  wal_index_ = nullptr;
}

// SQLite's rollback evicts the pages of the frames that the index header lacks. Those that the
// commit has truncated have no frames, and need evict_failed_commit().
void JointCommit::fail_part(State state) noexcept {
  if (wal_index_ != nullptr) wal_index_->unmask_header();
  transaction_->has_failed_wal |= is_wal();
  std::erase(transaction_->parts, this);
  state_ = state;
}

void JointCommit::store_all_parts(ThreadHandle& coordinator, const PageWriter& write_pages) {
  if (transaction_ == nullptr) return;
  std::vector<JointCommit*> parts = transaction_->parts;
  std::erase_if(parts, [this](const JointCommit* part) {
    return part->state_ != State::kPrepared || !includes_part(*part);
  });
  store_parts(parts, coordinator, write_pages);
}

void JointCommit::store_own_part(ThreadHandle& coordinator, const PageWriter& write_pages) {
  store_parts(std::array{this}, coordinator, write_pages);
}

// Returns the pages that decide the records.
PageBatch JointCommit::store_records(std::span<JointCommit* const> parts,
                                     const ThreadHandle& coordinator) try {
  PageBatch decisions;
  for (JointCommit* part : parts)
    decisions.push_back(part->write_->store_record(coordinator, part->batch_));
  return decisions;
} catch (const std::exception&) {
  for (JointCommit* part : parts) part->write_->delete_volumes();
  throw;
}

void JointCommit::store_parts(std::span<JointCommit* const> parts, ThreadHandle& coordinator,
                              const PageWriter& write_pages) {
  std::vector<JointCommit*> remote_parts;
  try {
    std::vector<pagepool_page> pages;
    for (JointCommit* part : parts) {
      if (part->batch_.empty()) continue;
      if (coordinator.is_same_instance(part->write_->get_socket_path())) {
        std::ranges::copy(list_pages(part->batch_), std::back_inserter(pages));
      } else {
        remote_parts.push_back(part);
      }
    }
    PageBatch decisions = store_records(remote_parts, coordinator);
    std::ranges::copy(list_pages(decisions), std::back_inserter(pages));
    if (!pages.empty()) write_pages(pages);
    for (JointCommit* part : remote_parts) part->write_->apply_pages(part->batch_);
  } catch (const std::exception&) {
    for (JointCommit* part : parts) part->fail_part(State::kUndecided);
    throw;
  }
  for (JointCommit* part : parts) part->state_ = State::kStored;
  for (JointCommit* part : remote_parts) part->write_->delete_volumes();
}

bool JointCommit::abort_parts(sqlite3* connection) noexcept {
  Transaction* const transaction = find_transaction(connection);
  // Without a part, this database has nothing to do with another connection's transaction.
  if (transaction != transaction_ && state_ != State::kNone)
    std::ignore = abort_parts_of(transaction_);
  return abort_parts_of(transaction);
}

// SQLite must not apply its journal to a stored part, because earlier databases have committed.
bool JointCommit::abort_parts_of(Transaction* transaction) noexcept {
  if (transaction == nullptr) return false;
  for (std::size_t count = transaction->parts.size(); count > 0; --count) {
    JointCommit& part = *transaction->parts[count - 1];
    if (!includes_part(part)) continue;
    if (!part.is_wal()) {
      part.fail_part(part.state_ == State::kStored ? State::kUndecided : State::kAborted);
    } else if (part.state_ == State::kPrepared) {
      part.fail_part(part.wal_index_ != nullptr ? State::kAborted : State::kUndecided);
    }
  }
  return std::exchange(transaction->has_failed_wal, false);
}

}  // namespace pagepool::sqlite
