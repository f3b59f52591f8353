# `restore --wal-dir` served adopted pages as zeros

**Found.** It was a stated limit, which an independent test reproduced: after a backup, an adoption and one write, the restore
succeeded, and the other pages of that volume were zeros.

**Cause.** An adoption logs only an empty batch, so the volume counted as new.

**Fix.** That batch is recognizable, also in logs of 0.4.0: it is the only one of its epoch. `restore` then needs
`--allow-damaged-pages`, and marks the pages that the log lacks as damaged in each volume without a creation record. The batch
names no volume, so a volume of `serve --volume` is marked along with an adopted one. A volume
record would be exact, but would need a new format.

**Test.** `test_pages_adopted_after_the_backup_are_damaged` in `tests/e2e/test_restore_completeness.py`. The needless `CORRUPT` of the other
volume's unwritten pages is an expected failure there.
