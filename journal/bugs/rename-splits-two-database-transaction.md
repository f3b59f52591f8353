# A rename split an unfinished transaction over two SQLite databases

**Found by** an independent test of the SQLite extension.

**Symptom.** A writer was killed in a commit over two databases, and one was then renamed with its journal. The other rolled back, and
the renamed one kept the uncommitted pages.

**Cause.** The first recovery did not find the renamed journal, and so deleted the super-journal, which means that the transaction has
committed.

**Fix.** A super-journal stores a hash of its databases' volume ids. A recovery deletes it only if the listed names still have those
ids. Otherwise the volume stays until an operator deletes it.

**Tests.** `test_recovery_keeps_the_super_journal_for_a_renamed_database`.
