# A backup during `volume adopt` made the roll-forward serve the adopted file as zeros

**Found by** an independent test of the offline commands. The backup had the adoption's epoch and position, but not its volume, so `restore --wal-dir` saw no adoption after it.

**Cause.** A backup of a stopped instance takes no lock, and notices another command only by a change of the epoch. `adopt` raises the epoch before it stores the catalog entry.

**Fix.** After it has read the manifest, the backup refuses a directory that is locked without a start token. A command that begins later changes the epoch.

**Test.** `test_backup_is_refused_during_an_adoption` in tests/e2e/test_volume_files.py.
