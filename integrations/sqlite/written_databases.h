#pragma once

#include <sqlite3ext.h>

namespace pagepool::sqlite {

// Call it in phase one of a commit. Returns whether `connection` may write several databases of
// this VFS, and certainly has no super-journal in another VFS. With one, SQLite ignores phase two's
// failures.
[[nodiscard]] bool permits_joint_commit(sqlite3* connection, bool may_have_super_journal);

}  // namespace pagepool::sqlite
