# Another instance at the same socket path rolled back half of a SQLite commit

**Found by** an independent test of the clients. No release has it.

**Symptom.** A writer was killed after the decision, and a new instance took the first one's socket path. The next read of the second database discarded its part.

**Cause.** A missing decision volume counted as a rollback in any instance.

**Fix.** That volume is created before the record, and the record has the creation time of the deciding instance's volume directory. If the volume is missing in another directory, the read fails and names the remedy, unless the
record was restored from a backup or its page versions are outdated.

**Cost.** If only the deciding instance is restored, from a backup without that volume, the operator must delete the record.

**Tests.** `test_another_instance_at_the_socket_path_decides_no_commit` and `test_moved_instance_still_decides_a_rollback`.
