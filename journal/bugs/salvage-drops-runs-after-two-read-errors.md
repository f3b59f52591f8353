# Two transient read errors made `salvage` discard intact sorted runs

**Found by** an independent test of the offline commands. `salvage` exited with 0, and 2,731 checkpointed pages then read as zeros.

**Cause.** Each of an index's two copies was read once. A lost index loses its run and all older ones, and `salvage` then empties the spare files.

**Fix.** Each copy is read up to 8 times, after an error and after a mismatch, by every reader. If the errors persist, `salvage` changes nothing without an option that accepts damage.

**Test.** `test_salvage_repeats_the_read_of_an_index` in tests/fault/test_sorted_runs.py.
