# A primary whose clock stopped serves stale pages (open)

**Found by** a test of the recorded limits. libfaketime hid a pause from the primary's clocks, as a hypervisor can. After a failover, it
answered a read with the previous page.

**Cause.** A read checks only the lease, which is measured on the local clock.

**Fix.** None. Until a message arrives, such a host is in exactly the state that it would have without the pause, so no local check can
tell. Only a standby's answer that is requested after the read has arrived could. Every read, also a library hit that now makes no system call, would then wait for
the replicator and one round trip, which was 2.4 to 3.2 ms on the network of `docs/performance.md`. That was not built. The window ends with the rest of the 800 ms
lease, and no write is lost.

**Test.** `test_primary_whose_clock_stopped_in_a_pause_serves_no_stale_page` in `tests/fault/test_group_outdated_members.py`, as an expected
failure.
