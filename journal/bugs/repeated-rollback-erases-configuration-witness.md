# A start with an older disk lowered the witness of the configuration

**Found by** an independent test of the fix in `witness-misses-idle-rollback.md`. With `--min-copies 1` and a restored etcd, an idle member refused one copy of its disk, and then served old pages from a later one.

**Cause.** Each start replaced that witness with the number on its own disk.

**Fix.** The witness keeps the highest number in its second field, which nothing lowers. It vouches for no disk below that.

**Test.** `test_start_with_an_older_disk_does_not_lower_the_configuration_witness` in `tests/fault/test_group_metadata_faults.py`.
