# A repeated salvage discarded an intact log

Found by an independent test of the operator's tools.

## Symptom

`salvage` was interrupted after its first volume and repeated. It reported 243,375 TiB of lost log, and the other volumes lost
their logged writes.

## Cause

The versions that the first run had assigned counted as proof of a durable log, and the search dropped each batch more than one
ring below that bound.

## Fix

Only the log's own headers decide which batches are overwritten. A checksum record still proves a gap, unless its version is more
than one ring above the tail, which no log can reach.

## Test

`test_repeated_salvage_applies_the_intact_log` in `tests/fault/test_salvage_faults.py`.
