# A start accepted an older log

Found by independent tests of the stated limits and of the operator's tools.

## Symptom

A copy of `wal` was renamed onto it while the server ran, or the log's disk was rolled back after a clean stop. The next start
served old pages, even beside `wal.saved`.

## Cause

Nothing read `NAME.saved`, and outside the log only checkpoints recorded how far it had got.

## Fix

- Any `NAME.saved` refuses starts and offline commands.
- A clean stop stores the log's end in unused bytes of the manifest, with two synced writes. The `file_monitor` does so as soon as
  the log is lost.
- A copy of the log in a new `--wal-dir` is refused while the original cannot be read, and `salvage` no longer accepts an outdated
  copy.

An older `spare`, `spare_index` or volume file fails its checksums or its file version, and an older manifest only repeats a part
of the log, or is refused. The [catalog](older-catalog-deletes-volumes.md) had the same bug.

A log that is rolled back after a crash, or replaced just before one, is refused by the
[host witness](rolled-back-directory-serves-old-pages.md), within its limits. So is one that ends below `wal_commit`.

## Test

`tests/e2e/test_older_files.py`, `tests/e2e/test_host_witness.py` and, for a power loss, `tests/fault/test_host_witness_syncs.py`.
