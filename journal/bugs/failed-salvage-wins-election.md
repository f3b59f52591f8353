# A member won an election after a failed salvage

Found by an independent test of the operator's tools.

## Symptom

A member's salvage failed for lack of space. At the next start it became the primary with stale pages, and the intact members
copied them.

## Cause

The salvage had stored its high tail but no new epoch, so the member kept its terms and had the longest log.

## Fix

`salvage` refuses a member's directory before any change.

## Test

`test_salvage_refuses_a_member_which_then_copies_from_the_primary` in `tests/fault/test_salvage_faults.py`.
