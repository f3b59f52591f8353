#pragma once

#include <sqlite3ext.h>

#include <atomic>
#include <cstdint>
#include <optional>
#include <span>

#include "sqlite/prepared_write.h"
#include "sqlite/volume_file.h"
#include "sqlite/wal_index.h"

// Without a super-journal, SQLite commits a transaction's databases one after another. But it runs
// phase one, which writes, for all of them before phase two, which unlocks. So each database only
// prepares its last write in phase one, and the first phase two stores those of its instance in a
// single atomic write, which also decides a PreparedWrite for each of the others. See
// journal/bugs/sqlite-two-databases-commit-partly.md.

namespace pagepool::sqlite {

// One database's part of such a commit. Only get_state() and detach_part() may be called outside
// the writing connection.
class JointCommit {
 public:
  enum class State : std::uint8_t { kNone, kPrepared, kStored, kAborted, kUndecided };

  JointCommit() = default;
  JointCommit(const JointCommit&) = delete;
  JointCommit& operator=(const JointCommit&) = delete;
  ~JointCommit() { leave_transaction(); }

  // Declares that `connection` may write this database.
  void join_transaction(sqlite3* connection);
  // Also calls reset_state().
  void leave_transaction() noexcept;
  [[nodiscard]] bool has_other_databases() const;

  // How many pages the next two accept. It is at least 2.
  [[nodiscard]] std::size_t get_max_page_count() const;
  void prepare_database_pages(PageBatch batch, PreparedWrite write);
  // `index` is null if it is private. The caller withholds its header, which a failure unmasks.
  void prepare_wal_pages(PageBatch batch, PreparedWrite write, WalIndex* index);

  [[nodiscard]] State get_state() const { return state_.load(); }
  [[nodiscard]] bool has_other_parts() const;
  // Whether this database has no part yet, and another has one. Any connection may call it.
  [[nodiscard]] bool follows_prepared_part(sqlite3* connection) const;
  void reset_state() noexcept;
  // For a part that a rollback has prepared. Other databases then neither store nor abort it.
  void detach_part() noexcept { is_detached_ = true; }

  // For a prepared part with a shared WAL index, whose transaction SQLite has ended.
  void abort_own_part() noexcept { fail_part(State::kAborted); }

  // Stores the prepared parts of all databases, or of this one. `write_pages` writes to
  // `coordinator`. A failure leaves them undecided.
  void store_all_parts(ThreadHandle& coordinator, const PageWriter& write_pages);
  void store_own_part(ThreadHandle& coordinator, const PageWriter& write_pages);
  // For a failure that SQLite will see, after which it rolls back all databases. It cannot undo the
  // phase one of a private WAL index, so such parts become undecided. Returns true if the part
  // of any WAL has failed since the last call.
  [[nodiscard]] bool abort_parts(sqlite3* connection) noexcept;

 private:
  struct Transaction;

  static void store_parts(std::span<JointCommit* const> parts, ThreadHandle& coordinator,
                          const PageWriter& write_pages);
  [[nodiscard]] static PageBatch store_records(std::span<JointCommit* const> parts,
                                               const ThreadHandle& coordinator);
  [[nodiscard]] bool is_wal() const { return write_->get_target() == PreparedWrite::Target::kWal; }
  [[nodiscard]] bool includes_part(const JointCommit& part) const {
    return &part == this || !part.is_detached_;
  }
  // Returns that of `connection`, or null. In a shared cache it can differ from `transaction_`
  // until this database's phase one.
  [[nodiscard]] Transaction* find_transaction(sqlite3* connection) const;
  [[nodiscard]] bool abort_parts_of(Transaction* transaction) noexcept;
  void fail_part(State state) noexcept;

  Transaction* transaction_ = nullptr;
  std::atomic<State> state_ = State::kNone;
  std::atomic<bool> is_detached_ = false;
  PageBatch batch_;
  std::optional<PreparedWrite> write_;  // Used only if another instance is the coordinator.
  WalIndex* wal_index_ = nullptr;
};

}  // namespace pagepool::sqlite
