# `salvage` gave all volumes one version

Found by an independent test of the operator's tools.

## Symptom

After two salvaged volumes had swapped names, `IFVERSION` matched the other volume's page.

## Cause

All unverified pages got the same new version.

## Fix

Each volume gets its own.

## Test

`test_salvaged_pages_of_two_volumes_have_different_versions` in `tests/fault/test_salvage_faults.py`.
