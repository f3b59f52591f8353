# A commit over a pagepool database and an ordinary file was accepted

**Found by** an independent test of the SQLite extension.

**Symptom.** The manual says that such a commit is refused. In the modes `WAL` and `MEMORY` it succeeds, and a kill leaves it in one database. Release 0.4.0 behaves the same.

**Cause.** Only the paths in a super-journal are checked. No write is atomic over both kinds of file.

**Not fixed.** A refusal was built and undone twice. It read the header of each write-locked ordinary file's rollback journal before the pagepool database was stored. The first version also refused `PRAGMA journal_mode = WAL`, and
`BEGIN IMMEDIATE` beside an empty file. The second exempted those, but an independent test found three programs that work with 0.4.0 and failed with it, without any fault:

- A transaction whose change to one of the files was undone by a failed statement or a savepoint. The journal stays, and the VFS cannot see the other file's pages.
- `PRAGMA optimize` in recent versions of SQLite, which analyzes all databases in one transaction.
- A transaction that first writes an ordinary file in WAL mode. That has committed before the VFS gets its first call, so the refusal itself split the transaction.

An ordinary file in the mode `WAL` or `OFF` shows no change before its own commit either. Refusing every write lock on one would fail each `BEGIN IMMEDIATE` beside it.

**Tests.** `test_commit_is_refused_if_it_also_changes_an_ordinary_file`, as an expected failure, and `test_write_lock_on_an_unchanged_ordinary_file_refuses_no_commit`.
