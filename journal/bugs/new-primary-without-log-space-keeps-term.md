# A new primary whose log filled in the gap of its term never resigned

**Found by** an independent test of groups. A standby with failing checkpoints and 1 MiB of free log was promoted. Nobody served, and `promote` failed on the others.

**Cause.** The first block of the term ended its timeout, and only a serving primary hands over.

**Fix.** The timeout also runs while the term is not synchronized and the local log is stuck.

**Test.** `test_new_primary_whose_log_fills_in_the_gap_of_its_term_resigns` in `tests/fault/test_group_stalled_members.py`.
