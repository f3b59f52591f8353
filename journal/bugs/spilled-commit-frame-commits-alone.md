# A spill let one WAL of a joint commit take effect alone

**Found by** an independent test of the fixes for SQLite.

**Symptom.** The first database nearly filled the joint write, the second outgrew one write within its commit frame, and the writer was killed. Only the second had committed.

**Cause.** The joint write relies on keeping the commit frame's header back, and the spill had already stored it.

**Fix.** A WAL spills before that header, unless the whole frame still fits.

**Test.** `test_spill_does_not_store_the_header_of_a_commit_frame`.
