# POOL.PROMOTE failed across a restart

**Found by** an independent test of RESP. It ended with `UNKNOWN` after 8 s, even on the serving primary.

**Cause.** The request's state was handed over, but the shared deadline and notice were not.

**Fix.** The request records the start epoch, and begins again in another one.

**Test.** `test_promotion_continues_after_a_restart` in `tests/fault/test_group_role_changes.py`.
