# A process with an earlier clock read from a deposed primary

**Found by** an independent test of the recorded limits.

**Symptom.** A process in a time namespace with a negative offset got a stale page after a failover.

**Cause.** It compared its own `CLOCK_BOOTTIME` with the end of the server's lease.

**Fix.** The supervisor stores its time in the slot before it replies, and the library refuses a member of a group if its own clock is earlier. Comparing namespaces needs `/proc`,
and would refuse those without an offset. An offset below the duration of the attach, or a later `setns`, is not detected.

**Test.** `test_member_refuses_a_process_with_an_earlier_boot_time`.
