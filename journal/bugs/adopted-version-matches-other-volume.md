# `IFVERSION 1` matches another adopted volume (partly fixed)

Found by an independent test of the stated limits.

## Symptom

After two volumes that 0.3.0 had adopted swapped names, `IFVERSION 1` replaced a page that the client had not read.

## Cause

Releases before 0.4.0 gave every adopted page version 1.

## Fix

A start replaces it with one of the 13 versions from 3 to 15, which no page has ever had, by the volume's catalog index. That
needs no write, and all members of a group agree on it.

If two such volumes would share a version, the first start of a single instance checkpoints, logs an empty batch, and stores one of
its LSNs in the later volume's records. To find them, it reads the checksum files once more if the catalog has over 13 entries.

Still open: two such volumes, whose indexes differ by a multiple of 13, in a group that release 0.4.0 created. Members must agree on
every LSN, and no message of the group changes a version without a write. `volume export` and a new volume avoid it.

A build that let members replace those versions like a single instance failed in an upgrade of one member at a time. Each one's empty batches made its log differ from the primary's,
so it copied, and got the shared version back. The members agreed only if all stopped and started together at one LSN. The primary would have to write those volumes again
through the log, or log a record that release 0.4.0 cannot apply; there was no time for either.

## Test

`tests/e2e/test_old_page_records.py`; the case of a group is an expected failure.
