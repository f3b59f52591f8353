# A primary's refused restart failed the waiting requests

**Found by** an independent test of groups.

**Symptom.** They got `READONLY` after a refusal for `process_blocked`.

**Cause.** The drain had killed the replicator for longer than the lease, and only a completed restart let requests wait for its renewal.

**Fix.** A refusal does so too.

**Test.** `test_refused_restart_of_the_primary_fails_no_request`.
