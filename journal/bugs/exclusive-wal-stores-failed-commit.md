# A SQLite commit that had failed took effect later

**Found by** an independent test of the SQLite extension.

**Symptom.** With `locking_mode=EXCLUSIVE` in WAL mode, a commit got `SQLITE_FULL`. Later commits failed too, and after a checkpoint
the next process found one of them.

**Cause.** A failed flush kept its pages, and only a lock call discarded them. SQLite makes none in that mode. The database's own pages
had the same fault with `journal_mode=OFF`.

**Fix.** Any failed write, truncation or sync of the database or the WAL discards that file's buffered changes, since SQLite then gives
up the transaction. Reserving space before buffering was rejected, because it covers only a full disk.

**Tests.** `test_exclusive_connection_discards_a_commit_that_found_the_disk_full`.
