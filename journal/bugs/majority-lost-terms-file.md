# A member without its file `terms` made others discard an acknowledged write

**Found.** By an independent test of majority commits, before any release had them.

**Cause.** The member kept its id and rank, and won. Without terms it found no common LSN, so it ordered each standby to discard its whole uncommitted tail.

**Fix.** The member rebuilds its last term from the commit record, or is incomplete. A tail whose divergence is unknown is discarded only after a commit without it.

**Test.** `test_missing_term_history_discards_no_acknowledged_write` in `tests/fault/test_majority_data_loss.py`.
