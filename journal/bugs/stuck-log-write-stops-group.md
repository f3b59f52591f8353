# One stuck log write stopped a group

**Found by** a test of the recorded limits. One write of the primary took 30 s, and clients waited once they had written a lap of the log.

**Cause.** Members cannot skip log blocks, and the primary kept its term.

**Fix.** A primary whose writes have waited 300 ms for space behind such a write hands the group over, as in `promote`. That needs `--min-copies` other members.
A group that needs the stuck member still waits for its disk. Skipping blocks on all members needs a new replication message, which was not attempted for lack of time.

**Test.** `test_primary_with_a_stuck_log_write_is_replaced` and, as an expected failure, `test_stuck_log_write_of_a_needed_member_blocks_no_write` in `tests/fault/test_group_role_changes.py`.
