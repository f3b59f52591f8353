# A former primary with a longer log could not replace a stalled standby

**Found by** an independent test of groups. No write was answered beside two healthy members.

**Cause.** As in `longer-diverged-log-blocks-copy.md`, but that fix waited for the end of the lease, which a standby with a stalled disk renews.

**Fix.** The primary also begins a new term if the skip is pending, an in-sync standby has lagged for 2 s, and another member follows.

**Test.** `test_former_primary_with_a_longer_log_replaces_a_stalled_standby` in `tests/fault/test_group_stalled_members.py`.
