# An upgrade ended a server that ran on an older copy

**Found by** an independent test of the operator's tools.

**Symptom.** After an upgrade, the operator put a copy back and ran 0.4.0 on it. The next upgrade passed the preflight check, and the start was refused.

**Cause.** 0.4.0 ignores the host witness, and the preflight check did not read it.

**Fix.** The check refuses the restart, and names the files to remove.

**Test.** `test_upgrade_is_refused_if_the_start_could_refuse_the_witness`.
