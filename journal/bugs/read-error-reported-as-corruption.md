# A read error was reported as a corrupt record

Found by the simulation.

## Symptom

A failed sync tore one copy of the log identity, and a read of the other failed once. The start reported that no copy was intact.

## Cause

With two failures, a mirrored record returned the first copy's error. A record of file versions then even counted as never
written.

## Fix

A read error takes precedence, and an update replaces a corrupt copy before an unreadable one.

## Test

`test_read_error_beside_a_torn_copy_is_not_reported_as_corruption` in `tests/fault/test_read_faults.py`.
