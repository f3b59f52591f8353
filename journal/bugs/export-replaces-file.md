# `volume export` replaced a file

**Found.** By an independent test of the operator's tools. A file that was created during the export was overwritten.

**Cause.** The path was checked only at the start.

**Fix.** The file is written with `O_TMPFILE` and then linked, which replaces nothing, and of which a kill leaves nothing. Without
`O_TMPFILE` it is `FILE.new`, which SIGINT and SIGTERM remove, and gets its name by `RENAME_NOREPLACE` or a hard link. Only a file
system without any of these leaves a window between a last check and the rename.
The script that first showed the bug waits for `FILE.new`, and so no longer reaches its case.

**Test.** `test_failed_export_leaves_only_the_files_of_others` in `tests/e2e/test_adoption_safety.py`.
