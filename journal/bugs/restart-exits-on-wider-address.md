# A restart to an occupied address with the same port ended the server

**Found by** an independent test of the restart, which changed `127.0.0.1:P` to `0.0.0.0:P` while another program listened on `127.0.0.2:P`.

**Cause.** The running server still holds the port during the check, so the check bound only the host.

**Fix.** It also compares the new address with the kernel's table of listeners on that port, apart from those that the restart closes. The first version missed IPv4-mapped listeners, which another independent test showed.

**Test.** `test_other_host_with_the_same_port_is_checked` in tests/e2e/test_restart.py.
