# `restore` reported a gap after a smaller `--wal-size`

**Found.** By an independent test of the operator's tools. It named writes that never existed.

**Cause.** The replacement raised the tail, to skip the versions of lost deferred writes, without logging that.

**Fix.** The staged log begins at the old end with batches without pages.

**Test.** `test_smaller_log_continues_a_backup` in `tests/e2e/test_log_replacement.py`.
