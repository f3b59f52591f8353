# A second restore dropped an intact log

Found by an independent test of the operator's tools.

## Symptom

After a restore without `--wal-dir`, the corrected command reported a gap of 243,409 TiB, and applied nothing with
`--allow-stale-pages`.

## Cause

The witness file had the first restore's LSN, which counted as the durable bound of the older log.

## Fix

The LSN of a later epoch no longer bounds the log, and the whole log is applied. The option is still required, because the witness
file shows a later instance whose writes would be missing.

## Test

`test_restore_applies_the_log_although_the_witness_is_of_an_earlier_restore` in `tests/fault/test_salvage_faults.py`.
