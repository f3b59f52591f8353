# TLS connections close when the `tls_proxy` dies

**Found by** a review of the stated limits.

**Symptom.** Their requests fail, although those of a dead worker continue.

**Cause.** The keys, sequence numbers and partial records are in OpenSSL's private memory.

**Fix.** Open, and not attempted. OpenSSL cannot export a live connection, so a fix needs kernel TLS, which not every kernel has, or an own record layer in shared memory.

**Test.** `test_connection_outlives_the_proxy`, an expected failure.
