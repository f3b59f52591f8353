# One unreadable sector failed the start or every resize

Found by an independent test of storage.

## Symptom

`EIO` for one sector of a checksum file or of one catalog copy failed `serve`, `verify` and `salvage`. In `history` it refused
every resize.

## Cause

These files were read in large pieces, and any error was final, although the same sector with zeros was tolerated.

## Fix

After a media error each block is read by itself, up to 8 times, and then counts as zeros. If no block of a larger read is
readable, or an entry in neither catalog copy, the error stands: a disk that is away must not mark pages as damaged. A `history`
that a full disk cannot create is empty. A manifest sector that stays unreadable after it is rewritten still fails the start,
because the next update would overwrite the only good copy.

## Test

The tests of unreadable blocks in `tests/fault/test_read_faults.py`.
The manifest is an expected failure there. `salvage` stops at a checksum block that stays unreadable after it is rewritten, and
succeeds on another disk; see `tests/fault/test_salvage_faults.py`.
