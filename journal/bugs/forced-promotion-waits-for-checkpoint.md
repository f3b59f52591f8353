# A forced promotion waits for a checkpoint (partly fixed)

**Found by** an independent test of the fix in `force-repeats-versions.md`, which caused it. With 16 MB of dirty pages and a disk of 1 MiB/s,
`promote --force` ended with `UNKNOWN` after 8 s, and the member served after 16.7 s. With failing writes to its pages files nobody served, even after the
old primary had returned. No data was lost.

**Cause.** The log can move to the new LSN only when everything is checkpointed. The forced member is the only one in sync, so it cannot resign in favour of another.

**Fix.** A member that provably has every acknowledged write, such as the running survivor of a group of two, omits the move. The ordinary gap of a term
covers the uncommitted versions. After a crash the proof is gone, and the next term moves the log.

Still open for a member that may lack writes. A version is a position in the log's ring, whose tail and head cannot be more than a lap apart. Serving
without the move would repeat versions.

**Test.** `tests/fault/test_group_forced_checkpoint.py`; the second case is an expected failure.
