# A restart from a wildcard address to two addresses with its port was refused

**Found by** an independent test of the restart. The check reported the server's own listener as another program.

**Cause.** Only the first new address was excused for the port of a listener that the restart closes.

**Fix.** Every new address is, and the new addresses are compared with each other.

**Test.** `test_wildcard_address_can_be_split` in tests/e2e/test_restart.py.
