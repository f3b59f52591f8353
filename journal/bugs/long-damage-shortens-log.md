# Long damage looked like the end of the log

Found by an independent review of recovery.

## Symptom

With over 32 MiB of the log zeroed and no `wal_summary`, a start after a crash served without the later writes.

## Cause

Recovery looks for later headers only within 4 largest batch sizes.

## Fix

While the log is longer than that, the `file_monitor` records a durable LSN in the manifest, at most once a second. Such damage is
then missed only if it begins within about the last second of writes. Searching the whole ring instead would slow every restart.

## Test

`test_damage_that_is_longer_than_the_lookahead_is_refused` in `tests/fault/test_damaged_log_end.py`.
