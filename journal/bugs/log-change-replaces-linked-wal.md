# A change of the log replaced a symbolic link

**Found by.** An independent test of the fixes for files.

**How it showed.** After a new `--wal-size`, a linked `wal` was a file on the data disk. `restore --wal-dir` later took the abandoned target as complete.

**Cause.** The new log was staged beside the link and renamed over it.

**Fix.** A start, `restore` and `salvage` replace the target, and record its directory. A later test found that `restart` then refused
the link's directory as a change; it now accepts either. A target with another name than `wal` was at first refused; now `wal.new` is a link
to its successor beside it. A move to a new
`--wal-dir` removes the target with the link.

**Test.** The tests of links in `tests/e2e/test_log_replacement.py`.
