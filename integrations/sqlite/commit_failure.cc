#include "sqlite/commit_failure.h"

#include <new>

#include "sqlite/sqlite_error.h"

namespace pagepool::sqlite {
namespace {

int create_failing_table(sqlite3* connection, void* /*context*/, int /*argument_count*/,
                         const char* const* /*arguments*/, sqlite3_vtab** table,
                         char** /*error_message*/) {
  const int result = sqlite3_declare_vtab(connection, "CREATE TABLE failure (unused)");
  if (result != SQLITE_OK) return result;
  *table = new (std::nothrow) sqlite3_vtab{};
  return *table != nullptr ? SQLITE_OK : SQLITE_NOMEM;
}

int delete_failing_table(sqlite3_vtab* table) {
  delete table;
  return SQLITE_OK;
}

// With different xCreate and xConnect, the name of the module is not that of a table.
constexpr sqlite3_module kFailingModule = {
    .iVersion = 1,
    .xCreate = create_failing_table,
    .xConnect = [](auto... arguments) { return create_failing_table(arguments...); },
    .xBestIndex = [](sqlite3_vtab*, sqlite3_index_info*) { return SQLITE_IOERR; },
    .xDisconnect = delete_failing_table,
    .xDestroy = delete_failing_table,
    .xSync = [](sqlite3_vtab*) { return SQLITE_IOERR; },
};

}  // namespace

// A commit calls xSync of each virtual table that its transaction has created, and its rollback
// removes that table.
void fail_next_commit(sqlite3* connection) {
  constexpr const char* kStatement =
      "CREATE VIRTUAL TABLE IF NOT EXISTS temp.pagepool_failure USING pagepool_failure";
  if (sqlite3_create_module(connection, "pagepool_failure", &kFailingModule, nullptr) !=
          SQLITE_OK ||
      sqlite3_exec(connection, kStatement, nullptr, nullptr, nullptr) != SQLITE_OK) {
    sqlite3_exec(connection, "ROLLBACK", nullptr, nullptr, nullptr);
  }
}

}  // namespace pagepool::sqlite
