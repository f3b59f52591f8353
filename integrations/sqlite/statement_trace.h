#pragma once

#include <sqlite3ext.h>

// The COMMIT of a transaction without a write lock calls no VFS method that can fail, and with
// locking_mode=EXCLUSIVE or an open cursor no method at all. So a trace callback tests for lost
// deferred commits when that statement starts.

namespace pagepool::sqlite {

// An entry point for sqlite3_auto_extension(). A connection has only one trace callback, so this
// takes it before the application can, and only if the main database has commit=deferred or no
// file.
int install_statement_trace(sqlite3* connection, char** error_message,
                            const sqlite3_api_routines* api);

// Whether that callback saw the start of the statement that this thread is running in `connection`.
// The application may have replaced it.
[[nodiscard]] bool is_in_traced_statement(sqlite3* connection);

// False while SQLite only reads the schema, whose snapshot no transaction continues.
[[nodiscard]] bool has_running_statement(sqlite3* connection);

}  // namespace pagepool::sqlite
