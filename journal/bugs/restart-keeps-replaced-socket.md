# A restart did not repair a replaced socket

**Found by** an independent test of the manual's remedies. The restart cleared `file_error`, but the socket path still refused every connection.

**Cause.** The successor inherited the listener whenever any socket file was at its path.

**Fix.** The supervisor hands a Unix listener over without its address unless the file at the path is the one that it created, so the successor binds a new one.

**Test.** `test_restart_creates_a_removed_socket_file_again` in tests/e2e/test_restart.py.
