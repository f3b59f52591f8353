#pragma once

#include <sqlite3ext.h>

namespace pagepool::sqlite {

// Makes the COMMIT of the open transaction of `connection` fail with SQLITE_IOERR and roll back,
// even if that statement has already started. If the connection may not write a temporary table, as
// with PRAGMA query_only, this rolls back at once, and the COMMIT fails with SQLITE_ERROR.
void fail_next_commit(sqlite3* connection);

}  // namespace pagepool::sqlite
