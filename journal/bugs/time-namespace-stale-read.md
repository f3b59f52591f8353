# A process with an earlier clock read from a deposed primary

**Found by** an independent test of the recorded limits.

**Symptom.** A process in a time namespace with a negative offset got a stale page after a failover.

**Cause.** It compared its own `CLOCK_BOOTTIME` with the end of the server's lease.

**Fix.** The supervisor stores its time in the slot before it replies, and the library refuses a member of a group if its own clock is earlier. Comparing namespaces needs `/proc`,
and would refuse those without an offset.

That misses a later `setns`, and an offset below the duration of the attach. `CLOCK_REALTIME` is the same in all namespaces, so the supervisor also publishes the difference of its two clocks.
A process whose own difference has grown converts its `CLOCK_REALTIME` with that, and checks the lease with both. Always doing so would fail a process with a faked time.
Each lease check of the library reads two more clocks.

**Test.** `tests/e2e/test_library_clock.py`.
