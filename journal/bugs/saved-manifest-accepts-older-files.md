# `manifest.saved` accepted older files

Found by an independent test of the fixes for files.

## Symptom

An older manifest was copied onto a running instance together with its log or catalog. With `manifest.saved`, the next start
accepted those.

## Cause

The saved manifest had no progress record and no file versions.

## Fix

It gets both from memory. The catalog's count is that of its files, plus 1 if they lack a stored operation.

## Test

`test_saved_manifest_refuses_the_files_that_were_copied_with_the_older_one` in `tests/e2e/test_older_files.py`.
