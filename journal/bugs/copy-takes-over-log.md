# A copy took over the log of a moved original

Found by an independent test of the stated limits.

## Symptom

An instance with a separate log was copied and then moved. The copy started first and used the log, after which the original was
refused.

## Cause

A copy whose original was not found counted as that original after a move.

## Fix

Those two states are equal, so both are refused while the copy is at another path and names the same log. Moving or copying the
log to a new directory resolves it. That is one more step in a move to another file system. A copy at the original's own path
still counts as its replacement, because a replaced disk and a file system without stable inode numbers look the same. The witness
file is still taken over; it holds no data.

## Test

`test_copy_is_refused_the_log_of_a_stopped_original_that_it_cannot_find` in `tests/e2e/test_directory_copies.py`.
The copy at the original's path is an expected failure there. Nothing is lost then: the copy has the original's writes.
