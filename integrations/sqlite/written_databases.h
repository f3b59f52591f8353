#pragma once

#include <sqlite3ext.h>

#include <vector>

namespace pagepool::sqlite {

class DatabaseFile;

// A database of a connection that is neither temporary nor in memory.
struct AttachedFile {
  const char* name;
  DatabaseFile* database;  // Null in another VFS.
};

// Whether this version of SQLite can list a connection's databases.
[[nodiscard]] bool has_database_names();

// Returns those whose sqlite3_txn_state() is at least `min_state`. Before SQLite 3.39, which cannot
// list the names, it considers only the main database.
[[nodiscard]] std::vector<AttachedFile> list_attached_files(sqlite3* connection, int min_state);

// Whether `connection` can write a file of another VFS.
[[nodiscard]] bool has_ordinary_database(sqlite3* connection);

// Call it in phase one of `database`. It does not see the changes of an earlier WAL of this VFS,
// which has a JointCommit part, of another VFS's WAL, or of a file with journal_mode=OFF.
[[nodiscard]] bool may_change_other_databases(sqlite3* connection, const DatabaseFile& database);

// Call it before phase one. It has the same limits.
[[nodiscard]] bool may_change_ordinary_database(sqlite3* connection);

// Call it in phase one of a commit. Returns whether `connection` may write several databases of
// this VFS, and certainly does not reach phase two with a super-journal in another VFS. With one,
// SQLite ignores that phase's failures.
[[nodiscard]] bool permits_joint_commit(sqlite3* connection, bool may_have_super_journal);

}  // namespace pagepool::sqlite
