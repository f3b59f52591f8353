# At a thread limit, a third dead process is not replaced

**Found by** a review of the stated limits.

**Symptom.** With both spares used and `fork` failing, writes wait after the death of the wal_writer.

**Cause.** No process can be created.

**Fix.** Open. A dead process frees its own threads, so with `pids.max` at the instance's usage, eight wal_writers in a row were each replaced within 20 ms. The case needs a limit below the usage, or another
program that takes the freed threads. Then the instance has a finite set of processes and each kill removes one, so more spares, or workers that take over a service, only move the limit. Running the role inside the supervisor would let its next crash end the instance. Nothing is lost, and the role returns once `fork` succeeds.

**Test.** `test_wal_writer_is_replaced_without_a_spare_or_a_fork`, an expected failure.
