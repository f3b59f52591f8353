# A write was refused for following a lost write that was itself

**Found by.** The simulation, in about one of 7,000 seeds.

**How it showed.** After a kill of the wal_writer, a library write failed with "an earlier write of this handle may be lost", although none was.

**Cause.** The wal_writer marked a rejected write as lost in its channel before it had recorded the batch. The successor validated the same
write again, and found the mark.

**Fix.** The mark stays in the wal_writer's own memory until the write completes. A successor derives it from the recorded batches.

**Test.** The simulation's check of refused writes in `tests/simulation/library_client.cc`.
