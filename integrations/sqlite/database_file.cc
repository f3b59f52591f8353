#include "sqlite/database_file.h"

#include <algorithm>
#include <atomic>
#include <pagepool/sqlite_format.hpp>
#include <tuple>
#include <utility>

#include "sqlite/page_cache_eviction.h"
#include "sqlite/super_journal_file.h"
#include "sqlite/sync_level.h"
#include "sqlite/wal_checksum.h"
#include "sqlite/written_databases.h"

namespace pagepool::sqlite {
namespace {

constexpr std::uint64_t kChangeCounterOffset = 24;  // In the database header.

constinit std::atomic<bool> has_any_shared_cache = false;

}  // namespace

DatabaseFile::DatabaseFile(ThreadHandle handle, const std::string& volume_name,
                           const char* full_path, bool may_create, pagepool_commit_mode commit_mode)
    : OpenFile(std::move(handle), volume_name),
      connection_locks_(get_handle(), open_volume(volume_name, may_create)),
      journal_name_(volume_name + kSqliteJournalSuffix),
      commits_(get_handle(), commit_mode),
      owned_journal_path_(sqlite3_filename_journal(full_path), *this),
      owned_wal_path_(sqlite3_filename_wal(full_path), *this) {}

std::uint32_t DatabaseFile::open_volume(const std::string& volume_name, bool may_create) {
  if (!may_create && !get_contents().has_volume()) {
    throw SqliteError(SQLITE_CANTOPEN, "volume '" + volume_name + "' does not exist");
  }
  // An earlier release may have created such a database.
  if ((volume_name.ends_with(kSqliteJournalSuffix) || volume_name.ends_with(kSqliteWalSuffix)) &&
      !get_contents().is_database()) {
    throw SqliteError(
        SQLITE_CANTOPEN,
        "the name of a new database must not end with '-journal' or '-wal': '" + volume_name + "'");
  }
  return get_contents().bind_volume();
}

// SQLite reads the database header once before it takes any lock. In WAL mode, the SHARED lock does
// not exclude the checkpoints of other connections.
void DatabaseFile::refresh_unless_locked() {
  if (lock_.get_level() == SQLITE_LOCK_NONE || wal_ != nullptr) get_contents().refresh_size();
}

std::size_t DatabaseFile::read_bytes(std::uint64_t offset_bytes, std::span<std::byte> destination) {
  require_recovered_database();
  refresh_unless_locked();
  const std::size_t stored_bytes = OpenFile::read_bytes(offset_bytes, destination);
  require_unchanged_database();
  commits_.require_intact_snapshot();
  commits_.record_read_page(destination);
  // SQLite keeps its cache if this read is unchanged, as it is after most commits in WAL mode.
  if (offset_bytes == kChangeCounterOffset && std::exchange(has_closed_wal_, false)) {
    for (std::byte& value : destination) value = ~value;
  }
  return stored_bytes;
}

std::uint64_t DatabaseFile::get_size() {
  require_recovered_database();
  refresh_unless_locked();
  return OpenFile::get_size();
}

void DatabaseFile::write_bytes(std::uint64_t offset_bytes, std::span<const std::byte> source) {
  cancel_joint_commit();
  require_recovered_database();
  if (wal_ == nullptr) return get_contents().write_bytes(offset_bytes, source);
  commits_.require_durable_snapshot();  // With synchronous=OFF, no sync precedes a checkpoint.
  refresh_unless_locked();
  // Here SQLite can still be told of a full disk.
  get_contents().reserve_bytes(offset_bytes + source.size());
  get_contents().write_bytes(offset_bytes, source);
}

void DatabaseFile::set_size(std::uint64_t size_bytes) {
  require_recovered_database();
  if (wal_ == nullptr) return OpenFile::set_size(size_bytes);
  if (checkpoint_failure_) std::rethrow_exception(checkpoint_failure_);
  commits_.require_durable_snapshot();
  refresh_unless_locked();
  OpenFile::set_size(size_bytes);
  get_contents().flush_changes();
}

void DatabaseFile::prepare_spill() {
  if (is_spill_abandoned_) return;
  if (is_in_atomic_write_) {
    // SQLite reacts to an I/O error by repeating the commit with a journal.
    throw SqliteError(SQLITE_IOERR_WRITE, "the transaction does not fit in one atomic write");
  }
  if (journal_ != nullptr) return journal_->flush_changes();
  if (wal_ != nullptr) return;
  if (!spill_journal_) spill_journal_.emplace(get_handle(), journal_name_, get_contents());
  spill_journal_->save_original_pages();
}

void DatabaseFile::abandon_changes() noexcept {
  // With locking_mode=EXCLUSIVE no lock follows, and only a journal would undo an undecided write.
  needs_fence_ = wal_ == nullptr && journal_ == nullptr;
  abort_joint_commit();
  discard_transaction();
}

void DatabaseFile::discard_transaction() noexcept {
  get_contents().discard_changes();
  is_spill_abandoned_ = spill_journal_.has_value();
}

// SQLite does not look for the journal while it keeps the lock, or with journal_mode=OFF.
void DatabaseFile::roll_back_abandoned_spill() {
  if (!is_spill_abandoned_) return;
  run_change([this] {
    // The deletion of the journal may be undecided.
    throw_on_error(pagepool_wait_for_orphaned_writes(get_handle()->get()));
    spill_journal_->roll_back_transaction();
  });
  spill_journal_.reset();
  is_spill_abandoned_ = false;
}

// With journal_mode=OFF, SQLite ignores a hot journal.
void DatabaseFile::require_recovered_database() {
  if (wal_ == nullptr && joint_commit_.get_state() == JointCommit::State::kAborted)
    finish_joint_commit();
  roll_back_abandoned_spill();
  if (needs_fence_ && lock_.get_level() != SQLITE_LOCK_NONE) fence_writes();
  needs_fence_ = false;
  if (may_have_hot_journal_ && VolumeFile(get_handle(), journal_name_).get_size() != 0) {
    throw SqliteError(
        SQLITE_IOERR,
        "a part of an unfinished transaction is stored; the next transaction rolls it back, unless "
        "it has journal_mode=OFF; in that case open a new connection");
  }
  may_have_hot_journal_ = false;
}

void DatabaseFile::sync_file() {
  require_recovered_database();
  if (has_prepared_commit() || !has_uncommitted_changes()) return;
  if (journal_ != nullptr && journal_->has_volume()) journal_->flush_changes();
  if (spill_journal_) spill_journal_->save_original_pages();
  get_contents().flush_changes();
  if (spill_journal_) spill_journal_->commit_transaction();
  spill_journal_.reset();
}

void DatabaseFile::sync_transaction(bool has_super_journal) {
  const std::function<void()> action = std::exchange(after_commit_sync_, {});
  const SuperJournalRecord record = std::exchange(super_journal_record_, SuperJournalRecord::kNone);
  const bool has_record = has_super_journal && record != SuperJournalRecord::kNone;
  cancel_joint_commit();
  require_recovered_database();
  commits_.require_attached_snapshots(PAGEPOOL_COMMIT_DURABLE);
  if (has_record && record == SuperJournalRecord::kOmitted) {
    // SQLite ignores a failure of phase two, so this write is the commit point.
    prepare_database_commit();
    return complete_joint_commit();
  }
  if (wal_ == nullptr && has_uncommitted_changes() && !has_record &&
      needs_joint_commit(has_super_journal))
    return prepare_database_commit();
  if (has_super_journal && journal_ != nullptr) journal_->flush_changes();
  sync_file();
  if (has_super_journal && action) action();
}

// After a crash each VFS looks for the other's journals in its own namespace, finds none, and takes
// a partial transaction for a committed one.
void DatabaseFile::omit_super_journal_record() {
  join_transaction();
  sqlite3* const connection = commits_.get_connection();
  if (connection == nullptr || joint_commit_.has_other_parts() ||
      may_change_other_databases(connection, *this)) {
    throw SqliteError(SQLITE_IOERR_WRITE,
                      "cannot commit to several databases atomically, because the main database "
                      "belongs to another VFS, which has the super-journal; the transaction is "
                      "rolled back; use a pagepool or in-memory main database, and separate "
                      "transactions for the databases of another VFS");
  }
  super_journal_record_ = SuperJournalRecord::kOmitted;
}

void DatabaseFile::join_transaction() { joint_commit_.join_transaction(commits_.get_connection()); }

PreparedWrite DatabaseFile::make_prepared_write(PreparedWrite::Target target) {
  return {get_handle().make_independent_copy(), get_contents().get_bound_volume_id(), target};
}

// With a shared cache and locking_mode=EXCLUSIVE, another connection may have taken the lock.
// The later databases have then not joined yet, and only SQLite's list shows them.
bool DatabaseFile::needs_joint_commit(bool may_have_super_journal) {
  join_transaction();
  sqlite3* const connection = commits_.get_connection();
  const bool may_have_other_databases =
      joint_commit_.has_other_databases() ||
      (has_any_shared_cache && connection != nullptr && has_database_names());
  if (!may_have_other_databases || !permits_joint_commit(connection, may_have_super_journal))
    return false;
  SuperJournalFile* const super_journal = find_written_super_journal();
  if (super_journal == nullptr) return true;
  super_journal->set_prepared_database(*this);
  return true;
}

// The joint write empties a stored journal, which is the commit point.
void DatabaseFile::prepare_database_commit() {
  if (get_contents().count_changed_pages() >= joint_commit_.get_max_page_count()) {
    prepare_spill();
    get_contents().flush_changes();
  }
  PageBatch batch = get_contents().copy_changes();
  VolumeFile journal(get_handle(), journal_name_);
  journal.set_database(get_contents());
  journal.set_size(0);
  std::ranges::move(journal.copy_changes(), std::back_inserter(batch));
  joint_commit_.prepare_database_pages(std::move(batch),
                                       make_prepared_write(PreparedWrite::Target::kDatabase));
}

bool DatabaseFile::may_defer_commit() const {
  return commits_.may_defer_commit(lock_.get_level() == SQLITE_LOCK_EXCLUSIVE);
}

// Frames have no effect without the header of their commit frame.
bool DatabaseFile::prepare_wal_commit(std::uint64_t frame_offset, bool may_defer) {
  if (!needs_joint_commit(/*may_have_super_journal=*/true)) return false;
  const bool is_too_large = wal_->count_changed_pages() > joint_commit_.get_max_page_count();
  if (!may_defer || is_too_large) commits_.require_durable_writes();
  if (is_too_large) wal_->flush_changes_outside({frame_offset, frame_offset + kFrameHeaderBytes});
  joint_commit_.prepare_wal_pages(wal_->copy_changes(),
                                  make_prepared_write(PreparedWrite::Target::kWal),
                                  wal_index_ ? &*wal_index_ : nullptr);
  may_defer_joint_commit_ = may_defer;
  must_withhold_header_ = wal_index_.has_value();
  return true;
}

// Each index tracks its own deferred writes, so a write to several databases is durable.
void DatabaseFile::write_joint_pages(ThreadHandle& coordinator, std::span<pagepool_page> pages) {
  require_usable_connection();
  if (may_defer_joint_commit_ && !joint_commit_.has_other_parts())
    return commits_.write_pages(pages);
  commits_.require_durable_writes();
  commits_.require_attached_snapshots(PAGEPOOL_COMMIT_DURABLE);
  write_pages_durably(coordinator, pages);
}

PageWriter DatabaseFile::get_joint_writer() {
  return [this](std::span<pagepool_page> pages) { write_joint_pages(get_handle(), pages); };
}

void DatabaseFile::commit_with_super_journal(ThreadHandle& coordinator,
                                             const std::string& volume_name) {
  run_change([&] {
    require_unaborted_commit();
    may_defer_joint_commit_ = false;
    VolumeFile super_journal(coordinator, volume_name);
    super_journal.set_size(0);
    super_journal.flush_changes([&](std::span<pagepool_page> header_pages) {
      joint_commit_.store_all_parts(coordinator, [&](std::span<pagepool_page> prepared_pages) {
        std::vector<pagepool_page> pages(prepared_pages.begin(), prepared_pages.end());
        pages.push_back(header_pages.front());
        write_joint_pages(coordinator, pages);
      });
    });
    if (has_prepared_commit())
      throw SqliteError(SQLITE_IOERR_DELETE,
                        "volume '" + volume_name + "' was deleted during its commit");
  });
}

void DatabaseFile::require_unaborted_commit() const {
  if (joint_commit_.get_state() == JointCommit::State::kAborted)
    throw SqliteError(SQLITE_IOERR_WRITE, "another database of the transaction has failed");
}

void DatabaseFile::complete_joint_commit() {
  if (joint_commit_.get_state() == JointCommit::State::kNone) return;
  run_change([this] {
    require_unaborted_commit();
    joint_commit_.store_all_parts(get_handle(), get_joint_writer());
    finish_joint_commit();
  });
}

// If the commit has failed outside this VFS, SQLite's snapshot of a WAL still includes it.
void DatabaseFile::cancel_joint_commit() {
  // Half of a frame at the offset of an earlier commit frame looks like the end of a commit.
  if (has_prepared_commit() && std::exchange(must_withhold_header_, false))
    joint_commit_.reset_state();
  if (joint_commit_.get_state() == JointCommit::State::kNone) return;
  run_change([this] {
    // Phase two of an earlier database has failed after the write, and SQLite rolls this one back.
    if (wal_ == nullptr && joint_commit_.get_state() == JointCommit::State::kStored)
      throw SqliteError(SQLITE_IOERR_WRITE, "a stored commit cannot be rolled back");
    if (has_prepared_commit() && wal_ != nullptr)
      joint_commit_.store_own_part(get_handle(), get_joint_writer());
    // The end of this rollback looks like a phase two.
    if (has_prepared_commit() && journal_ != nullptr) abort_joint_commit();
    finish_joint_commit();
  });
}

void DatabaseFile::abort_joint_commit() noexcept {
  if (lock_.is_inherited()) return;
  may_defer_joint_commit_ = false;
  if (joint_commit_.abort_parts(commits_.get_connection()))
    log_exceptions([this] { evict_failed_commit(commits_.get_connection()); });
  if (wal_ != nullptr) log_exceptions([this] { finish_joint_commit(); });
}

// The read can be in this database's phase one, after that of others.
void DatabaseFile::report_failed_read() noexcept {
  if (joint_commit_.follows_prepared_part(commits_.get_connection())) abort_joint_commit();
}

void DatabaseFile::finish_joint_commit() {
  const JointCommit::State state = joint_commit_.get_state();
  if (state == JointCommit::State::kNone || has_undecided_commit()) return;
  joint_commit_.reset_state();
  if (wal_ != nullptr) return finish_wal_commit(state == JointCommit::State::kStored);
  if (state == JointCommit::State::kAborted) return discard_transaction();
  if (state != JointCommit::State::kStored) return;
  get_contents().forget_copied_changes();
  // The joint write has emptied the journal. If its deletion fails, SQLite reads it again.
  if (journal_ != nullptr) journal_->discard_changes();
  if (spill_journal_) spill_journal_->commit_transaction();
  spill_journal_.reset();
}

void DatabaseFile::finish_wal_commit(bool is_stored) {
  may_defer_joint_commit_ = must_withhold_header_ = false;
  if (is_stored) {
    if (wal_index_) wal_index_->publish_header();
    // PRAGMA journal_size_limit truncates the WAL in its first commit, which is durable.
    log_exceptions([this] {
      wal_->forget_copied_changes();
      wal_->flush_changes();
    });
  } else {
    commits_.set_has_commit_frame(false);
  }
  wal_->discard_changes();
  if (std::exchange(has_postponed_unlock_, false))
    std::ignore = change_wal_locks(kWalWriteLockIndex, 1, SQLITE_SHM_UNLOCK);
}

int DatabaseFile::control_file(int opcode, void* argument) {
  switch (opcode) {
    case SQLITE_FCNTL_SYNC:  // Sent with synchronous=OFF too.
      run_change([&] { sync_transaction(/*has_super_journal=*/argument != nullptr); });
      return SQLITE_OK;
    case SQLITE_FCNTL_BEGIN_ATOMIC_WRITE:
      if (get_contents().has_changes() || needs_joint_commit(/*may_have_super_journal=*/false))
        return SQLITE_IOERR_BEGIN_ATOMIC;
      commits_.require_attached_snapshots(PAGEPOOL_COMMIT_DURABLE);
      is_in_atomic_write_ = true;
      return SQLITE_OK;
    case SQLITE_FCNTL_COMMIT_ATOMIC_WRITE:
    case SQLITE_FCNTL_COMMIT_PHASETWO:  // A commit truncates the file after its last sync.
      is_in_atomic_write_ = false;
      complete_joint_commit();
      run_change([this] { sync_file(); });
      wal_ != nullptr ? commits_.finish_commit() : commits_.require_intact_attached_snapshots();
      return SQLITE_OK;
    case SQLITE_FCNTL_ROLLBACK_ATOMIC_WRITE:
      is_in_atomic_write_ = false;
      get_contents().discard_changes();
      return SQLITE_OK;
    case SQLITE_FCNTL_CKPT_START:
      cancel_joint_commit();
      checkpoint_failure_ = nullptr;
      commits_.take_snapshot();
      return SQLITE_OK;
    case SQLITE_FCNTL_CKPT_DONE:
      finish_checkpoint();
      return SQLITE_OK;
    case SQLITE_FCNTL_HAS_MOVED:  // If so, SQLite does not delete the WAL when it closes.
      *static_cast<int*>(argument) =
          get_contents().has_lost_name() && !has_wal_under_its_name() ? 1 : 0;
      return SQLITE_OK;
    case SQLITE_FCNTL_PDB:
      if (++connection_count_ > 1) has_any_shared_cache = true;
      commits_.add_connection(static_cast<sqlite3**>(argument));
      return SQLITE_OK;
    case SQLITE_FCNTL_PRAGMA:
      prepare_pragma(static_cast<char**>(argument)[1], static_cast<char**>(argument)[2]);
      return SQLITE_NOTFOUND;  // SQLite then executes it.
    case SQLITE_FCNTL_VFSNAME:
      *static_cast<char**>(argument) = sqlite3_mprintf("pagepool");
      return SQLITE_OK;
    default:
      return SQLITE_NOTFOUND;
  }
}

// With synchronous=OFF, SQLite would write no super-journal. This VFS stores commits the same way
// with NORMAL, so it changes the value in SQLite's buffer.
void DatabaseFile::prepare_pragma(const char* name, char* value) {
  if (value == nullptr || sqlite3_stricmp(name, "synchronous") != 0) return;
  sqlite3* const connection = commits_.get_connection();
  // SQLite refuses the change in a transaction.
  if (connection != nullptr && sqlite3_get_autocommit(connection) == 0) return;
  const SyncLevel level = parse_sync_level(value);
  commits_.set_full_sync(level == SyncLevel::kFull);
  if (level == SyncLevel::kOff) std::ranges::copy("1", value);
}

// SQLite finds the journal and the WAL by name, so they may now be those of another database.
void DatabaseFile::require_original_name(bool requires_volume) {
  if (requires_volume ? get_contents().has_original_name() : !get_contents().has_lost_name())
    return;
  throw SqliteError(
      SQLITE_IOERR_LOCK,
      "the database's volume was deleted, renamed or replaced; open a new connection");
}

bool DatabaseFile::has_file(const std::string& volume_name) {
  VolumeFile file(get_handle(), volume_name);
  file.set_database(get_contents());
  file.set_read_handle(commits_.get_commit_handle());
  return file.verify_owner();
}

void DatabaseFile::delete_file(const std::string& volume_name) {
  require_usable_connection();
  require_decided_writes();
  complete_joint_commit();
  if (has_file(volume_name)) VolumeFile(get_handle(), volume_name).delete_volume();
}

// While the log cannot be written, a write of an ended process can still take effect, but only at
// the next start. Reads continue until then.
void DatabaseFile::fence_writes() {
  if (const int result = pagepool_wait_for_orphaned_writes(get_handle()->get());
      result != PAGEPOOL_IO_ERROR) {
    throw_on_error(result);
  } else if (!undecided_start_epoch_) {
    undecided_start_epoch_ = get_handle()->get_info().start_epoch;
  }
}

void DatabaseFile::require_decided_writes() {
  if (!undecided_start_epoch_) return;
  throw_on_error(pagepool_wait_for_orphaned_writes(get_handle()->get()));
  require_unchanged_database();
  undecided_start_epoch_.reset();
}

void DatabaseFile::require_unchanged_database() {
  if (!undecided_start_epoch_ || undecided_start_epoch_ == get_handle()->get_info().start_epoch) {
    return;
  }
  throw SqliteError(
      SQLITE_IOERR,
      "a restart after a log failure may have changed the database; repeat the transaction");
}

// SHARED excludes only a writer of the database. A private WAL index begins with EXCLUSIVE.
void DatabaseFile::recover_prepared_write(int level) {
  if (level == SQLITE_LOCK_SHARED)
    make_prepared_write(PreparedWrite::Target::kDatabase).recover_record();
  if (level == SQLITE_LOCK_EXCLUSIVE && !wal_index_)
    make_prepared_write(PreparedWrite::Target::kWal).recover_record();
}

bool DatabaseFile::raise_lock(int level) {
  require_usable_connection();
  require_recovered_database();
  // The last connection to a database that was renamed without its WAL still checkpoints it.
  if (!has_wal_under_its_name()) require_original_name(/*requires_volume=*/true);
  const int old_level = lock_.get_level();
  if (level == SQLITE_LOCK_RESERVED || wal_ != nullptr) require_decided_writes();
  if (!lock_.raise_level(level, /*is_wal_mode=*/wal_ != nullptr)) return false;
  // With locking_mode=EXCLUSIVE no lock call follows, and the next transaction sees every commit.
  if (level == SQLITE_LOCK_EXCLUSIVE && commits_.has_snapshot()) commits_.extend_snapshot();
  // Only a recovery and WAL mode omit RESERVED.
  may_have_hot_journal_ =
      wal_ == nullptr && old_level == SQLITE_LOCK_SHARED && level == SQLITE_LOCK_EXCLUSIVE;
  try {
    // With this lock, SQLite writes and checkpoints without the index's locks.
    if (wal_index_ && level == SQLITE_LOCK_EXCLUSIVE) validate_wal_index(/*only_reads=*/false);
    if (level >= SQLITE_LOCK_RESERVED) join_transaction();
    if (level == SQLITE_LOCK_RESERVED) commits_.clear_reported_loss();
    if (old_level >= std::min(level, SQLITE_LOCK_RESERVED)) return true;
    // The previous writer may have been killed with a request in flight: for the database before a
    // SHARED lock, and for its journal before a higher one.
    fence_writes();
    recover_prepared_write(level);
    // A writer that was killed during this SHARED lock has not changed the database. Its journal
    // would later undo a commit that opens no journal.
    if (level == SQLITE_LOCK_RESERVED) delete_file(journal_name_);
  } catch (const std::exception&) {
    if (old_level < SQLITE_LOCK_RESERVED) joint_commit_.leave_transaction();
    lock_.lower_level(old_level);
    throw;
  }
  if (old_level == SQLITE_LOCK_NONE) get_contents().discard_changes();
  return true;
}

void DatabaseFile::lower_lock(int level) {
  // Changes that remain belong to a transaction that failed, and must not reach other connections.
  if (has_uncommitted_changes()) discard_transaction();
  log_exceptions([this] { roll_back_abandoned_spill(); });
  spill_journal_.reset();
  may_have_hot_journal_ |= std::exchange(is_spill_abandoned_, false);
  joint_commit_.leave_transaction();
  if (level == SQLITE_LOCK_NONE) {
    may_have_hot_journal_ = false;
    undecided_start_epoch_.reset();
  }
  // SQLite keeps SHARED while the WAL index is mapped, and the index needs that too.
  lock_.lower_level(wal_index_ ? std::max(level, SQLITE_LOCK_SHARED) : level);
}

bool DatabaseFile::is_reserved() {
  require_usable_connection();
  return lock_.is_reserved();
}

void DatabaseFile::require_usable_connection() {
  if (lock_.is_inherited()) {
    throw SqliteError(
        SQLITE_IOERR,
        "this connection held a lock at fork(), and the child does not; open a new one");
  }
  if (has_undecided_commit()) {
    throw SqliteError(
        SQLITE_IOERR,
        "a commit over several databases has failed, and may have taken effect in all "
        "of them; with locking_mode=EXCLUSIVE, open a new connection");
  }
  connection_locks_.require_valid_locks();
}

// SQLite ignores the result, and records in the WAL index that the pages are in the database,
// unless its following xTruncate fails. It makes that call only if it has copied the index's last
// frame, which is certain only without other connections.
void DatabaseFile::finish_checkpoint() {
  try {
    run_change([this] { get_contents().flush_changes(); });
  } catch (const std::exception&) {
    checkpoint_failure_ = std::current_exception();
    if (wal_index_ && lock_.get_level() != SQLITE_LOCK_EXCLUSIVE) wal_index_->mask_header();
    throw;
  }
}

void DatabaseFile::set_wal(VolumeFile* wal) {
  wal_ = wal;
  has_closed_wal_ = wal == nullptr;
  if (!wal_index_) commits_.set_table(nullptr);
}

void* DatabaseFile::map_wal_index(int region_index, int region_bytes) try {
  require_usable_connection();
  if (!wal_index_) {
    wal_index_.emplace(connection_locks_, get_handle().get_lock_epoch());
    commits_.set_table(&wal_index_->get_deferred_commit_table());
    undecided_start_epoch_.reset();  // The locks of the index have their own fences.
  }
  return wal_index_->get_region(region_index, region_bytes);
} catch (const std::exception&) {
  // SQLite indexes the frames of a commit after it has written them.
  has_prepared_commit() ? abort_joint_commit() : report_failed_read();
  throw;
}

void DatabaseFile::prepare_wal_index_barrier() {
  if (std::exchange(must_withhold_header_, false)) return wal_index_->withhold_header();
  cancel_joint_commit();  // With locking_mode=EXCLUSIVE, the next transaction begins with this
                          // call.
}

void DatabaseFile::unmap_wal_index() {
  joint_commit_.reset_state();
  commits_.set_table(nullptr);
  wal_index_.reset();
  has_wal_write_lock_ = has_wal_checkpoint_lock_ = has_verified_wal_index_ = false;
}

// A connection from before a failover or a rollback of the data directory cannot use the index any
// more, but keeps it in existence.
bool DatabaseFile::has_outdated_wal_index() {
  has_verified_wal_index_ =
      has_verified_wal_index_ ||
      (get_handle().has_lock_epoch(wal_index_->get_lock_epoch()) &&
       get_handle().has_reached(wal_index_->load_progress(kWalWriteLockIndex)) &&
       get_handle().has_reached(wal_index_->load_progress(kWalCheckpointLockIndex)));
  return !has_verified_wal_index_;
}

bool DatabaseFile::reset_wal_index_after_loss() {
  if (has_wal_write_lock_ || has_wal_checkpoint_lock_) return true;
  if (!has_outdated_wal_index() && !commits_.poll_for_loss()) return true;
  constexpr int kLockCount = kWalCheckpointLockIndex + 1;
  WalLocks& locks = wal_index_->get_locks();
  if (!locks.change_locks(kWalWriteLockIndex, kLockCount, SQLITE_SHM_EXCLUSIVE)) return false;
  const WalLockGuard guard(locks, kWalWriteLockIndex, kLockCount);
  if (const bool is_outdated = has_outdated_wal_index(); is_outdated || commits_.has_lost_write()) {
    wal_index_->reset_header();
    commits_.forget_lost_writes();
    wal_index_->set_lock_epoch(get_handle().get_lock_epoch());
    for (int index = 0; index < kLockCount; ++index) {
      wal_index_->store_progress(index, get_handle().get_progress());
    }
    sqlite3_log(SQLITE_NOTICE, "pagepool: %s; rebuilding the WAL index",
                is_outdated ? "the pages were changed on another host or restored"
                            : "deferred commits were lost");
  }
  return true;
}

bool DatabaseFile::is_valid_in_this_start(std::uint64_t valid_start_epoch) {
  return valid_start_epoch == WalIndex::kEveryStartEpoch ||
         valid_start_epoch == get_handle()->get_info().start_epoch;
}

// The caller excludes other writers. While a write is undecided, SQLite may only rebuild the index,
// which then needs another rebuild in the next start.
void DatabaseFile::validate_wal_index(bool only_reads) {
  // The previous writer may have been killed with a request in flight.
  fence_writes();
  if (!only_reads) require_decided_writes();
  bool is_record_applied = false;
  try {
    is_record_applied = make_prepared_write(PreparedWrite::Target::kWal).recover_record();
  } catch (const PreparedWrite::UndecidedError&) {
    if (!only_reads) throw;
    // No database shows that commit yet. Each later transaction reads the decision again.
    return wal_index_->set_valid_start_epoch(WalIndex::kNoStartEpoch);
  }
  if (is_record_applied || !is_valid_in_this_start(wal_index_->get_valid_start_epoch())) {
    // All rebuilds of an empty WAL give the same header, which would revive outdated page caches.
    if (wal_index_->has_frames() || wal_->open_stored_file().get_size() > kWalHeaderBytes)
      wal_index_->invalidate_header();
  }
  wal_index_->set_valid_start_epoch(undecided_start_epoch_.value_or(WalIndex::kEveryStartEpoch));
}

bool DatabaseFile::validate_wal_index_for_reading() {
  WalLocks& locks = wal_index_->get_locks();
  const std::uint64_t valid_start_epoch = wal_index_->get_valid_start_epoch();
  if (is_valid_in_this_start(valid_start_epoch)) {
    if (valid_start_epoch != WalIndex::kEveryStartEpoch) undecided_start_epoch_ = valid_start_epoch;
    return true;
  }
  // While a writer stores a joint commit, the index has the previous one.
  if (valid_start_epoch == WalIndex::kNoStartEpoch &&
      (locks.has_other_writer() ||
       wal_index_->get_valid_start_epoch() == WalIndex::kEveryStartEpoch)) {
    return true;
  }
  if (!locks.change_locks(kWalWriteLockIndex, 1, SQLITE_SHM_EXCLUSIVE)) return false;
  const WalLockGuard guard(locks, kWalWriteLockIndex, 1);
  validate_wal_index(/*only_reads=*/true);
  return true;
}

bool DatabaseFile::confirm_wal_lock(int index, int flags) {
  const bool is_shared = (flags & SQLITE_SHM_SHARED) != 0;
  if (index == kWalWriteLockIndex) {
    // SQLite takes this as its first lock only to read or rebuild the index.
    validate_wal_index(/*only_reads=*/!has_wal_checkpoint_lock_ && !commits_.has_snapshot());
    return true;
  }
  if (index == kWalCheckpointLockIndex) fence_writes();
  if (has_wal_write_lock_) return true;
  if (index == kWalCheckpointLockIndex) {
    if (!validate_wal_index_for_reading()) return false;
    require_decided_writes();
  }
  // Before 3.51.3, a checkpoint misses that the WAL was restarted after it had read the header, and
  // records the new frames as copied. After a refusal it copies nothing.
  if (has_wal_checkpoint_lock_ && index == kFirstWalReadLockIndex && !is_shared)
    return wal_index_->get_salt() == checkpoint_salt_;
  if (index < kFirstWalReadLockIndex || !is_shared) return true;
  return validate_wal_index_for_reading() &&
         (commits_.has_snapshot() || commits_.prepare_snapshot());
}

// A snapshot lasts as long as a read transaction or a checkpoint. With locking_mode=EXCLUSIVE,
// SQLite releases its read lock within the transaction, and takes it again when that mode ends.
void DatabaseFile::record_wal_lock(int index, int flags) {
  const bool is_held = (flags & SQLITE_SHM_UNLOCK) == 0;
  const bool is_read_lock = index >= kFirstWalReadLockIndex && (flags & SQLITE_SHM_SHARED) != 0;
  if (!is_held && index <= kWalCheckpointLockIndex) {
    wal_index_->store_progress(index, get_handle().get_progress());
  }
  if (index <= kWalCheckpointLockIndex) checkpoint_salt_ = wal_index_->get_salt();
  if (index == kWalWriteLockIndex) {
    is_held ? join_transaction() : joint_commit_.leave_transaction();
    has_wal_write_lock_ = is_held;
    if (is_held) commits_.clear_reported_loss();
  }
  if (index == kWalCheckpointLockIndex) has_wal_checkpoint_lock_ = is_held;
  if (is_held) {
    if (is_read_lock && !commits_.has_snapshot()) commits_.take_snapshot();
  } else if (is_read_lock || index == kWalCheckpointLockIndex) {
    if (lock_.get_level() == SQLITE_LOCK_EXCLUSIVE) return;
    if (is_read_lock) commits_.report_loss_to_writers();
    commits_.release_snapshot();
  }
}

bool DatabaseFile::change_wal_locks(int first_index, int lock_count, int flags) {
  const bool is_release = (flags & SQLITE_SHM_UNLOCK) != 0;
  if (!is_release) {
    require_usable_connection();
    // Unlike a checkpoint, a transaction may never access the database's volume.
    require_original_name((flags & SQLITE_SHM_SHARED) != 0 || commits_.has_snapshot());
  }
  if (wal_index_.value().is_inherited()) return true;
  // SQLite releases the write lock before it announces phase two.
  if (is_release && first_index == kWalWriteLockIndex && has_prepared_commit()) {
    has_postponed_unlock_ = true;
    return true;
  }
  // The snapshot ends without a phase two. The next one finds another header, and reloads its
  // cache.
  if (is_release && first_index >= kFirstWalReadLockIndex && has_prepared_commit() &&
      has_postponed_unlock_) {
    joint_commit_.abort_own_part();
  }
  log_exceptions([this] { cancel_joint_commit(); });
  wal_index_->unmask_header();  // A checkpoint ends by releasing locks.
  if (is_release) record_wal_lock(first_index, flags);
  // Changes that remain belong to a checkpoint or a transaction that did not complete.
  get_contents().discard_changes();
  if (!has_wal_write_lock_ && wal_ != nullptr) wal_->discard_changes();
  if (!has_wal_write_lock_ && !has_wal_checkpoint_lock_ && !commits_.has_snapshot())
    undecided_start_epoch_.reset();

  if (!is_release && !reset_wal_index_after_loss()) return false;
  // SQLite syncs nothing if readers keep a checkpoint from copying a frame.
  if (!is_release && first_index == kWalCheckpointLockIndex) commits_.require_durable_writes();
  WalLocks& locks = wal_index_->get_locks();
  if (!locks.change_locks(first_index, lock_count, flags)) return false;
  if (is_release) return true;
  WalLockGuard guard(locks, first_index, lock_count);
  if (!confirm_wal_lock(first_index, flags)) return false;
  record_wal_lock(first_index, flags);
  guard.keep_locks();
  return true;
}

}  // namespace pagepool::sqlite
