# `--socket-path DIR/pagepool.sock` refused every restart

**Found by.** An independent test of RESP clients.

**How it showed.** The check reported that the address was in use.

**Cause.** It listed that path twice, and took the second for a new address.

**Fix.** The list has it once.

**Test.** `test_explicit_default_socket_path_does_not_refuse_the_restart`.
