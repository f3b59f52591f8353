# Under an open cursor, an ordinary file got rows of a deferred commit that was then lost

**Symptom.** A connection with an ordinary attached file kept a cursor open, made a deferred commit, and copied its rows to that file. They stayed there after the commit was lost.

**Cause.** Such a connection waited for durability only when it took a snapshot or read a page, and the cursor kept both the snapshot and the cache.

**Fix.** A connection that must read durable commits also writes them.

**Test.** `test_ordinary_file_gets_no_row_of_a_commit_that_is_then_lost`.
