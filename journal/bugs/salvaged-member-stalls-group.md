# A salvaged member starved its group

Found by independent tests of the operator's tools and of catching up.

## Symptom

A standby lost its log and was salvaged. The primary then skipped LSNs without end, and writes took 3 to 20 s.

## Cause

`salvage` changes pages and raises the LSN outside the group's log, but kept the member's identity.

## Fix

It refuses a member's directory, and says to empty it, or to leave the group if it is the last copy.

## Test

`test_salvage_refuses_a_member_which_then_copies_from_the_primary` in `tests/fault/test_salvage_faults.py`.
