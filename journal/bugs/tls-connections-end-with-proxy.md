# TLS connections close when the `tls_proxy` dies

**Found by** a review of the stated limits.

**Symptom.** Their requests fail, although those of a dead worker continue.

**Cause.** The keys, sequence numbers and partial records are in OpenSSL's private memory.

**Fix.** The server no longer causes that death. It killed a proxy that a signal had stopped, after 2 s or in a restart, and now sends SIGCONT after 0.2 s.

**Open.** A crash or another program's kill, which the manual has always excluded from P4. OpenSSL cannot export a live connection, so a fix needs kernel TLS, which not every kernel has, or an own record layer in shared memory.

**Tests.** `test_connection_outlives_a_stop_of_the_proxy`, and `test_connection_outlives_the_proxy`, an expected failure.
