# A new `--wal-dir` erased a member's terms

**Found.** By independent tests of failover, of catch-up and of the operator's tools. After the change an old disk won the
election, or no member could serve.

**Cause.** A log replacement adds 2 to the epoch, which the next start took for a change outside the group.

**Fix.** `replace_log` stores the new epoch in `terms` before the manifest gets it, if the history was current. A start accepts a
history that is up to 2 ahead of the manifest, so a crash in between keeps it too. The new log's start becomes `first_lsn`, so
that no member asks for earlier batches. Tolerating a larger distance in the other direction was rejected: it would include
`salvage`, whose LSN would win every election.

**Test.** `tests/e2e/test_log_replacement.py`, also with a kill before and after the commit.
