# A forked child deleted its parent's SQLite journal

**Found by** a review of the SQLite extension.

**Symptom.** A child of `fork` set `locking_mode=NORMAL` on an inherited exclusive connection while its parent was in a large
transaction. The parent's rollback then left 8,172 of 14,000 rows changed.

**Cause.** Leaving that mode deletes the journal, and `xDelete` did not know that the connection was inherited.

**Fix.** `xDelete` finds its connection by the address of the path. It refuses an inherited one, as the file controls that store a
commit now do too.

**Tests.** `test_child_with_an_inherited_exclusive_connection_keeps_the_journal`.
