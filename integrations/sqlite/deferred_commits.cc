#include "sqlite/deferred_commits.h"

#include <algorithm>
#include <cstring>
#include <pagepool/sqlite_format.hpp>
#include <utility>
#include <vector>

#include "sqlite/database_file.h"
#include "sqlite/sqlite_error.h"
#include "sqlite/statement_trace.h"
#include "sqlite/volume_file.h"
#include "sqlite/written_databases.h"

namespace pagepool::sqlite {
namespace {

void raise_count(std::atomic<std::uint64_t>& count, std::uint64_t minimum) {
  std::uint64_t current = count.load();
  while (current < minimum && !count.compare_exchange_weak(current, minimum)) {
  }
}

// Returns nothing unless `page` starts with the header of SQLite's "Database File Format".
std::optional<std::uint32_t> find_schema_cookie(std::span<const std::byte> page) {
  constexpr std::size_t kDatabaseHeaderBytes = 100;
  constexpr std::size_t kCookieOffset = 40;
  if (page.size() < kDatabaseHeaderBytes ||
      std::memcmp(page.data(), kSqliteDatabaseHeaderMagic.data(),
                  kSqliteDatabaseHeaderMagic.size()) != 0) {
    return std::nullopt;
  }
  std::uint32_t cookie = 0;
  std::memcpy(&cookie, &page[kCookieOffset], sizeof(cookie));
  return cookie;
}

[[noreturn]] void throw_loss_error() {
  throw SqliteError(SQLITE_IOERR,
                    "this transaction depends on deferred commits that may be lost, because the "
                    "instance crashed or could not write its log; roll it back and repeat it");
}

}  // namespace

struct DeferredCommits::PublishedSnapshot {
  explicit PublishedSnapshot(ThreadHandle database_handle) : handle(std::move(database_handle)) {}

  const ThreadHandle handle;
  std::atomic<bool> has_shared_cache = false;
  std::mutex mutex;
  DeferredCommitTable* table =
      nullptr;  // Null unless `snapshot` may have writes that are not durable.
  Snapshot snapshot;
};

// The table is never destroyed: connections may close in atexit.
DeferredCommits::SnapshotTable& DeferredCommits::get_snapshot_table() {
  static auto* const kTable = new SnapshotTable;
  return *kTable;
}

DeferredCommits::DeferredCommits(const ThreadHandle& handle, pagepool_commit_mode mode)
    : is_enabled_(mode == PAGEPOOL_COMMIT_DEFERRED),
      durable_handle_(handle),
      deferred_handle_(handle, PAGEPOOL_COMMIT_DEFERRED),
      published_snapshot_(is_enabled_
                              ? std::make_shared<PublishedSnapshot>(handle.make_independent_copy())
                              : nullptr) {}

DeferredCommits::~DeferredCommits() {
  release_snapshot();
  const std::lock_guard guard(table_mutex);
  for (sqlite3* const connection : connections_) {
    const auto entry = get_snapshot_table().find(connection);
    entry->second.erase(published_snapshot_);
    if (entry->second.empty()) get_snapshot_table().erase(entry);
  }
}

void DeferredCommits::add_connection(sqlite3* const* current_connection) {
  current_connection_ = current_connection;
  sqlite3* const connection = get_connection();
  if (!is_enabled_ || connection == nullptr || connections_.contains(connection)) return;
  const std::lock_guard guard(table_mutex);
  get_snapshot_table()[connection].insert(published_snapshot_);
  connections_.insert(connection);
  if (connections_.size() > 1) published_snapshot_->has_shared_cache = true;
}

// Waiting for newer commits would let a continuous writer make SQLite repeat its lock call forever.
bool DeferredCommits::prepare_snapshot() {
  sqlite3* const connection = get_connection();
  reads_durably_ =
      is_enabled_ && (has_ordinary_database(connection) ||
                      (!is_in_traced_statement(connection) && has_running_statement(connection)));
  if (!reads_durably_ || is_intact(cached_snapshot_, durable_handle_)) return true;
  cached_snapshot_ = {};
  return false;
}

// With the EXCLUSIVE lock, the next transaction begins without prepare_snapshot().
bool DeferredCommits::may_defer_commit(bool has_exclusive_lock) const {
  if (!is_enabled_ || has_changed_schema_) return false;
  if (!has_exclusive_lock) return !reads_durably_;
  return is_in_traced_statement(get_connection()) && !has_ordinary_database(get_connection());
}

// In a shared cache, SQLITE_FCNTL_PDB can name the connection of another thread.
void DeferredCommits::take_snapshot() {
  add_connection(current_connection_);
  set_snapshot(load_snapshot());
}

void DeferredCommits::extend_snapshot() {
  if (snapshot_->write_number == 0 || snapshot_->generation == table_->generation.load())
    take_snapshot();
}

void DeferredCommits::set_snapshot(const std::optional<Snapshot>& snapshot) {
  snapshot_ = snapshot;
  if (!is_enabled_) return;
  if (snapshot && !reads_durably_) cached_snapshot_ = *snapshot;
  const std::lock_guard guard(published_snapshot_->mutex);
  published_snapshot_->snapshot = snapshot.value_or(Snapshot{});
  published_snapshot_->table = published_snapshot_->snapshot.write_number != 0 ? table_ : nullptr;
}

void DeferredCommits::set_table(DeferredCommitTable* table) {
  private_table_.durable_count.store(private_table_.write_count.load());
  table_ = table != nullptr ? table : &private_table_;
  release_snapshot();
  cached_snapshot_ = {};
  intact_start_epoch_.reset();
}

DeferredCommits::Snapshot DeferredCommits::load_snapshot() const {
  while (true) {
    const std::uint64_t generation = table_->generation.load();
    const std::uint64_t write_number = table_->write_count.load();
    if (write_number <= table_->durable_count.load()) return {};
    const DeferredCommitTable::Write& write = table_->writes[write_number % 2];
    const Snapshot snapshot{generation, write_number, write.volume_id.load(),
                            write.page_number.load(), write.version.load()};
    if (table_->write_count.load() == write_number) return snapshot;
  }
}

bool DeferredCommits::verify_snapshot(DeferredCommitTable& table, Snapshot& snapshot,
                                      ThreadHandle& handle) {
  if (snapshot.write_number == 0) return true;
  const auto is_durable = [&] { return snapshot.write_number <= table.durable_count.load(); };
  // A later write of the page implies this one. The page is truncated only once it is durable.
  const bool is_stored =
      !is_durable() &&
      read_page_version(*handle, snapshot.volume_id, snapshot.page_number) >= snapshot.version;
  const bool was_durable = is_durable();
  if (!(is_stored || was_durable) || table.generation.load() != snapshot.generation) return false;
  if (was_durable || handle.get_commit_mode() == PAGEPOOL_COMMIT_DURABLE) {
    raise_count(table.durable_count, snapshot.write_number);
    snapshot = {};
  }
  return true;
}

bool DeferredCommits::is_intact(Snapshot& snapshot, ThreadHandle& handle) {
  if (verify_snapshot(*table_, snapshot, handle)) return true;
  intact_start_epoch_.reset();
  return false;
}

// In one instance, a deferred write depends on what its handle has read, and so need not wait.
void DeferredCommits::require_attached_snapshots(pagepool_commit_mode mode) {
  clear_reported_loss();
  verify_attached_snapshots(mode, PAGEPOOL_COMMIT_DURABLE);
}

void DeferredCommits::require_intact_attached_snapshots() {
  if (std::exchange(has_reported_loss_, false)) throw_loss_error();
  verify_attached_snapshots(PAGEPOOL_COMMIT_DEFERRED, PAGEPOOL_COMMIT_DEFERRED);
}

void DeferredCommits::report_loss_to_writers() noexcept {
  if (!is_enabled_ || !snapshot_ || snapshot_->write_number == 0) return;
  sqlite3* const connection = get_connection();
  if (connection == nullptr || sqlite3_get_autocommit(connection) == 0 ||
      sqlite3_txn_state(connection, nullptr) != SQLITE_TXN_WRITE) {
    return;
  }
  log_exceptions([&] {
    for (const AttachedFile& file : list_attached_files(connection, SQLITE_TXN_WRITE)) {
      if (file.database == nullptr || &file.database->get_deferred_commits() == this) continue;
      bool& has_reported_loss = file.database->get_deferred_commits().has_reported_loss_;
      const bool had_reported_loss = has_reported_loss;
      has_reported_loss = true;  // It stays if the test throws.
      log_exceptions([&] {
        has_reported_loss = had_reported_loss || !is_intact(*snapshot_, deferred_handle_);
      });
    }
  });
}

std::vector<std::shared_ptr<DeferredCommits::PublishedSnapshot>> DeferredCommits::list_snapshots(
    sqlite3* connection) {
  std::vector<std::shared_ptr<PublishedSnapshot>> snapshots;
  {
    const std::lock_guard guard(table_mutex);
    const auto entry = get_snapshot_table().find(connection);
    if (entry == get_snapshot_table().end()) return {};
    snapshots.assign(entry->second.begin(), entry->second.end());
  }
  // No call tells a shared cache that a connection has left it, and another can get its address.
  std::erase_if(snapshots, [&](const std::shared_ptr<PublishedSnapshot>& published) {
    const auto has_snapshot = [&](const AttachedFile& file) {
      return file.database != nullptr &&
             file.database->get_deferred_commits().published_snapshot_ == published;
    };
    return published->has_shared_cache && has_database_names() &&
           std::ranges::none_of(list_attached_files(connection, SQLITE_TXN_NONE), has_snapshot);
  });
  return snapshots;
}

void DeferredCommits::require_published_snapshot(PublishedSnapshot& published,
                                                 pagepool_commit_mode mode) {
  const std::lock_guard guard(published.mutex);
  if (published.table == nullptr) return;
  ThreadHandle handle(published.handle, mode);
  if (!verify_snapshot(*published.table, published.snapshot, handle)) throw_loss_error();
}

void DeferredCommits::require_intact_snapshots(sqlite3* connection) {
  for (const std::shared_ptr<PublishedSnapshot>& published : list_snapshots(connection))
    require_published_snapshot(*published, PAGEPOOL_COMMIT_DEFERRED);
}

void DeferredCommits::verify_attached_snapshots(pagepool_commit_mode same_server_mode,
                                                pagepool_commit_mode other_server_mode) {
  for (const std::shared_ptr<PublishedSnapshot>& other : list_snapshots(get_connection())) {
    if (other == published_snapshot_) continue;
    const bool is_same_server =
        other->handle.get_socket_path() == durable_handle_.get_socket_path();
    require_published_snapshot(*other, is_same_server ? same_server_mode : other_server_mode);
  }
}

void DeferredCommits::require_intact(Snapshot& snapshot, ThreadHandle& handle) {
  if (!is_intact(snapshot, handle)) throw_loss_error();
}

// Without a snapshot, SQLite rebuilds the index or holds a lock that excludes its reset.
void DeferredCommits::require_snapshot(ThreadHandle& handle) {
  if (!snapshot_) return require_durable_writes();
  require_intact(*snapshot_, handle);
}

void DeferredCommits::require_durable_writes() {
  Snapshot snapshot = load_snapshot();
  require_intact(snapshot, durable_handle_);
}

void DeferredCommits::record_read_page(std::span<const std::byte> page) {
  if (const auto cookie = find_schema_cookie(page)) schema_cookie_ = cookie;
}

void DeferredCommits::record_written_page(std::span<const std::byte> page) {
  const std::optional<std::uint32_t> old_cookie = schema_cookie_;
  record_read_page(page);
  has_changed_schema_ |= schema_cookie_ != old_cookie;
}

void DeferredCommits::finish_commit() {
  has_changed_schema_ = false;
  if (std::exchange(has_commit_frame_, false)) return;
  has_full_sync_ ? require_durable_snapshot() : require_intact_snapshot();
  require_intact_attached_snapshots();
}

// Once the handle has read the previous write, the library refuses this one if that is lost. The
// connections of a thread share the handle, so the refusal may also concern another database.
void DeferredCommits::write_pages(std::span<pagepool_page> pages) {
  for (int attempt_count = 1;; ++attempt_count) {
    Snapshot previous = load_snapshot();
    require_intact(previous, deferred_handle_);
    require_attached_snapshots(PAGEPOOL_COMMIT_DEFERRED);
    const int result = pagepool_write_pages(deferred_handle_->get(), pages.data(), pages.size());
    if (result == PAGEPOOL_OK) break;
    if (attempt_count == kMaxAttemptCount ||
        (result != PAGEPOOL_OUTCOME_UNKNOWN && result != PAGEPOOL_UNAVAILABLE)) {
      throw Exception(result);
    }
    const int flush_result = pagepool_flush_writes(deferred_handle_->get());
    if (flush_result == PAGEPOOL_OUTCOME_UNKNOWN) continue;
    throw_on_error(flush_result);
    if (result == PAGEPOOL_UNAVAILABLE) throw Exception(result);
  }
  const std::uint64_t write_number = table_->write_count.load() + 1;
  DeferredCommitTable::Write& write = table_->writes[write_number % 2];
  write.volume_id.store(pages.back().volume_id, std::memory_order_release);
  write.page_number.store(pages.back().page_number, std::memory_order_release);
  write.version.store(pages.back().version, std::memory_order_release);
  table_->write_count.store(write_number);
  reads_durably_ = false;
  take_snapshot();
  cached_snapshot_ = *snapshot_;
}

bool DeferredCommits::poll_for_loss() {
  Snapshot snapshot = load_snapshot();
  if (snapshot.write_number == 0) return false;
  if (is_enabled_) return !is_intact(snapshot, deferred_handle_);
  // While a lock call waits, commits change the index header, and SQLite repeats the call.
  const std::uint64_t start_epoch = durable_handle_->get_info().start_epoch;
  if (intact_start_epoch_ == start_epoch) return false;
  if (!is_intact(snapshot, durable_handle_)) return true;
  intact_start_epoch_ = start_epoch;
  return false;
}

bool DeferredCommits::has_lost_write() {
  Snapshot snapshot = load_snapshot();
  return !is_intact(snapshot, durable_handle_);
}

void DeferredCommits::forget_lost_writes() {
  table_->generation.fetch_add(1);
  raise_count(table_->durable_count, table_->write_count.load());
}

}  // namespace pagepool::sqlite
