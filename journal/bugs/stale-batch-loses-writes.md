# Recovery trusted headers that it had not linked

Found by an independent test of storage.

## Symptom

After a power loss with two log writes in flight, a later clean restart dropped acknowledged writes or refused an intact log. So
did one page whose bytes formed a batch header. A page of the previous lap with a header for the next one also failed starts,
backups and restores.

## Cause

The scan searches each 8 MiB segment by itself. It skipped the extent of any plausible header, and took its `durable_lsn` and
epoch, before it knew whether that header belonged to the chain. The search of `restore` and `salvage` made the same assumptions.
And nothing in a header was unknown to a client.

## Fix

- A segment's headers are hints. If the block at the end of the linked chain was skipped, the scan continues from there. Counters
  come only from linked headers and from those at or after the end.
- The search ignores a header inside an intact image, and one below whose end a later epoch has begun.
- Each header carries a random 64-bit tag, which is stored in the log identity. It uses padding that 0.4.0 ignores, so the format
  stays 3 and 0.4.0 still reads the log. Its start erases the tag.

Rejected: seeded checksums need format 4, which ends the return to 0.4.0 by `restart`. Refusing such pages would fail valid
writes. Erasing discarded batches repairs no existing log.

Limits: the one recovery of a log that has no tag yet cannot tell a crafted image after the end from a header. A header of 335,
506, 847 or 1,018 pages has no room in its padding; it survives the loss of any sector, but not of its whole second copy, and
0.4.0 can use only its first copy.

## Test

`tests/fault/test_unlinked_headers.py`; `tests/unit/offline/random_log_test.cc` compares both readers with a sequential one.
