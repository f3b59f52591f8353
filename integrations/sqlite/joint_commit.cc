#include "sqlite/joint_commit.h"

#include <algorithm>
#include <array>
#include <map>
#include <tuple>
#include <vector>

namespace pagepool::sqlite {

// The databases of one instance that one connection may write.
struct JointCommit::Transaction {
  using Key = std::tuple<sqlite3*, dev_t, ino_t>;

  // The caller holds table_mutex. The table is never destroyed: connections may close in atexit.
  static std::map<Key, Transaction>& get_table() {
    static auto* const kTable = new std::map<Key, Transaction>;
    return *kTable;
  }

  Key key;
  std::atomic<int> database_count = 0;
  std::vector<JointCommit*> parts;  // Those that are prepared or stored.
};

void JointCommit::join_transaction(sqlite3* connection, const struct stat& volume_directory) {
  const Transaction::Key key(connection, volume_directory.st_dev, volume_directory.st_ino);
  if (connection == nullptr || (transaction_ != nullptr && transaction_->key == key)) return;
  leave_transaction();
  const std::lock_guard guard(table_mutex);
  transaction_ = &Transaction::get_table()[key];
  transaction_->key = key;
  ++transaction_->database_count;
}

void JointCommit::leave_transaction() noexcept {
  if (transaction_ == nullptr) return;
  reset_state();
  const std::lock_guard guard(table_mutex);
  if (--transaction_->database_count == 0)
    Transaction::get_table().erase(Transaction::Key(transaction_->key));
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

void JointCommit::prepare_database_pages(PageBatch batch) {
  reset_state();
  transaction_->parts.push_back(this);
  batch_ = std::move(batch);
  state_ = State::kPrepared;
}

void JointCommit::prepare_wal_pages(PageBatch batch, WalIndex* index) {
  prepare_database_pages(std::move(batch));
  is_wal_ = true;
  wal_index_ = index;
}

bool JointCommit::has_other_parts() const {
  return std::ranges::any_of(transaction_->parts,
                             [this](const auto* part) { return part != this; });
}

void JointCommit::reset_state() noexcept {
  const State state = state_.exchange(State::kNone);
  if (state == State::kPrepared || state == State::kStored) std::erase(transaction_->parts, this);
  batch_.clear();
  is_detached_ = false;
  is_wal_ = false;
  wal_index_ = nullptr;
}

// SQLite's rollback evicts the pages of the frames that the index header lacks.
void JointCommit::fail_part(State state) noexcept {
  if (wal_index_ != nullptr) wal_index_->unmask_header();
  std::erase(transaction_->parts, this);
  state_ = state;
}

void JointCommit::store_all_parts(const PageWriter& write_pages) {
  if (transaction_ == nullptr) return;
  std::vector<JointCommit*> parts = transaction_->parts;
  std::erase_if(parts, [this](const JointCommit* part) {
    return part->state_ != State::kPrepared || !includes_part(*part);
  });
  store_parts(parts, write_pages);
}

void JointCommit::store_own_part(const PageWriter& write_pages) {
  store_parts(std::array{this}, write_pages);
}

void JointCommit::store_parts(std::span<JointCommit* const> parts, const PageWriter& write_pages) {
  try {
    std::vector<pagepool_page> pages;
    for (JointCommit* part : parts) {
      for (PageImage& image : part->batch_)
        pages.push_back({image.volume_id, image.page_number, image.bytes.data()});
    }
    if (!pages.empty()) write_pages(pages);
  } catch (const std::exception&) {
    for (JointCommit* part : parts) part->fail_part(State::kUndecided);
    throw;
  }
  for (JointCommit* part : parts) part->state_ = State::kStored;
}

// SQLite must not apply its journal to a stored part, because earlier databases have committed.
void JointCommit::abort_parts() noexcept {
  for (std::size_t count = transaction_ != nullptr ? transaction_->parts.size() : 0; count > 0;
       --count) {
    JointCommit& part = *transaction_->parts[count - 1];
    if (!includes_part(part)) continue;
    if (!part.is_wal_) {
      part.fail_part(part.state_ == State::kStored ? State::kUndecided : State::kAborted);
    } else if (part.state_ == State::kPrepared && part.wal_index_ != nullptr) {
      part.fail_part(State::kAborted);
    }
  }
}

}  // namespace pagepool::sqlite
