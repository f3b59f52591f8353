# A log failure fails the reads of a SQLite database with a hot journal

**Found by** an independent test of the SQLite extension.

**Symptom.** The log failed during a commit that had stored its journal. Every read of that database then gave `SQLITE_IOERR` until the log worked again. Nothing was lost.

**Cause.** SQLite rolls a hot journal back before it reads, and that needs writes.

**Not fixed, and not attempted.** Each connection would have to keep the restored pages in private memory, and report a rollback that the disk does not have. There was no time for that.

**Test.** `test_reads_continue_beside_a_hot_journal`, as an expected failure.
