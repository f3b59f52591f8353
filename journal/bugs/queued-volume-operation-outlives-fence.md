# A queued volume operation ran after a failover and a failback

**Found by** an independent test of the fix for fences in a group.

**Symptom.** A truncation waited behind a slow allocation. Its client fenced it on the next primary and wrote pages, which the truncation erased after the failback.

**Cause.** The connection's lock epoch was checked only before the submission.

**Fix.** Each write and volume operation of a RESP connection, and each volume operation of a handle, carries the epoch. The wal_writer checks it when it orders the record, and rejects an older one with `READONLY`.

**Test.** `test_volume_operations_do_not_outlive_another_primary`.
