# A failed SQLite checkpoint reported success

**Found by** an independent test of the known limits.

**Symptom.** The log could not be written during a checkpoint that a reader had made partial. The checkpoint reported success, and its
connection failed from then on.

**Cause.** The pages are flushed in `SQLITE_FCNTL_CKPT_DONE`, whose result SQLite ignores. To keep it from recording them as copied,
the VFS gave the connection a private index for good.

**Fix.** After a complete checkpoint SQLite calls `xTruncate`, and records nothing if that fails. So the VFS returns the failure there.
For a partial checkpoint it maps a private page over the index header, in which the checkpoint appears complete, and restores the
shared page at the next lock call. Should a version of SQLite omit the truncation, its record still reaches only the private page.
Writing each page through was rejected: durably, it costs a disk write per page, and deferred, the last failure is still unreported.

**Tests.** `test_failed_checkpoint_is_reported_and_can_be_repeated` and `ConnectionCannotRecordACheckpointThatFailedAtItsEnd`.
