#pragma once

#include <sqlite3ext.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "sqlite/thread_handle.h"

// The WAL index and the page caches of SQLite outlast a crash of the instance, but deferred writes
// to the WAL may not. The instance keeps a prefix of all writes, so the version of one page of the
// last deferred write tells whether any is lost. See journal/decisions/sqlite-deferred-commits.md.
//
// Invariant: after a loss, nothing is written to the WAL or the database until the index is reset.

namespace pagepool::sqlite {

// Shared by the connections of one WAL index. All-zero bytes represent no deferred write.
struct DeferredCommitTable {
  struct Write {
    std::atomic<std::uint32_t> volume_id;
    std::atomic<std::uint64_t> page_number;
    std::atomic<std::uint64_t> version;
  };

  // Counts the resets of the index. It changes under the write and checkpoint locks, and before
  // `durable_count` passes the lost writes.
  std::atomic<std::uint64_t> generation;
  std::atomic<std::uint64_t> durable_count;
  // The holder of the write lock fills the other element of `writes`, and then increments this. So
  // a write is counted before the index has its frames, and a kill leaves nothing to repair.
  alignas(64) std::atomic<std::uint64_t> write_count;
  std::array<Write, 2> writes;  // By the parity of the write's number.
};

// One connection's side of that table, with or without commit=deferred. Methods whose names begin
// with "require" throw SQLITE_IOERR after a loss.
class DeferredCommits {
 public:
  DeferredCommits(const ThreadHandle& handle, pagepool_commit_mode mode);
  DeferredCommits(const DeferredCommits&) = delete;
  DeferredCommits& operator=(const DeferredCommits&) = delete;
  ~DeferredCommits();

  // Null selects a private table, for a connection that shares no index.
  void set_table(DeferredCommitTable* table);

  // Nothing can fail the commit of an ordinary file, or a read-only one without the statement
  // trace, so such connections read and write only durable commits. Call this before a snapshot: it
  // waits for the commits in SQLite's page cache, and returns false, once, if they are lost. A
  // newer commit makes SQLite clear that cache, and the read of page 1 then waits.
  [[nodiscard]] bool prepare_snapshot();
  // A snapshot covers the writes until now. Take it after SQLite has read the index header.
  void take_snapshot();
  // Adds the writes until now, unless the index was reset since the snapshot was taken.
  void extend_snapshot();
  void release_snapshot() {
    set_snapshot({});
    has_commit_frame_ = false;
  }
  [[nodiscard]] bool has_snapshot() const { return snapshot_.has_value(); }

  // Only a snapshot of a connection with commit=deferred may contain writes that are not durable.
  [[nodiscard]] ThreadHandle& get_read_handle() {
    return is_enabled_ && snapshot_ && !reads_durably_ ? deferred_handle_ : durable_handle_;
  }
  [[nodiscard]] ThreadHandle& get_commit_handle() {
    return is_enabled_ ? deferred_handle_ : durable_handle_;
  }
  // Call it after each read: the result is valid only if this returns.
  void require_intact_snapshot() { require_snapshot(get_read_handle()); }
  void require_durable_snapshot() { require_snapshot(durable_handle_); }
  // Waits until the deferred writes of all connections are durable.
  void require_durable_writes();

  // SQLite validates a parsed schema only by the schema cookie in page 1, which would recur after a
  // loss. So a commit that changes it is not deferred. The first two ignore other pages.
  void record_read_page(std::span<const std::byte> page);
  void record_written_page(std::span<const std::byte> page);
  [[nodiscard]] bool may_defer_commit(bool has_exclusive_lock) const;

  void set_full_sync(bool has_full_sync) { has_full_sync_ = has_full_sync; }
  void set_has_commit_frame(bool has_commit_frame) { has_commit_frame_ = has_commit_frame; }
  // Call it once SQLite has completed a commit in WAL mode. If that changed no page, SQLite has
  // neither written nor synced, so this makes the commit's checks.
  void finish_commit();

  // Takes the argument of SQLITE_FCNTL_PDB, which each connection of a shared cache sends.
  void add_connection(sqlite3* const* current_connection);
  // Null if a VFS shim has not passed that on.
  [[nodiscard]] sqlite3* get_connection() const {
    return current_connection_ != nullptr ? *current_connection_ : nullptr;
  }
  // Call it before storing a commit: the transaction may have read deferred commits in the other
  // databases of its connection. A write in `mode` then cannot outlive them.
  void require_attached_snapshots(pagepool_commit_mode mode);
  // The same test without a wait for the disk, for a commit that stores nothing.
  void require_intact_attached_snapshots();
  // The same for all databases of `connection`, for a commit that holds no write lock.
  static void require_intact_snapshots(sqlite3* connection);
  // Phase two ends the snapshots of a connection's databases in order. So call this before the read
  // lock is released: after a loss, it makes that test fail in each write-locked database.
  void report_loss_to_writers() noexcept;
  // Call it with a new write lock. That report may be from a rollback.
  void clear_reported_loss() { has_reported_loss_ = false; }

  // Returns once the pages are visible. The caller holds the write lock.
  void write_pages(std::span<pagepool_page> pages);

  // A test for a loss that does not wait for the disk, except once per start of the instance. It
  // can therefore miss a failure of the log, until another method has met it.
  [[nodiscard]] bool poll_for_loss();
  // These two need the write and checkpoint locks. Reset the index between them.
  [[nodiscard]] bool has_lost_write();
  void forget_lost_writes();

 private:
  struct Snapshot {
    std::uint64_t generation = 0;
    std::uint64_t write_number = 0;  // 0 once the snapshot is known to be durable.
    std::uint32_t volume_id = 0;
    std::uint64_t page_number = 0;
    std::uint64_t version = 0;
  };

  // A copy of the snapshot for the other databases of a connection. With a shared cache, those can
  // be in use by other threads.
  struct PublishedSnapshot;
  using SnapshotTable = std::map<sqlite3*, std::set<std::shared_ptr<PublishedSnapshot>>>;

  [[nodiscard]] static SnapshotTable& get_snapshot_table();  // The caller holds table_mutex.
  [[nodiscard]] static std::vector<std::shared_ptr<PublishedSnapshot>> list_snapshots(
      sqlite3* connection);
  static void require_published_snapshot(PublishedSnapshot& published, pagepool_commit_mode mode);
  void set_snapshot(const std::optional<Snapshot>& snapshot);
  [[nodiscard]] Snapshot load_snapshot() const;
  // With a durable handle, these two wait until `snapshot` is durable.
  [[nodiscard]] static bool verify_snapshot(DeferredCommitTable& table, Snapshot& snapshot,
                                            ThreadHandle& handle);
  [[nodiscard]] bool is_intact(Snapshot& snapshot, ThreadHandle& handle);
  void require_intact(Snapshot& snapshot, ThreadHandle& handle);
  void require_snapshot(ThreadHandle& handle);
  void verify_attached_snapshots(pagepool_commit_mode same_server_mode,
                                 pagepool_commit_mode other_server_mode);

  bool is_enabled_;
  ThreadHandle durable_handle_;
  ThreadHandle deferred_handle_;  // Attaches at its first use.
  DeferredCommitTable private_table_{};
  DeferredCommitTable* table_ = &private_table_;
  std::optional<Snapshot> snapshot_;
  Snapshot cached_snapshot_;  // Covers the undurable pages that SQLite may still have.
  bool reads_durably_ = false;
  std::optional<std::uint32_t> schema_cookie_;
  bool has_changed_schema_ = false;  // Since finish_commit().
  bool has_commit_frame_ = false;
  bool has_reported_loss_ = false;
  bool has_full_sync_ = true;
  sqlite3* const* current_connection_ = nullptr;
  std::set<sqlite3*> connections_;                         // Its keys in the SnapshotTable.
  std::shared_ptr<PublishedSnapshot> published_snapshot_;  // Null without commit=deferred.
  std::optional<std::uint64_t> intact_start_epoch_;        // Of the last poll that found no loss.
};

}  // namespace pagepool::sqlite
