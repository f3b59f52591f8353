# Two in-sync members waited for a removed one after ordinary crashes

**Found by** an independent test of the fix in `empty-member-confirms-old-key.md`, which caused it. A standby crashed just before the primary removed the
other one, and then the primary crashed.

**Cause.** The standby's disk lacked the last configuration, like an old one, so every member was required in case the key had been restored.

**Fix.** The file `group` has the date of its last confirmation. If etcd has run since before then, the in-sync members suffice. If etcd has restarted too, they
still wait: an old disk with a restored key looks the same.

**Test.** `OutdatedMemberTest.InSyncMembersRestartAlthoughOneHasMissedARemoval`.
