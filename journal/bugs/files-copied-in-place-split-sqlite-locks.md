# Files that were copied in place split SQLite's locks

**Found by** an independent test of the SQLite extension.

**Symptom.** A stopped server's files were extracted over themselves with `tar`. An old and a new connection then both committed, and
one commit was lost.

**Cause.** The locks are on the inode of the database's volume file. A copy was detected only by the directory, which `tar` keeps.

**Fix.** Once per start of the server, a connection compares its locked inode with the current file before its next lock, read or
write, and fails if they differ. One write that is already waiting for that start is not checked.

**Tests.** `test_connection_fails_after_its_locked_file_is_replaced`.
