# A killed SQLite writer left a transaction in one of two instances

**Found by** an independent test of the SQLite extension.

**Symptom.** After SIGKILL of a writer, a transaction over two instances was committed in one and rolled back in the other.

**Cause.** A lock waited for the dead writer's requests only in its own instance. The recovery of the second database found the
super-journal in the first instance while its deletion, the commit point, was still pending there. In the other direction, a recovery
read a journal whose last write was pending, and deleted a super-journal that was still needed.

**Fix.** `xAccess` waits for orphaned writes in the instance that it asks. SQLite calls it for the super-journal and for each journal
before it opens them. Unless a process has just ended, that costs no system call.

**Test.** `test_recovery_waits_for_the_super_journal_deletion_in_another_instance`.
