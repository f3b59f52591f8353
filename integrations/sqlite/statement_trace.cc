#include "sqlite/statement_trace.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "sqlite/commit_failure.h"
#include "sqlite/deferred_commits.h"
#include "sqlite/file_path.h"
#include "sqlite/sqlite_error.h"
#include "sqlite/written_databases.h"

namespace pagepool::sqlite {
namespace {

struct TracedStatement {
  sqlite3* connection = nullptr;
  sqlite3_stmt* statement = nullptr;
};

// Empty whenever the application has control, and can therefore replace the callback.
constinit thread_local TracedStatement traced_statement;

// Skips white space, a byte order mark, empty statements and comments.
std::string_view skip_to_first_keyword(std::string_view sql) {
  const auto skip_comment = [&](std::string_view terminator) {
    const std::size_t index = sql.find(terminator, 2);
    sql.remove_prefix(index == std::string_view::npos ? sql.size() : index + terminator.size());
  };
  while (true) {
    sql.remove_prefix(std::min(sql.find_first_not_of(" \t\n\v\f\r;\xef\xbb\xbf"), sql.size()));
    if (sql.starts_with("--")) {
      skip_comment("\n");
    } else if (sql.starts_with("/*")) {
      skip_comment("*/");
    } else {
      return sql;
    }
  }
}

// No other statement has a keyword with one of these prefixes at its start.
bool is_commit_statement(sqlite3_stmt* statement) {
  if (sqlite3_stmt_readonly(statement) == 0 || sqlite3_column_count(statement) != 0) return false;
  const std::string_view sql = skip_to_first_keyword(sqlite3_sql(statement));
  return std::ranges::any_of(
      std::to_array<std::string_view>({"COMMIT", "END", "RELEASE"}), [&](std::string_view keyword) {
        return sqlite3_strnicmp(sql.data(), keyword.data(), static_cast<int>(keyword.size())) == 0;
      });
}

// With a write lock, phase two makes the same test, and can return SQLITE_IOERR.
void check_commit_statement(sqlite3* connection) {
  const int result = convert_exceptions(SQLITE_IOERR, [&] {
    if (std::ranges::all_of(list_attached_files(connection, SQLITE_TXN_WRITE),
                            [](const AttachedFile& file) { return file.database == nullptr; })) {
      DeferredCommits::require_intact_snapshots(connection);
    }
    return SQLITE_OK;
  });
  if (result != SQLITE_OK) fail_next_commit(connection);
}

int handle_trace_event(unsigned event, void* context, void* subject, void* detail) {
  auto* const connection = static_cast<sqlite3*>(context);
  auto* const statement = static_cast<sqlite3_stmt*>(subject);
  if (event != SQLITE_TRACE_STMT) {
    if (traced_statement.statement == statement) traced_statement = {};
    return 0;
  }
  // A trigger or a nested statement has another text, and runs within the traced one.
  if (detail == sqlite3_sql(statement)) traced_statement = {connection, statement};
  if (sqlite3_get_autocommit(connection) == 0 && is_commit_statement(statement))
    check_commit_statement(connection);
  return 0;
}

}  // namespace

int install_statement_trace(sqlite3* connection, char** /*error_message*/,
                            const sqlite3_api_routines* /*api*/) {
  const char* const path = sqlite3_db_filename(connection, "main");
  if (path != nullptr && *path != '\0' && !is_deferred_path(path)) return SQLITE_OK;
  return sqlite3_trace_v2(connection, SQLITE_TRACE_STMT | SQLITE_TRACE_ROW | SQLITE_TRACE_PROFILE,
                          handle_trace_event, connection);
}

bool is_in_traced_statement(sqlite3* connection) {
  return connection != nullptr && traced_statement.connection == connection;
}

bool has_running_statement(sqlite3* connection) {
  if (connection == nullptr) return true;
  for (sqlite3_stmt* statement = sqlite3_next_stmt(connection, nullptr); statement != nullptr;
       statement = sqlite3_next_stmt(connection, statement)) {
    if (sqlite3_stmt_busy(statement) != 0) return true;
  }
  return false;
}

}  // namespace pagepool::sqlite
