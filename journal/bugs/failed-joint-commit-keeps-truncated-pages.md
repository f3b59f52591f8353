# A failed SQLite commit over two databases corrupted one with auto_vacuum

**Found by** an independent test of the clients. No release has it.

**Symptom.** A transaction shrank a database in WAL mode, and its commit failed in a second database. The connection then missed committed rows, and its later writes stored the damaged pages.

**Cause.** SQLite writes no frames for changed pages beyond the new size, but marks them clean in phase one. When the VFS undid that phase, SQLite's rollback evicted only the pages with frames. The following rebuild of the index
hid this, except with an empty WAL, an open cursor or `locking_mode=EXCLUSIVE`.

**Fix.** Whenever the VFS undoes the phase one of a WAL, it calls `sqlite3_db_release_memory`. No cursor refers to a truncated page, so that frees all of them.

**Cost.** The connection's cache is empty after such a failure.

**Test.** `test_failed_commit_leaves_no_truncated_page_in_the_cache`.
