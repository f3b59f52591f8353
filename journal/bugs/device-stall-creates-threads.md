# A device stall created 33 threads per attached process

**Found by** an independent test of the recorded limits.

**Symptom.** With a full device queue, each of a handle's 32 asynchronous reads took a thread. 1,500 such processes would exceed `kernel.pid_max`.

**Cause.** On a busy device, reads go to io_uring's workers, and only a server process limited their number.

**Fix.** While a handle has more than 16 reads on a busy device, it lowers its thread's limit of workers to 16. The application's own rings in that
thread share the limit meanwhile. A limit on the reads themselves would let stuck reads block other misses.

**Test.** `test_asynchronous_reads_take_a_bounded_number_of_threads`.
