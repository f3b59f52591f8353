# A stopped `tls_proxy` ended the primary's lease

**Found by** an independent test of groups.

**Symptom.** In a group of two with `--peer-ca-file`, SIGSTOP to the standby's proxy made the primary answer `READONLY`.

**Cause.** Heartbeats pass through the proxy, which was killed after 2 s. A lease lasts 800 ms.

**Fix.** It is resumed after about 0.2 s; see `tls-connections-end-with-proxy.md`.

**Test.** `test_stopped_proxy_of_a_standby_fails_no_read_of_the_primary`.
