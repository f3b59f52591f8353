# A lost write was confirmed after the end of the log had moved

**Found by** an independent test of the library.

**Symptom.** After a crash, a smaller `--wal-size` or several `volume adopt` made a lost write return `OK`.

**Cause.** Both move the end of the log. The start reported that end with checksum 0, which the library took as a match for any batch that ended there.

**Fix.** The checksum must match. That alone would make such outcomes unknown, so the first recovery also stores the real end in `DIR/starts`, and the start reports that one.

**Test.** `test_write_gets_its_outcome_although_the_log_end_has_moved`.
