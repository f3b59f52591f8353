# A start on a full XFS left a hole in the log

Found by the tests of full disks, after the data directory had gained files.

## Symptom

Without `reserve`, a start borrowed 1 MiB of the log for its socket and could not allocate it again. Writes then failed.

## Cause

With a certain number of entries, the socket moves the directory from its inode to a block of its own.

## Fix

The start draws on `extent_reserve` before it borrows, and removes the optional `hot_pages` if it cannot return the space.

## Test

`test_start_refills_the_log_although_its_socket_took_a_block` in `tests/fault/test_extent_reserve.py`.
