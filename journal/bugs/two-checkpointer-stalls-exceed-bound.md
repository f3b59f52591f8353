# Two stalls of the checkpointer delayed a write beyond 2 s

**Found by** the simulation, after other changes had shifted its schedules.

**Symptom.** A checkpointer and its successor each hung in a page fault, and a request took 2.03 s.

**Cause.** The watchdog shortens the timeout after a first stall only for workers and the wal_writer, although writes also wait for the checkpointer while the log fills.

**Fix.** The checkpointer counts as part of a request's path while requests wait for it.

**Test.** `WatchdogTest.TwoStallsOfAnAwaitedCheckpointerShareOneTimeout`.
