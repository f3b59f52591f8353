# A stuck allocation of spare space stopped all writes

**Found by.** A review of the checkpointer.

**How it showed.** While the first `fallocate` of `spare` hung, the log filled.

**Cause.** A round that may spill waited without a bound to learn whether there is spare space.

**Fix.** Without runs, it goes in place after 500 ms, once the log is half full. It still waits for a predecessor's lock on the
spare files.

**Test.** `test_writes_continue_beside_a_stuck_allocation_of_spare_space` in `tests/fault/test_stuck_checkpoint_write.py`.
