# A volume that did not fit on a standby stopped the group

**Found by** an independent test of catch-up. The creation and every later write waited without bound, and the status showed nothing.

**Cause.** The primary logged the record after only its own allocation, and a logged record cannot be withdrawn.

**Fix.** Partial. Each member measures every 200 ms how large its volumes could be, and reports that in its heartbeat. The primary refuses a creation or extension that
does not fit on `--min-copies` members. If another program takes the space in between, or a quota applies, writes still wait until the standby has space. Closing that needs an
allocation on the standbys before the record is logged, and so a new protocol version, with which 0.4.0 refuses to connect.

**Test.** `test_volume_that_does_not_fit_on_a_needed_standby_is_refused` and, as an expected failure,
`test_failed_allocation_on_a_needed_standby_blocks_no_write` in `tests/fault/test_group_disk_space.py`.
