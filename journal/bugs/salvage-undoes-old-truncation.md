# `salvage` undid an old truncation

Found by an independent test of the operator's tools.

## Symptom

Pages in a sorted run were truncated, and the volume was extended. After the loss of the log, `salvage` served their discarded
contents as verified.

## Cause

Only the log's record voided those images until the next run was written.

## Fix

While spare space is in use, the catalog update also stores the truncation as a mark, which every release honors. An entry keeps
its 6 newest marks that no later one implies. Older ones, and those of members, are
[inexact](salvage-of-former-member-undoes-truncation.md).

## Test

`test_salvage_keeps_a_truncation_of_pages_in_a_sorted_run` in `tests/fault/test_salvage_faults.py`.
