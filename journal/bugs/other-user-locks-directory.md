# Any user could lock a data directory with mode 0755

**Found by.** An independent test of access control.

**How it showed.** Another user's read lock on the directory made every start fail.

**Cause.** `--init` kept the mode of an existing directory.

**Fix.** Each start removes the permissions of the group and of others from a directory that has a manifest. A descriptor that was opened
before that can still take the lock.

**Test.** `test_start_closes_an_existing_data_directory_to_other_users`.
