# `volume export` replaced a file

**Found.** By an independent test of the operator's tools. A file that was created during the export was overwritten.

**Cause.** The path was checked only at the start.

**Fix.** The final rename uses `RENAME_NOREPLACE`. Where the file system lacks it, as NFS does, the path is checked again directly
before the rename. SIGINT and SIGTERM now remove the export's `FILE.new`, which blocked a repetition.

**Test.** `test_failed_export_leaves_only_the_files_of_others` in `tests/e2e/test_adoption_safety.py`.
