# A restart ended a server whose checkpoints were failing

**Found by** an independent reading of the restart, and then reproduced.

**Symptom.** With a failed data disk and a separate log, the restart was accepted, and the next start could not write the manifest.

**Cause.** Only a failing log refused it.

**Fix.** A failing checkpoint does too, unless the disk is merely full.

**Test.** `test_failing_checkpoints_refuse_the_restart`.
