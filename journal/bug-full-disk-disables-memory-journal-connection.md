# A full disk disables an exclusive connection with a memory journal

**Found by** an independent test of the fixes for SQLite. Release 0.4.0 does not have this fault.

**Symptom.** With `journal_mode=MEMORY` and `locking_mode=EXCLUSIVE`, a transaction of over 1,023 pool pages fills the disk after its first spill. Every later statement of
that connection gets `SQLITE_IOERR`, also once there is space. Nothing is lost, and a new connection rolls the transaction back.

**Cause.** After the failure, `require_recovered_database` refuses all I/O until SQLite has played the spill journal back. An exclusive connection keeps its lock and its
memory journal, so it never looks for the stored one.

**Not fixed.** The extension would have to play its spill journal back itself. That has not been tried. Lifting the refusal alone would show half of a transaction with
`journal_mode=OFF`.

**Test.** `test_exclusive_connection_with_a_memory_journal_survives_a_full_disk`, as an expected failure.
