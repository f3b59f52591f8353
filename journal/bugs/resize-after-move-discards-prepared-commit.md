# A resize after a move discarded half of a SQLite commit over two instances

**Found by** an independent test of the clients. No release has it.

**Symptom.** A writer was killed after the decision. The second instance was moved and resized, and read while the first was stopped. It rolled its part back. `restore --wal-dir`, which loses no write, did the same.

**Cause.** The VFS took another directory with a higher generation for a restored backup, but a resize raises the generation too.

**Fix.** Nothing is inferred any more. A `restore` without the log clears a flag in the record's first page, which gets a new version. Dropping the record there would split a commit that the backups of both instances complete.

**Tests.** `test_moved_data_directory_needs_the_instance_that_decides_a_commit`, `test_restore_with_the_log_needs_the_instance_that_decides_a_commit` and `test_backups_of_both_instances_complete_a_decided_commit`.
