# A forced promotion waits for a checkpoint (open)

**Found by** an independent test of the fix in `bug-force-repeats-versions.md`, which caused it. With 16 MB of dirty pages and a disk of 1 MiB/s,
`promote --force` ended with `UNKNOWN` after 8 s, and the member served after 16.7 s. With failing writes to its pages files nobody served, even after the
old primary had returned. No data was lost.

**Cause.** The log can move to the new LSN only when everything is checkpointed. The forced member is the only one in sync, so it cannot resign in favour of another.

**Fix.** None yet; the message now names the checkpoint and includes the loss report. Serving without the move was rejected, because versions would repeat.
A member that provably has every write could omit it, but that proof would have to outlast a crash.

**Test.** `tests/fault/test_group_forced_checkpoint.py`, as an expected failure.
