# A commit over a pagepool database and an ordinary file was accepted

**Found by** an independent test of the SQLite extension.

**Symptom.** The manual says that such a commit is refused. In the modes `WAL` and `MEMORY` it succeeds, and a kill leaves it in one database. Release 0.4.0 behaves the same.

**Cause.** Only the paths in a super-journal are checked. No write is atomic over both kinds of file.

**Fix, in part.** Before it stores a commit, the VFS reads the header of each write-locked ordinary file's rollback journal, which exists from that file's first change. Such a file can still be rolled back.
A first attempt refused too much, so two changes do not count: `PRAGMA journal_mode = WAL`, which changes all databases in one transaction, and the first transaction of an empty file, which `BEGIN IMMEDIATE` alone causes.
Outside WAL mode, a new change counter tells a commit from a rollback.

**Cost.** A program that relied on such commits, against the manual, now gets `SQLITE_IOERR`.

**Not fixed.** An ordinary file in WAL mode that precedes the pagepool database has committed before the VFS gets its first call, so a refusal would itself split the transaction. One that follows, or has the mode `OFF`,
shows no change before its own commit. Refusing every write lock on such a file would fail each `BEGIN IMMEDIATE` beside it.

A commit is also accepted if either file was empty, with `locking_mode=EXCLUSIVE` outside WAL mode, where SQLite does not always raise the counter, and before SQLite 3.39, which cannot list the databases. So is one to a shared
cache that several connections have used, because SQLite could release its mutex in mid-commit to take that of the ordinary file.

**Tests.** `test_commit_is_refused_if_it_also_changes_an_ordinary_file`, with an expected failure for an ordinary file in WAL mode, and `test_write_lock_on_an_unchanged_ordinary_file_refuses_no_commit`.
