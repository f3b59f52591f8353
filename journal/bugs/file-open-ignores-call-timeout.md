# A call's timeout does not end the opening of a file

**Found by** a review of the recorded limits.

**Symptom.** A miss blocks for as long as `openat` of the volume's file does, as in a device stall. So does the `pread` of a process without io_uring and AIO.

**Cause.** The calling thread makes these system calls itself.

**Not fixed.** The library starts no thread and installs no signal handler, so only io_uring could open the file asynchronously. The kernel would then install a descriptor between two calls, when the
application may close or reuse any number, and before the library could mark it as its own. This is reasoning; there was no time to try it.

**Test.** `test_call_timeout_ends_the_opening_of_a_file`, as an expected failure.
