#include "sqlite/written_databases.h"

#include "sqlite/database_file.h"
#include "sqlite/file_path.h"

namespace pagepool::sqlite {

// SQLite opens a super-journal through the VFS of the main database, unless that has no path, and
// only for two databases with journal files.
bool permits_joint_commit(sqlite3* connection, bool may_have_super_journal) {
  constexpr int kFirstVersionWithDatabaseNames = 3'039'000;
  const char* const main_path = sqlite3_db_filename(connection, "main");
  if (main_path == nullptr) return false;  // The connection is being closed.
  const bool may_use_other_vfs =
      may_have_super_journal && *main_path != '\0' && !is_full_path(main_path);
  if (sqlite3_libversion_number() < kFirstVersionWithDatabaseNames) return !may_use_other_vfs;
  int own_count = 0;
  int max_journal_count = 0;
  for (int index = 0; const char* const name = sqlite3_db_name(connection, index); ++index) {
    if (sqlite3_txn_state(connection, name) != SQLITE_TXN_WRITE) continue;
    const char* const path = sqlite3_db_filename(connection, name);
    if (*path == '\0') continue;
    const DatabaseFile* const database = OwnedPath::find_database(sqlite3_filename_wal(path));
    if (database != nullptr) ++own_count;
    if (database == nullptr || !database->is_in_wal_mode()) ++max_journal_count;
  }
  return own_count > 1 && (!may_use_other_vfs || max_journal_count < 2);
}

}  // namespace pagepool::sqlite
