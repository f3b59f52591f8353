# A forced promotion waits if another program takes the reserve (open)

**Found by** an independent test of the fix in `forced-promotion-reuses-volume-id.md`, which caused it. On a full disk, a program that allocated all free space every 2 ms took each step
that `reserve` freed. Nobody served until space was freed. With 10 ms between its attempts, the promotion succeeded.

**Cause.** The promotion needs 32 KiB more for the catalog, and waits for that.

**Fix.** None. Serving without that entry gave a new volume the id of a lost one, which is worse. The log and `waiting_for` name the catalog. There was no time to allocate those blocks in advance.

**Test.** `test_forced_promotion_serves_if_the_reserve_gives_no_space` in `tests/fault/test_open_remainders.py`, as an expected failure.
