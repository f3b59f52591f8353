# A handle reported a loss that had not happened

**Found by** an independent test of the library.

**Symptom.** After a `fork` or a thread's exit with unflushed deferred writes, and a restart, writes failed and the flush returned `OUTCOME_UNKNOWN`.

**Cause.** The handle no longer had the memory of the start that could confirm its versions.

**Fix.** After a thread's exit the handle keeps that mapping while it has such versions. For a child, the next start copies the final committed and discarded LSNs to `DIR/starts`.
The recovered LSN alone would confirm versions that a log failure had discarded. A child still reports a possible loss if a crash preceded the commit, or the next start has another layout.

**Test.** `test_inherited_deferred_write_is_confirmed_after_a_restart`.
