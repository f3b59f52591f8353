# A killed process in uninterruptible sleep kept its frames

**Found by** a review of the code, and then reproduced with the cgroup freezer.

**Symptom.** A shrink killed the process, and still ran into its timeout.

**Cause.** The supervisor reclaimed the frames of fenced server processes only.

**Fix.** It also reclaims those of a fenced attached process, and notifies the services of its requests. Its pins stay until it exits, because its system call may still be writing a pinned page to a file.

**Test.** `test_shrink_takes_the_frames_of_a_killed_process_that_cannot_exit`.
