# A SQLite connection kept outdated pages when it left WAL mode

**Found by** a random load that switches journal modes, which corrupted three databases. The same load corrupted an ordinary file without any fault.

**Symptom.** A connection reads, another commits and closes, and the first sets `journal_mode=DELETE`. It then returns the old rows, and its next commit writes old pages back.

**Cause.** A fault of SQLite, seen in 3.40.1 and 3.54.1. The closing checkpoint does not empty the page cache, and a rollback journal mode validates that cache only by the
change counter in the database header, which most commits in WAL mode leave alone.

**Fix.** After SQLite has closed a WAL, the VFS inverts the result of that validation's next read, so SQLite empties its cache.

**Test.** `test_connection_that_leaves_wal_mode_sees_the_commits_of_others`.
