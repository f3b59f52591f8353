# WATCH missed a rename that was visible but not yet answered

**Found by** a review of the code, and then reproduced with a delayed checkpointer: a client read a page under the new name, and its `EXEC` succeeded.

**Cause.** The wal_writer publishes the name, and the checkpointer counts the rename afterwards.

**Fix.** A transaction with watched pages waits while a rename is in progress. Counting earlier was rejected: a `WATCH` can come between the count and the new name.

**Test.** `tests/fault/test_watch_during_rename.py`.
