# Writes did not resume beside a stuck write

Found by an independent test of storage.

## Symptom

After five failed log writes, all writes got `IOERR` until an earlier, skipped write ended.

## Cause

The erasure of the abandoned batches waited for all I/O, also that of published batches and of a predecessor.

## Fix

It waits only for I/O of the abandoned batches, and for a predecessor that had ordered one of them. Any other late write stores
published bytes, in its own blocks or in skipped ones. If another sync is outstanding, the zeros are read back. A stuck write of
an abandoned batch, or a stuck erasure, is still awaited: it could restore that batch, or erase a new one.

## Test

`test_writes_resume_beside_a_stuck_write_of_a_published_batch` in `tests/fault/test_late_log_writes.py`.
The abandoned batch is an expected failure there.
