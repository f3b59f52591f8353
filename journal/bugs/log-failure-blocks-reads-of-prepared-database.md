# A log failure in a SQLite commit over two instances failed the reads of the second database

**Found by** an independent test of the fixes for SQLite.

**Symptom.** While the log of either instance could not be written, every read of the database with the prepared record gave `SQLITE_IOERR`. Nothing was lost.

**Cause.** A reader first applied or discarded the record. That needs a final decision and, for a commit, a write.

**Fix, in part.** While the deciding instance's log fails and the decision is not set, a reader in WAL mode uses the previous commit, as the deciding instance's readers do. Writers still fail, and each transaction reads the decision again.

**Open.** Two cases still fail. If the decision is set and the database's own log fails, the other database already shows the commit.
With a rollback journal, another reader could apply the record during a read, and a private WAL index needs a lock that also permits writes. Undoing the two-phase commit would split such transactions instead, which is worse. There was no time to try serving the record's pages from private memory.

**Tests.** `test_wal_reads_continue_while_the_log_of_the_deciding_instance_fails`, and `test_reads_continue_beside_a_decided_record` as an expected failure.
