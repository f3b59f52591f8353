# A restart accepted more workers than fitted beside its clients

**Found by** an independent test of the restart.

**Symptom.** With a limit of 300 descriptors and 200 connections, a restart with 80 workers passed the check, although each worker needs two.

**Cause.** The preflight check assumed no clients, as in a start.

**Fix.** The hand-over record has the number of workers that fit. Release 0.4.0 does not send it.

**Test.** `test_added_workers_must_fit_beside_the_descriptors_of_the_clients`.
