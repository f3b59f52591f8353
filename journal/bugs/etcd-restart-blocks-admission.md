# A member that crashed while etcd restarted was never admitted

**Found by** an independent test of the fix in `deposed-primary-admits-empty-disk.md`, which caused it. With the third member dead, two intact members served nothing.

**Cause.** The survivor changed the key first, so the returning disk was unconfirmed. Its admission then needed the dead member, and only an admission confirms a disk.

**Fix.** Only a disk that is empty, or that its host witness shows to be older, needs the other members. An older copy without that witness is admitted, as it
already was if it had the primary's configuration; see `restored-etcd-two-primaries.md`.

**Test.** `test_member_that_crashes_with_etcd_is_admitted` in `tests/fault/test_group_outdated_members.py`.
