# The salvage of a copy replaced its original's log

Found by an independent test of the operator's tools.

## Symptom

A log below the data directory had lost its identity. A trial salvage of a copy replaced the original's log.

## Cause

Only the log identity named the owner.

## Fix

The copy uses its own log, and `salvage` refuses a log directory inside another data directory of the instance. A separate log
without an identity still has no known owner; give a trial copy its own copy of that log.

## Test

`test_salvage_uses_the_log_below_its_own_directory` in `tests/fault/test_salvage_faults.py`.
