# `volume adopt` deleted a SQLite file without adopting it

**Found.** By an independent test of the operator's tools. Export `sqlite.shop`, delete its rows, stop, and adopt the export under
the same name: exit code 0, the file was gone, and the volume had no rows.

**Cause.** The check for a repeated adoption compared the input with the pages file, and ignored the log, the runs and a `-wal`
volume.

**Fix.** It compares the recovered, verified pages, and requires that no `-wal` or `-journal` volume exists.

**Test.** `test_database_is_kept_if_its_volume_has_changed` in `tests/e2e/test_adoption_safety.py`.
