# Versions repeated after a forced promotion

**Found by** independent tests of failover and catch-up. An old `IFVERSION` matched a page that was written after the promotion.

**Cause.** The term skipped only the LSNs of deferred writes, not the acknowledged ones that the member lacked.

**Fix.** Unless the member provably has every write, a forced term is stored with the LSN that `restore` would choose from the date. The member then completes a checkpoint and moves its log there. Moving first would
give an old term the highest rank after a crash, and empty batches would take years. The promotion waits for that checkpoint, and returning members compare
page versions.

**Test.** `test_forced_promotion_repeats_no_version` in `tests/fault/test_group_outdated_members.py`.
