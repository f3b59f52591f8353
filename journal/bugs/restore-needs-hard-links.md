# `restore --wal-dir` and `salvage` needed hard links

**Found by** an independent test of the operator's tools.

**Symptom.** On a file system without hard links, both failed at every attempt. Nothing was lost.

**Cause.** They keep the old log under a second name.

**Fix.** They copy it there instead, and a repetition accepts an equal copy.

**Test.** `test_salvage_is_repeated_on_a_file_system_without_hard_links` and `test_restore_reports_an_unreadable_end_of_the_log` in
`tests/fault/test_salvage_faults.py`.
