# A deleted volume kept a new member from joining

**Found.** By an independent test of catch-up. After the 17th volume was deleted, the checkpointer of an empty member aborted
every second, and its next start failed.

**Cause.** The copy logs the primary's free entries, for which no catalog entry was reserved.

**Fix.** A record reserves its entry unless it shrinks or deletes an existing volume.

**Test.** `test_new_member_gets_a_free_entry_beyond_its_catalog` in `tests/fault/test_group_copies.py`.
