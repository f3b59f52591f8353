# A start accepted an older log

Found by independent tests of the stated limits and of the operator's tools.

## Symptom

A copy of `wal` was renamed onto it while the server ran, or the log's disk was rolled back after a clean stop. The next start
served old pages, even beside `wal.saved`. Older copies of both catalog files made a start delete the files of newer volumes.

## Cause

Nothing read `NAME.saved`, and outside the log only checkpoints recorded how far it had got.

## Fix

- Any `NAME.saved` refuses starts and offline commands.
- A clean stop stores the log's end and the catalog's update count in unused bytes of the manifest. The `file_monitor` does so as
  soon as the log is lost. That costs two synced writes per stop.
- A copy of the log in a new `--wal-dir` is refused while the original cannot be read, and `salvage` no longer accepts an outdated
  copy.

An older `spare`, `spare_index` or volume file already failed its checksums or its file version, and an older manifest only
repeats a part of the log, or is refused.

Still undetected without a witness file: a log that is rolled back after a crash to a point after the last checkpoint, and both
catalog files rolled back after a crash. Detecting the first in every case needs a synced write to a second disk for each batch.

## Test

`tests/e2e/test_older_files.py`.
