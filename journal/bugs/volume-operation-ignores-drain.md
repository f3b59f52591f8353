# The library's volume operations ignored a restart's drain

**Found by** a review of the restart, and then reproduced.

**Symptom.** An operation was submitted during the drain, where it can keep the restart from completing within its timeout.

**Cause.** Only writes checked the stage.

**Fix.** A volume operation waits for the end of the drain too.

**Test.** `test_volume_operation_waits_until_a_restart_has_drained_the_requests`.
