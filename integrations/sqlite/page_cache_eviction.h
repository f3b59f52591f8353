#pragma once

#include <sqlite3ext.h>

namespace pagepool::sqlite {

// For a commit that has failed after SQLite recorded it in a private WAL index. SQLite then keeps
// the commit's pages, and serves them without calling the VFS. Call this before SQLite rolls back:
// it frees the unused pages of `connection`, and has each such database free the others on release.
void evict_failed_commit(sqlite3* connection);

}  // namespace pagepool::sqlite
