# `salvage --dry-run` writes a repair to the log

**Found by.** A review of the parity repair of the last batch, which caused it.

**How it showed.** After one flipped bit in the last batch, the dry run changed `wal`. The bytes that it wrote are the acknowledged ones.

**Cause.** Every reader of a stopped log stores the repaired image, because later reads take it from the file.

**Fix.** Open; not attempted yet. A dry run needs the repaired image in memory, for the log search and the volume reader too.

**Test.** `test_dry_run_of_salvage_leaves_a_repairable_log_unchanged`, an expected failure.
