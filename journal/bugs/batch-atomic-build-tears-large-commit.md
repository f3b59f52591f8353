# A killed SQLite writer left half of a large transaction

**Found by** an independent test of the SQLite extension.

**Symptom.** With a SQLite built with `SQLITE_ENABLE_BATCH_ATOMIC_WRITE` and `synchronous=OFF`, a kill left a part of a commit of over
1,023 pool pages. The journal modes `MEMORY` and `OFF` did the same with every build.

**Cause.** SQLite has no journal file in these cases, and the VFS stored a part of the transaction regardless.

**Fix.** Before it stores a part without a journal, the VFS writes one itself, in SQLite's format, from the stored pages. Deleting it
is the commit point. Such transactions now write their original pages too, and need the space. SQLite ignores hot journals with
`journal_mode=OFF`, so such a connection gets `SQLITE_IOERR` instead of the partial transaction, until any other has rolled it back.
Not advertising `SQLITE_IOCAP_BATCH_ATOMIC` would have fixed only the first case.

**Tests.** `test_large_transaction_is_atomic_without_a_journal_file`. Debian's SQLite lacks the build option, so the test reaches that
code through the two journal modes.
