# A started copy decided the writes in flight of its original

**Found by** a review of the restart, and then reproduced.

**Symptom.** The original crashed after logging a write, and was moved to another parent directory. An older copy was started, and then the original. The write completed
with `UNAVAILABLE`, which means no effect, although the original had it.

**Cause.** The copy's `segment` file names the original's memory, where a start reports the end of its log. It was ignored only if the original could be found.

**Fix.** It is ignored in every directory but the one that the log records. A directory that moves to another file system after a crash therefore starts with an empty cache.

**Test.** `test_started_copy_does_not_decide_the_writes_of_a_moved_original`.
