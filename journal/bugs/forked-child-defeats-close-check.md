# A forked child made a closed client look open

**Found by** an independent test of the second fix for retried writes, which caused it.

**Symptom.** A retransmitted `SET` replaced a newer write after redis-py had disconnected.

**Cause.** The child's descriptor kept the socket's inode.

**Fix.** The lookup also checks that the socket has not shut down its input.

**Test.** `test_shutdown_of_a_socket_that_stays_open_counts_as_a_close`.
