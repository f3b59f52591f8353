# An older catalog made a start delete volumes

Found by an independent test of the operator's tools.

## Symptom

With older copies of both catalog files, `verify` passed, and a start deleted or truncated the files of newer volumes.

## Cause

Nothing outside the catalog showed how new it was.

## Fix

After each update of both copies, the manifest gets the sum of the entries' sequence numbers. Starts and offline commands refuse a
lower sum. This adds two synced writes to each catalog update, for which no request waits directly.

## Test

`test_older_catalog_is_refused_after_a_kill` in `tests/e2e/test_older_files.py`.
