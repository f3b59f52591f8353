# A commit over a pagepool database and an ordinary file was accepted

**Found by** an independent test of the SQLite extension.

**Symptom.** The manual says that such a commit is refused. In the modes `WAL` and `MEMORY` it succeeds, and a kill leaves it in one database. Release 0.4.0 behaves the same.

**Cause.** Only the paths in a super-journal are checked. No write is atomic over both kinds of file.

**Not fixed.** A refusal was built and undone. It read the header of each write-locked ordinary file's rollback journal, since `BEGIN IMMEDIATE` locks every database. That also refused programs which
write no data to both: `PRAGMA journal_mode = WAL` changes all databases in one transaction, and `BEGIN IMMEDIATE` initializes an empty file. It could not see the changes of a file in the
mode `WAL` or `OFF` either.

**Test.** `test_wal_commit_is_refused_if_it_also_changes_an_ordinary_file`, as an expected failure.
