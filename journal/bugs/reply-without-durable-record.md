# A reply could lack its commit record or its host witness

**Found by.** The simulation's check of both records at each publication.

**How it showed.** Only with a second fault, such as damage to the last batch or a rollback after a power loss.

**Cause.** A successor publishes the batches that its predecessor had made durable, but it also writes them again. Its commit record for the
first could overwrite the only slot that named the last. And a new copy of the witness starts at the acknowledged LSN, but the syncs of the
previous copy, finished or in flight, counted for it.

**Fix.** A successor's records start at the end of those batches. A flush counts only for the copy that was current at its start.

**Test.** The mutants `successor_lowers_the_commit_record` and `flush_covers_a_later_witness_file` in `tests/simulation/run_mutants.py`.
