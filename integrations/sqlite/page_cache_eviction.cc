#include "sqlite/page_cache_eviction.h"

#include "sqlite/database_file.h"
#include "sqlite/written_databases.h"

namespace pagepool::sqlite {
namespace {

// SQLite applies this pragma while it compiles it. No statement may run, because its end would
// commit or roll back. So the column limit makes the loading of a schema fail before its query.
void disable_page_cache(sqlite3* connection, const char* name) {
  char* const text = sqlite3_mprintf("PRAGMA \"%w\".cache_size = 0", name);
  if (text == nullptr) return;
  const int column_limit = sqlite3_limit(connection, SQLITE_LIMIT_COLUMN, 1);
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(connection, text, -1, &statement, nullptr);
  sqlite3_finalize(statement);
  sqlite3_limit(connection, SQLITE_LIMIT_COLUMN, column_limit);
  sqlite3_free(text);
}

}  // namespace

void evict_failed_commit(sqlite3* connection) {
  // A connection that is being closed has no transaction.
  if (sqlite3_txn_state(connection, nullptr) != SQLITE_TXN_WRITE) return;
  sqlite3_db_release_memory(connection);
  for (const AttachedFile& file : list_attached_files(connection, SQLITE_TXN_WRITE)) {
    if (file.database != nullptr && file.database->has_failed_private_commit())
      disable_page_cache(connection, file.name);
  }
}

}  // namespace pagepool::sqlite
