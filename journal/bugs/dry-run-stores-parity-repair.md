# `salvage --dry-run` wrote a repair to the log

**Found by.** A review of the parity repair of the last batch, which caused it.

**How it showed.** After one flipped bit in the last batch, the dry run changed `wal`. It also removed or committed a `wal.new`.

**Cause.** The dry run first tries a recovery, which stores the repaired image and completes an interrupted change of the log.

**Fix.** In a dry run, the recovery and the log search only collect the LSNs that they could repair, and the report counts those
pages as intact. A left-over `wal.new` stays. One that is already the current log ends the dry run with the command that commits it.

**Test.** `test_dry_run_of_salvage_leaves_a_repairable_log_unchanged` in `tests/fault/test_damaged_log_end.py`.
