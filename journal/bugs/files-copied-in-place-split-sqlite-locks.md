# Files that were copied in place split SQLite's locks

**Found by** an independent test of the SQLite extension.

**Symptom.** A stopped server's files were extracted over themselves with `tar`. An old and a new connection then both committed, and
one commit was lost.

**Cause.** The locks are on the inode of the database's volume file. A copy was detected only by the directory, which `tar` keeps.

**Fix.** Once per start of the server, a connection compares its locked inode with the current file before its next lock, read or
write, and fails if they differ. One write that is already waiting for that start is not checked.

**Second fix.** The [locks of the library](../decisions/library-locks.md) are on no file, so the old connection keeps its lock and continues.

**Tests.** `test_lock_holds_after_the_volume_files_are_replaced`.
