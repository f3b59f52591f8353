# A preflight check that timed out kept running

**Found by** a review of the restart, and then reproduced.

**Symptom.** Each restart that was refused after 10 s left a process behind.

**Cause.** The kill applied only to the watched children, and the check is not one of them.

**Fix.** The restart signals it directly, unless it has ended.

**Test.** `test_preflight_check_is_killed_at_its_timeout`.
