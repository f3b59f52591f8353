# A standby without space for a volume blocked the next term

**Found by** an independent test of groups under load. A volume did not fit on one of three members, and the term changed before its removal. Nobody served until space was freed.

**Cause.** A record of an earlier term has no capture time, so the lag was measured from the standby's last report. It reconnected every 20 ms, reported, and failed again.

**Fix.** The primary measures the lag from the first session that has ended before that batch. A first fix relied on the standby's report of a failed allocation,
which an empty volume or release 0.4.0 does not give.

**Test.** `test_new_term_removes_a_standby_that_lacks_the_space_for_an_earlier_volume` in `tests/fault/test_group_metadata_faults.py`.
