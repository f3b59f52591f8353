# Beside an ordinary main database, a commit of one pagepool database was refused

**Found by** a search for commits that a kill splits although stock SQLite keeps them whole. There is none: SQLite's guarantee needs a rollback journal in each changed database, and the first pagepool journal refuses
an ordinary super-journal before anything is stored. The splits in the known issues all need the mode `WAL`, `MEMORY` or `OFF`.

**Symptom.** With default journal modes, `BEGIN IMMEDIATE`, an update of one attached pagepool database and `COMMIT` failed with `SQLITE_IOERR`. The message blamed a write to the ordinary file, also when two pagepool databases had changed.

**Cause.** SQLite writes a super-journal for two write locks, whether or not both databases change.

**Fix.** The database reads the journal headers of the other write-locked databases. If none shows a change, it omits the super-journal's record and commits in phase one, where SQLite still reports a failure.
The first page that the write lock gives an empty main database is no change. A later database with `journal_mode=OFF` shows nothing, and commits separately, as in stock SQLite.

A pagepool super-journal likewise omits an ordinary file whose journal shows no change.

**Still refused.** SQLite ignores errors of phase two here, so a database must decide in its own phase one. A later pagepool database in WAL mode gets no call before that, and none at all if it is unchanged;
a split would be worse than the refusal. The write lock gives an empty attached database its first page, and its journal does not tell that from a change. `test_no_write_lock_refuses_a_commit_of_one_database`
has both as expected failures. With a pagepool main database, a changed ordinary file would get the path of a super-journal that its own recovery cannot find.

**Rejected.** A joint write in phase two would cover every mode, if `SQLITE_NOMEM` from a nested statement reported its failure. But `sqlite3_interrupt` or an authorizer stops that statement, and the failed commit would then succeed.

**Tests.** `test_write_locks_beside_an_ordinary_main_database_refuse_no_commit_of_one_database` and its neighbors in `tests/e2e/test_sqlite_joint_commit.py`.
