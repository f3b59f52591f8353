#pragma once

#include <atomic>
#include <exception>
#include <optional>

#include "sqlite/database_lock.h"
#include "sqlite/joint_commit.h"
#include "sqlite/open_file.h"
#include "sqlite/owned_path.h"
#include "sqlite/spill_journal.h"
#include "sqlite/wal_index.h"

// A transaction that fits in one write of the pool is atomic by itself, so its rollback journal
// never leaves private memory and its commit is one durable round trip. A journal gets a volume
// only before a part of its transaction is stored, and loses it when the transaction ends.
//
// Invariant: the stored database is a committed state, or the stored journal or WAL restores one.
//
// A connection belongs to one lock epoch, because its locks exclude no writer of another host, and
// SQLite cannot be made to discard its parsed schema.

namespace pagepool::sqlite {

class DatabaseFile final : public OpenFile {
 public:
  // `full_path` is SQLite's own copy, which outlives the object.
  DatabaseFile(ThreadHandle handle, const std::string& volume_name, const char* full_path,
               bool may_create, pagepool_commit_mode commit_mode);

  void require_usable_connection() override;
  void require_decided_writes() override;
  std::size_t read_bytes(std::uint64_t offset_bytes, std::span<std::byte> destination) override;
  void write_bytes(std::uint64_t offset_bytes, std::span<const std::byte> source) override;
  std::uint64_t get_size() override;
  void set_size(std::uint64_t size_bytes) override;
  void sync_file() override;
  void finish_playback() noexcept override {
    if (wal_ == nullptr && has_prepared_commit()) joint_commit_.detach_part();
  }
  void report_failed_read() noexcept override;
  int control_file(int opcode, void* argument) override;

  // Call it after each read: the result is valid only if this returns.
  void require_unchanged_database();

  [[nodiscard]] bool raise_lock(int level);
  void lower_lock(int level);
  [[nodiscard]] bool is_reserved();

  // xAccess and xDelete for the journal and the WAL.
  [[nodiscard]] bool has_file(const std::string& volume_name);
  void delete_file(const std::string& volume_name);

  void set_journal(VolumeFile* journal) {
    journal_ = journal;
    may_have_hot_journal_ = false;
    after_commit_sync_ = {};
  }
  // Calls `action` once all pages of the current commit, which has a super-journal, are stored. A
  // rollback or the closing of the journal cancels the call.
  void run_after_commit_sync(std::function<void()> action) {
    after_commit_sync_ = std::move(action);
  }
  // For the current commit. With locking_mode=EXCLUSIVE, the mode MEMORY can have a journal file,
  // but writes no such record.
  void set_has_super_journal_record() { super_journal_record_ = SuperJournalRecord::kWritten; }
  // For a commit whose super-journal belongs to another VFS. Throws unless it changes only this
  // database, which then commits in phase one.
  void omit_super_journal_record();
  void set_wal(VolumeFile* wal);
  [[nodiscard]] bool is_in_wal_mode() const { return wal_ != nullptr; }
  [[nodiscard]] bool has_journal_records() {
    return journal_ != nullptr && journal_->get_size() != 0;
  }
  [[nodiscard]] DeferredCommits& get_deferred_commits() { return commits_; }

  [[nodiscard]] bool may_defer_commit() const;
  // Returns false unless the commit, whose last frame is at `frame_offset`, is a JointCommit.
  [[nodiscard]] bool prepare_wal_commit(std::uint64_t frame_offset, bool may_defer);
  [[nodiscard]] bool has_prepared_commit() const {
    return joint_commit_.get_state() == JointCommit::State::kPrepared;
  }
  [[nodiscard]] bool has_failed_private_commit() const {
    return wal_ != nullptr && !wal_index_ && has_undecided_commit();
  }
  void sync_prepared_commit() { may_defer_joint_commit_ = false; }
  // Stores all prepared parts, in a write that empties the super-journal `volume_name` of
  // `coordinator`.
  void commit_with_super_journal(ThreadHandle& coordinator, const std::string& volume_name);
  // For the calls of phase two.
  void complete_joint_commit();
  // For the calls which show that phase two will not come.
  void cancel_joint_commit();
  // For a failed change of any of the database's files.
  void abort_joint_commit() noexcept;

  // xShmMap, xShmLock, xShmBarrier and xShmUnmap.
  [[nodiscard]] void* map_wal_index(int region_index, int region_bytes);
  [[nodiscard]] bool change_wal_locks(int first_index, int lock_count, int flags);
  void prepare_wal_index_barrier();
  void unmap_wal_index();

 private:
  enum class SuperJournalRecord : std::uint8_t { kNone, kWritten, kOmitted };

  [[nodiscard]] std::uint32_t open_volume(const std::string& volume_name, bool may_create);
  void prepare_spill() override;
  void abandon_changes() noexcept override;
  void discard_transaction() noexcept;
  void roll_back_abandoned_spill();
  void require_recovered_database();
  void fence_writes();
  void prepare_pragma(const char* name, char* value);
  void sync_transaction(bool has_super_journal);
  void join_transaction();
  [[nodiscard]] bool needs_joint_commit(bool may_have_super_journal);
  void prepare_database_commit();
  [[nodiscard]] PreparedWrite make_prepared_write(PreparedWrite::Target target);
  void write_joint_pages(ThreadHandle& coordinator, std::span<pagepool_page> pages);
  [[nodiscard]] PageWriter get_joint_writer();
  void recover_prepared_write(int level);
  void require_unaborted_commit() const;
  void finish_joint_commit();
  void finish_wal_commit(bool is_stored);
  void refresh_unless_locked();
  void require_original_name(bool requires_volume);
  [[nodiscard]] bool has_wal_under_its_name() const {
    return wal_ != nullptr && !wal_->has_lost_name();
  }
  [[nodiscard]] bool has_uncommitted_changes() {
    return get_contents().has_changes() || spill_journal_.has_value();
  }
  // With this lock, nothing makes SQLite look for the outcome.
  [[nodiscard]] bool has_undecided_commit() const {
    return joint_commit_.get_state() == JointCommit::State::kUndecided &&
           lock_.get_level() == SQLITE_LOCK_EXCLUSIVE;
  }
  void finish_checkpoint();
  [[nodiscard]] bool has_outdated_wal_index();
  // Returns false if the index needs a reset, which another connection's lock prevents.
  [[nodiscard]] bool reset_wal_index_after_loss();
  [[nodiscard]] bool is_valid_in_this_start(std::uint64_t valid_start_epoch);
  void validate_wal_index(bool only_reads);
  // These return false if the lock that was just taken must be refused.
  [[nodiscard]] bool validate_wal_index_for_reading();
  [[nodiscard]] bool confirm_wal_lock(int index, int flags);
  void record_wal_lock(int index, int flags);

  ConnectionLocks connection_locks_;
  DatabaseLock lock_{connection_locks_};
  std::string journal_name_;
  VolumeFile* journal_ = nullptr;
  std::optional<SpillJournal> spill_journal_;
  bool is_spill_abandoned_ = false;    // The transaction of `spill_journal_` has failed.
  bool may_have_hot_journal_ = false;  // Which SQLite has not opened.
  std::function<void()> after_commit_sync_;
  SuperJournalRecord super_journal_record_ = SuperJournalRecord::kNone;
  std::optional<std::uint64_t>
      undecided_start_epoch_;  // What was read is valid only in this start.
  bool needs_fence_ = false;
  bool is_in_atomic_write_ = false;
  VolumeFile* wal_ = nullptr;
  bool has_closed_wal_ = false;  // Since SQLite last validated its page cache.
  std::optional<WalIndex> wal_index_;
  DeferredCommits commits_;
  std::atomic<std::uint64_t> connection_count_ = 0;  // That have ever shared this object.
  JointCommit joint_commit_;
  bool may_defer_joint_commit_ = false;
  bool must_withhold_header_ = false;
  bool has_postponed_unlock_ = false;  // Of the WAL's write lock.
  bool has_verified_wal_index_ = false;
  bool has_wal_write_lock_ = false;
  bool has_wal_checkpoint_lock_ = false;
  std::uint32_t checkpoint_salt_ = 0;  // From before SQLite read the index header.
  std::exception_ptr checkpoint_failure_;
  OwnedPath owned_journal_path_;
  OwnedPath owned_wal_path_;
};

}  // namespace pagepool::sqlite
