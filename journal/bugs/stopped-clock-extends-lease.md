# A primary whose clock stopped serves stale pages (open)

**Found by** a test of the recorded limits. libfaketime hid a pause from the primary's clocks, as a hypervisor can. After a failover, it
answered a read with the previous page.

**Cause.** A read checks only the lease, which is measured on the local clock.

**Fix.** None. Until a message arrives, such a host is in exactly the state that it would have without the pause, so no local check can
tell. Only a standby's answer that is requested after the read has arrived could. The window ends with the rest of the 800 ms lease, and no write is lost.

**Tried.** In a prototype, each read woke the replicator and waited until every in-sync standby had echoed a later heartbeat. The test below then passed. With three members
on one overloaded machine, an unoptimized build and 1,000 reads:

| | Lease | Confirmed |
|---|---|---|
| Median library hit | 4 µs | 2,400 µs |
| Sleeps per library hit | 0 | 11 |
| Median `GET` | 45 µs | 1,800 µs |
| One hit while a standby is paused | 0.08 ms | 358 ms |

It was rejected because the manual promises that a hit makes no system call, and only spinning for a round trip would keep that. Confirming only RESP reads would break no promise,
but leaves the library's stale. The prototype blocked its worker meanwhile, and there was no time for a form that does not.

**Test.** `test_primary_whose_clock_stopped_in_a_pause_serves_no_stale_page` in `tests/fault/test_group_outdated_members.py`, as an expected
failure.
