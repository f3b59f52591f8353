# An interrupted `bench` counted a failed request

**Found by** a measurement that was ended early.

**Symptom.** SIGTERM to the process group of `bench --transport library` gave one failed request.

**Cause.** The signal also ended the parent of the attached processes, which counted as a failure.

**Fix.** That is no failure if `bench` was interrupted too.

**Test.** `test_bench_counts_no_failure_for_a_sigterm_to_its_process_group`.
