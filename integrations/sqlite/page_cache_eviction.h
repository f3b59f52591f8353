#pragma once

#include <sqlite3ext.h>

namespace pagepool::sqlite {

// For a commit that has failed after SQLite recorded it in a WAL index. SQLite then keeps the
// changed pages that the commit has truncated, or all with a private index, and serves them without
// calling the VFS. Call this before SQLite rolls back: it frees the unused pages of `connection`,
// and has each database with a private index free the others on release.
void evict_failed_commit(sqlite3* connection);

}  // namespace pagepool::sqlite
