# A shrink committed beside a stalled call, once

`test_process_stalled_in_a_call_survives_and_blocks_only_a_shrink` expects a shrink to time out while an attached process is stopped inside a page copy. In one full test run of 47ec0e6, the shrink
committed after 37 ms. The server logged no kill, and the test did not record whether the process still existed.

**The cause is unknown.** The test passed 48 repetitions on tmpfs, and a shortened form passed 324 on the disk. The barrier's code has not changed. If the process had ended, the commit was right;
otherwise the barrier passed a process inside a step. The test is unchanged.
