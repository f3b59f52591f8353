# `IFVERSION 1` matches another adopted volume (partly fixed)

Found by an independent test of the stated limits.

## Symptom

After two volumes that 0.3.0 had adopted swapped names, `IFVERSION 1` replaced a page that the client had not read.

## Cause

Releases before 0.4.0 gave every adopted page version 1.

## Fix

A start replaces it with one of the 13 versions from 3 to 15, which no page has ever had, by the volume's catalog index. That
needs no write, and all members of a group agree on it.

Still open: two such volumes whose indexes differ by a multiple of 13. A unique version needs an unused LSN below the tail, and so
a full checkpoint and an extra epoch before the start. A restart cannot wait for that, and a member must not do it alone. `volume
export` and `volume adopt` give a volume its own version.

## Test

`tests/e2e/test_old_page_records.py`; the case of 14 volumes is an expected failure.
