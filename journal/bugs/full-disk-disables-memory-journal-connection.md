# A full disk disabled an exclusive connection with a memory journal

**Found by** an independent test of the fixes for SQLite. Release 0.4.0 does not have this fault.

**Symptom.** With `journal_mode=MEMORY` and `locking_mode=EXCLUSIVE`, or with `OFF`, a transaction of over 1,023 pool pages filled the disk after its first spill. Every later
statement of that connection got `SQLITE_IOERR`, also once there was space. Nothing was lost.

**Cause.** After the failure, the VFS refused all I/O until SQLite had played the spill journal back. An exclusive connection never looks for it, and one with `OFF` ignores it.

**Fix.** The VFS plays its own spill journal back, before its next I/O or when it releases the lock. It fences first, since the journal's deletion may be undecided.

**Test.** `test_connection_without_a_journal_file_survives_a_full_disk`.
