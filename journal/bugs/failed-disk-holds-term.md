# A member with a failed disk kept its term

**Found by** an independent test of failover. It won an election, retried the write of its term for ever, and two healthy members followed it.

**Cause.** Only a failed log write made a primary resign.

**Fix.** A new primary resigns if its log makes no progress towards its term for 2 s while enough followers have stored that term. Without that condition, a group of slow
disks would never finish an election. A member claims nothing until its disk has the current configuration.

**Test.** `test_member_that_cannot_store_its_term_resigns` in `tests/fault/test_group_role_changes.py`.
