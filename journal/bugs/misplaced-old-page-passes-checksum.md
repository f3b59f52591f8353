# A misplaced page of format 1 or 2 passed its checksum

Found by an independent test of the stated limits.

## Symptom

After an upgrade, one old page that ends in its own CRC32C was served in place of another.

## Cause

All such pages have one CRC32C, which readers still accept.

## Fix

A start recognizes them by that value, reads them once and stores the checksum of format 3. Each record is valid before and after,
so a crash only repeats the work. Only instances with such pages pay: their first start reads those pages before it serves. A
misplacement before that start cannot be detected.

## Test

`test_old_page_that_ends_in_its_crc32c_is_told_from_another` in `tests/e2e/test_old_page_records.py`.
